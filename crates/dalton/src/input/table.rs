//! Tables as spreadsheets save them: any common delimiter, a title, empty rows and empty columns.

use anyhow::{Result, ensure};

const DELIMITERS: &[u8] = b",;\t|";

#[derive(Clone, Debug)]
pub struct Row {
    /// Counts from 1.
    pub line: u64,
    pub cells: Vec<String>,
    /// Whether a cell with a line break may hold parts of several rows.
    pub may_span_rows: bool,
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
            for row in table.title_rows.iter().chain([&table.header]).chain(&table.rows) {
                ensure!(
                    !row.may_span_rows,
                    "line {}: a quote is not closed, so that a cell contains later lines; close it, \
                     or remove the line break from the cell",
                    row.line
                );
            }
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

/// `list` has words in lower case, separated by spaces. One that ends in `*` is a prefix.
pub fn is_listed(word: &str, list: &str) -> bool {
    list.split(' ').any(|entry| {
        entry.strip_suffix('*').map_or(word == entry, |prefix| word.starts_with(prefix))
    })
}

pub fn has_listed_word(text: &str, list: &str) -> bool {
    split_words(text).any(|word| is_listed(&word, list))
}

/// An unclosed quote extends to the next one, which can be in any later cell. The merged cell then
/// has other cells in it, or a quote is left over, or it lies between two ditto marks.
fn may_span_rows(record: &csv::StringRecord, delimiter: u8) -> bool {
    record.iter().filter(|cell| cell.contains('\n')).any(|cell| {
        (cell.contains(char::from(delimiter)) && cell.contains(char::is_numeric))
            || record.as_slice().contains('"')
            || !cell.contains(char::is_alphanumeric)
    })
}

fn split_rows(text: &str, delimiter: u8) -> Result<Vec<Row>> {
    let mut builder = csv::ReaderBuilder::new();
    builder.has_headers(false).flexible(true).delimiter(delimiter);
    // The reader counts only line feeds, and dates a record from the empty lines before it.
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let mut rows = Vec::new();
    for record in builder.from_reader(text.as_bytes()).into_records() {
        let record = record?;
        let mut cells: Vec<_> = record.iter().map(|cell| cell.trim().to_owned()).collect();
        while cells.pop_if(|cell| cell.is_empty()).is_some() {}
        if let (false, Some(position)) = (cells.is_empty(), record.position()) {
            let following = text.as_bytes()[position.byte() as usize..].iter();
            let empty_line_count = following.take_while(|&&byte| byte == b'\n').count();
            let line = position.line() + empty_line_count as u64;
            rows.push(Row { line, cells, may_span_rows: may_span_rows(&record, delimiter) });
        }
    }
    Ok(rows)
}
