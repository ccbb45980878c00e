//! Tables as spreadsheets save them: any common delimiter, a title, empty rows and empty columns.

use anyhow::{Result, ensure};

const DELIMITERS: &[u8] = b",;\t|";

#[derive(Debug)]
pub struct Row {
    /// Counts from 1.
    pub line: u64,
    pub cells: Vec<String>,
}

impl Row {
    /// A spreadsheet can omit the empty cells at the end of a row.
    pub fn get_cell(&self, column: usize) -> &str {
        self.cells.get(column).map_or("", String::as_str)
    }
}

#[derive(Debug)]
pub struct Table {
    pub delimiter: u8,
    /// The rows above the header.
    pub title_rows: Vec<Row>,
    pub header: Row,
    pub rows: Vec<Row>,
}

impl Table {
    /// The table starts at the first suffix of the non-empty rows that `starts_table` accepts.
    /// Returns `None` if there is none with any delimiter.
    pub fn parse(text: &str, starts_table: impl Fn(&[Row]) -> bool) -> Result<Option<Self>> {
        for &delimiter in DELIMITERS {
            let mut rows = split_rows(text, delimiter)?;
            let Some(start) = (0..rows.len()).find(|&index| starts_table(&rows[index..])) else {
                continue;
            };
            let (data_rows, header) = (rows.split_off(start + 1), rows.remove(start));
            let table = Self { delimiter, title_rows: rows, header, rows: data_rows };
            for row in &table.rows {
                ensure!(
                    row.cells.len() <= table.header.cells.len(),
                    "line {} has more cells than the header; quote a value that contains {:?}",
                    row.line,
                    char::from(delimiter)
                );
            }
            return Ok(Some(table));
        }
        Ok(None)
    }
}

/// Returns the runs of letters and digits in `text`, in lower case.
pub fn split_words(text: &str) -> impl Iterator<Item = String> {
    let words = text.split(|character: char| !character.is_alphanumeric());
    words.filter(|word| !word.is_empty()).map(str::to_lowercase)
}

/// Removes the differences in case and word separators between spellings of a name.
pub fn normalize_name(name: &str) -> String {
    name.to_lowercase().chars().filter(|character| character.is_alphanumeric()).collect()
}

pub fn split_rows(text: &str, delimiter: u8) -> Result<Vec<Row>> {
    let mut builder = csv::ReaderBuilder::new();
    builder.has_headers(false).flexible(true).trim(csv::Trim::All).delimiter(delimiter);
    // The reader counts only line feeds, and dates a record from the empty lines before it.
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let mut rows = Vec::new();
    for record in builder.from_reader(text.as_bytes()).into_records() {
        let record = record?;
        let mut cells: Vec<_> = record.iter().map(str::to_owned).collect();
        while cells.pop_if(|cell| cell.is_empty()).is_some() {}
        if let (false, Some(position)) = (cells.is_empty(), record.position()) {
            let following = text.as_bytes()[position.byte() as usize..].iter();
            let empty_line_count = following.take_while(|&&byte| byte == b'\n').count();
            rows.push(Row { line: position.line() + empty_line_count as u64, cells });
        }
    }
    Ok(rows)
}
