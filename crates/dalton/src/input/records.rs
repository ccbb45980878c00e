//! The rows of a table as records with named columns. A row with two readings is refused.

use anyhow::{Result, anyhow, bail, ensure};

use super::amount::{find_group_separator, parse_amount, remove_group_separator, split_currency};
use super::columns::{Column, ColumnKind};
use super::currencies::check_currencies;
use super::descriptions::{check_descriptions, quote_descriptions};
use super::notes::{NoteArguments, check_notes};
use super::table::{Row, Table};
use crate::format::format_amount;
use crate::output::Output;

const MAX_REPORTED_ERROR_COUNT: usize = 100;
/// The largest amount has six groups of digits and a fraction.
const MAX_NUMBER_PART_COUNT: usize = 7;
/// No word starts with this many hexadecimal digits.
const MIN_KEY_DIGIT_COUNT: usize = 10;

/// Parses each row from its cells in the order of `columns`. An absent column gives empty cells.
/// Warns of the text that is not read.
pub fn parse_records<T, const COUNT: usize>(
    output: Output,
    text: &str,
    columns: [Column; COUNT],
    notes: NoteArguments,
    parse_record: impl Fn([&str; COUNT]) -> Result<T>,
) -> Result<Vec<T>> {
    let records = Records::read(text, columns)?;
    let values = records.parse_rows(parse_record)?;
    records.check_notes(notes)?;
    if let Some(warning) = records.format_warning() {
        output.print_notice(&warning);
    }
    Ok(values)
}

/// Fails with one line per error, if there is any.
pub fn ensure_no_errors(errors: impl IntoIterator<Item = String>) -> Result<()> {
    let errors: Vec<_> = errors.into_iter().take(MAX_REPORTED_ERROR_COUNT).collect();
    ensure!(errors.is_empty(), errors.join("\n"));
    Ok(())
}

/// A column that the header has.
#[derive(Clone, Copy)]
struct Field {
    index: usize,
    kind: ColumnKind,
    /// Applies to the cells that state none.
    rate_unit: &'static str,
    /// The thousands separator on which the column's unambiguous amounts agree.
    group_separator: Option<char>,
}

impl Field {
    fn read_cell(&self, row: &Row) -> String {
        let cell = row.get_cell(self.index);
        match self.group_separator {
            Some(separator) => remove_group_separator(cell, separator),
            None if cell.ends_with(|last: char| last.is_ascii_digit()) => {
                format!("{cell}{}", self.rate_unit)
            }
            None => cell.to_owned(),
        }
    }
}

pub struct Records<const COUNT: usize> {
    pub table: Table,
    fields: [Option<Field>; COUNT],
    /// The indexes of the columns that have values and are not read.
    pub unread_indexes: Vec<usize>,
    /// Those that the caller has moved out of `unread_indexes`, because it compares their cells itself.
    pub property_indexes: Vec<usize>,
}

impl<const COUNT: usize> Records<COUNT> {
    pub fn read(text: &str, columns: [Column; COUNT]) -> Result<Self> {
        let table = find_table(text, &columns)?;
        let mut has_values = vec![false; table.header.cells.len()];
        for (index, cell) in table.rows.iter().flat_map(|row| row.cells.iter().enumerate()) {
            has_values[index] |= !cell.is_empty();
        }
        let mut unread_indexes: Vec<_> =
            (0..has_values.len()).filter(|&index| has_values[index]).collect();
        let mut fields = [None; COUNT];
        for (field, column) in fields.iter_mut().zip(&columns) {
            *field = find_field(&table, column)?;
            unread_indexes.retain(|&index| field.is_none_or(|field| field.index != index));
        }
        for heading in unread_indexes.iter().map(|&index| &table.header.cells[index]) {
            for (field, column) in fields.iter().zip(&columns) {
                ensure!(column.match_heading(heading).is_none(), "column {heading:?} is repeated");
                ensure!(
                    field.is_some() || !column.has_substitute(heading),
                    "column {heading:?} is unknown; rename it, remove it, or add the column {}",
                    column.names[0]
                );
            }
        }
        Ok(Self { table, fields, unread_indexes, property_indexes: Vec::new() })
    }

    pub fn list_present_columns(&self) -> [bool; COUNT] {
        self.fields.map(|field| field.is_some())
    }

    /// Unlike `unread_indexes`, it includes the columns without values.
    fn iter_unread_indexes(&self) -> impl Iterator<Item = usize> {
        let is_unread = |&index: &usize| self.fields.iter().flatten().all(|it| it.index != index);
        (0..self.table.header.cells.len()).filter(is_unread)
    }

    /// Refuses free text that the user has not confirmed. Call it last, because any other error is
    /// more specific.
    pub fn check_notes(&self, notes: NoteArguments) -> Result<()> {
        match notes.ignore_notes {
            true => Ok(()),
            false => check_notes(&self.table, &Vec::from_iter(self.iter_unread_indexes())),
        }
    }

    /// Quotes the title and the columns that are not read, beside the row count and the total of
    /// the first amount column. That exposes a scale or an exclusion in any language.
    pub fn format_warning(&self) -> Option<String> {
        let (table, fields) = (&self.table, || self.fields.iter().flatten());
        let quotes = quote_descriptions(table, self.iter_unread_indexes());
        if quotes.is_empty() {
            return None;
        }
        let total = fields().find(|field| field.kind == ColumnKind::Amount).map(|field| {
            let amounts = table.rows.iter().flat_map(|row| parse_amount(&field.read_cell(row)));
            format!(" with a total of {}", format_amount(amounts.map(u128::from).sum::<u128>()))
        });
        let (row_count, total) = (table.rows.len(), total.unwrap_or_default());
        let noun = if row_count == 1 { "row" } else { "rows" };
        Some(format!("warning: using {row_count} {noun}{total}, and ignoring {quotes}"))
    }

    /// Returns one value per row of the table. The error names every bad row.
    pub fn parse_rows<T>(
        &self,
        parse_record: impl Fn([&str; COUNT]) -> Result<T>,
    ) -> Result<Vec<T>> {
        check_descriptions(&self.table, &self.unread_indexes, &self.property_indexes)?;
        let parse_row = |row: &Row| {
            let read_cell = |field: Option<Field>| Some(field?.read_cell(row));
            let cells = self.fields.map(read_cell).map(Option::unwrap_or_default);
            parse_record(cells.each_ref().map(String::as_str))
        };
        let is_record = |row: &Row| parse_row(row).is_ok();
        let is_misplaced =
            |row: &&Row| is_record(row) || self.has_one_mistyped_cell(row, is_record);
        ensure_no_record_in_title(self.table.title_rows.iter().find(is_misplaced))?;
        let mut values = Vec::new();
        ensure_no_errors(self.table.rows.iter().filter_map(|row| {
            let value = self.check_split_numbers(row, is_record).and_then(|()| parse_row(row));
            let error = value.map(|value| values.push(value)).err()?;
            Some(format!("line {}: {error:#}", row.line))
        }))?;
        Ok(values)
    }

    /// Returns whether `row` becomes a record if one cell that is no label gets the first row's value.
    fn has_one_mistyped_cell(&self, row: &Row, is_record: impl Fn(&Row) -> bool) -> bool {
        let Some(first_row) = self.table.rows.first() else { return false };
        let fields = || self.fields.iter().flatten();
        // Any title is a valid cell of a text column, so that alone does not make it a record.
        let has_other_value = |&index: &usize| {
            fields().any(|other| {
                other.index != index
                    && !row.get_cell(other.index).is_empty()
                    && (other.kind != ColumnKind::Text || !row.get_cell(index).is_empty())
            })
        };
        fields().map(|field| field.index).filter(has_other_value).any(|index| {
            let cell = split_currency(row.get_cell(index)).0;
            let is_label = cell.starts_with(char::is_alphabetic)
                && !cell.to_lowercase().starts_with("dalton1")
                && cell.chars().take_while(char::is_ascii_hexdigit).count() < MIN_KEY_DIGIT_COUNT;
            let get_cell = |other| if other == index { first_row } else { row }.get_cell(other);
            let cells = (0..row.cells.len().max(index + 1)).map(|other| get_cell(other).to_owned());
            !is_label && is_record(&Row { cells: cells.collect(), ..*row })
        })
    }

    /// An unquoted comma in a number moves the later cells to the right. The row then still parses
    /// if a column that accepts any text, or an empty optional one, takes the extra cell.
    fn check_split_numbers(&self, row: &Row, is_record: impl Fn(&Row) -> bool) -> Result<()> {
        if self.table.delimiter != b',' {
            return Ok(());
        }
        let fields = || self.fields.iter().flatten();
        let is_text =
            |index| fields().all(|field| field.index != index || field.kind == ColumnKind::Text);
        let mut readings = Vec::new();
        for &Field { index: start, kind, .. } in fields() {
            if !matches!(kind, ColumnKind::Amount | ColumnKind::Rate) {
                continue;
            }
            let has_leading_zero =
                matches!(row.get_cell(start + 1).as_bytes(), [b'0', b'0'..=b'9', ..]);
            if !has_leading_zero
                && !(start + 1..row.cells.len())
                    .any(|index| is_text(index) && !row.cells[index].is_empty())
            {
                continue;
            }
            let continues_number = |&index: &usize| {
                row.get_cell(index - 1).ends_with(|last: char| last.is_ascii_digit())
                    && row.get_cell(index).starts_with(|first: char| first.is_ascii_digit())
            };
            for end in (start + 1..start + MAX_NUMBER_PART_COUNT).take_while(continues_number) {
                let number = row.cells[start..=end].join(",");
                let joined_cell = match kind {
                    ColumnKind::Amount => remove_group_separator(&number, ','),
                    _ => number.clone(),
                };
                let mut cells = row.cells.clone();
                cells.splice(start..=end, [joined_cell]);
                if is_record(&Row { cells, ..*row }) {
                    readings
                        .push(format!("{number} in column {:?}", self.table.header.cells[start]));
                }
            }
        }
        ensure!(
            readings.is_empty(),
            "an unquoted comma may have split {}; put that number in quotes, or write each number \
             with a decimal point and no comma",
            readings.join(" or ")
        );
        Ok(())
    }
}

fn find_table(text: &str, columns: &[Column]) -> Result<Table> {
    let required = || columns.iter().filter(|column| column.is_required());
    let list_absent = |row: &Row| -> Vec<_> {
        let is_absent =
            |column: &&Column| row.cells.iter().all(|cell| column.match_heading(cell).is_none());
        required().filter(is_absent).map(|column| column.names[0]).collect()
    };
    if let Some(table) = Table::parse(text, |rows| list_absent(&rows[0]).is_empty())? {
        return Ok(table);
    }
    Err(match Table::parse(text, |rows| list_absent(&rows[0]).len() < required().count()) {
        Ok(Some(Table { header, .. })) => anyhow!(
            "line {}: the header {:?} lacks the column {}; a heading may add a currency, % or bp \
             to the name, but no scale such as thousands",
            header.line,
            header.cells,
            list_absent(&header).join(", ")
        ),
        _ => {
            let names: Vec<_> = required().map(|column| column.names[0]).collect();
            anyhow!("no header row has the columns {}", names.join(", "))
        }
    })
}

fn find_field(table: &Table, column: &Column) -> Result<Option<Field>> {
    let match_cell = |(index, cell): (usize, &String)| Some((index, column.match_heading(cell)?));
    let Some((index, rate_unit)) = table.header.cells.iter().enumerate().find_map(match_cell)
    else {
        return Ok(None);
    };
    let mut group_separator = None;
    if column.kind == ColumnKind::Amount {
        check_currencies(table, index)?;
        ensure_no_record_in_title(find_amount_in_title(table, column, index))?;
        let mut separators =
            table.rows.iter().filter_map(|row| find_group_separator(row.get_cell(index)));
        group_separator = separators.next().filter(|&first| separators.all(|other| other == first));
    }
    Ok(Some(Field { index, kind: column.kind, rate_unit, group_separator }))
}

fn ensure_no_record_in_title(record: Option<&Row>) -> Result<()> {
    let Some(Row { line, .. }) = record else { return Ok(()) };
    bail!("line {line}: the row is above the header; move it below, or remove it")
}

/// Finds a title row that is a mistyped record or belongs to another section. It has an amount
/// below a heading of `column`, or at `index` next to another number.
fn find_amount_in_title<'a>(table: &'a Table, column: &Column, index: usize) -> Option<&'a Row> {
    let is_amount = |cell: &str| {
        [',', '.'].iter().any(|&mark| parse_amount(&remove_group_separator(cell, mark)).is_ok())
    };
    let is_number = |cell: &str| {
        is_amount(cell)
            || cell.trim_end_matches(['%', ' ']).replace(',', ".").parse::<f64>().is_ok()
    };
    let has_number_pair = |row: &&Row| {
        let mut neighbours = index.checked_sub(1).into_iter().chain([index + 1]);
        is_amount(row.get_cell(index)) && neighbours.any(|other| is_number(row.get_cell(other)))
    };
    let find_section_row = |[headings, row]: &'a [Row; 2]| {
        (headings.cells.iter().zip(&row.cells))
            .any(|(heading, cell)| column.match_heading(heading).is_some() && is_amount(cell))
            .then_some(row)
    };
    let rows = &table.title_rows;
    rows.iter().find(has_number_pair).or_else(|| rows.array_windows().find_map(find_section_row))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::input::columns::Substitutes;

    fn parse_balances(text: &str) -> Result<Vec<(String, u64)>> {
        let columns = [
            Column::new_required(&["public_key"], ColumnKind::Identifier),
            Column::new_required(&["balance"], ColumnKind::Amount),
            Column::new_optional(&["roles"], ColumnKind::Identifier, Substitutes::Any),
            Column::new_optional(&["bond"], ColumnKind::Amount, Substitutes::Any),
        ];
        Records::read(text, columns)?
            .parse_rows(|[key, balance, ..]| Ok((key.to_owned(), parse_amount(balance)?)))
    }

    #[test]
    fn spreadsheet_spellings_give_the_same_records() {
        for text in [
            "public_key,balance\na,1000.50\n",
            "Accounts, 2030\r\n\r\n;Balance;Public Key;\r\n;;;\r\n;1.000,50; a ;\r\n",
            "public_key,balance,roles,remarks\na,1000.50,,new\n",
            "PUBLIC-KEY\tbalance\troles\ra\t\"1,000.50\"",
            "public_key,Balance in EUR,note\na,€1000.50,\"two\nlines\"\n",
        ] {
            assert_eq!(parse_balances(text).unwrap(), [("a".to_owned(), 100_050)], "{text:?}");
        }
    }

    #[test]
    fn adjacent_numeric_columns_are_separate_numbers() {
        assert_eq!(parse_balances("public_key,balance,bond\na,1,500\n").unwrap()[0].1, 100);
    }

    #[test]
    fn errors_name_the_line_or_the_column() {
        for (text, expected) in [
            ("public_key,balance\r\n\r\na,1.234\r\n", "line 3: \"1.234\" is ambiguous"),
            ("public_key,balance\na,1,000.50\n", "line 2 has more cells"),
            ("public_key,balance,note\na,1,500\n", "line 2: an unquoted comma"),
            ("public_key,balance,bond\na,1,000\n", "line 2: an unquoted comma"),
            ("public_key,balance,role\na,1,operator\n", "column \"role\" is unknown"),
            ("public_key,balance,Balance\na,1,2\n", "column \"Balance\" is repeated"),
            ("public_key,balance\na,$1\nb,£1\n", "line 3: the amount is in £"),
            ("a,1\npublic_key,balance\nb,1\n", "line 1: the row is above the header"),
            ("public_key,balance,note\na,1,\"new\nb,2\n", "line 2: a quote is not closed"),
            (
                "public_key,note,balance\na,\"Acme,1\nb,\"Beta\",9\n",
                "line 2: a quote is not closed",
            ),
            ("public_key,note,balance\na,\",1\nb,\",9\n", "line 2: a quote is not closed"),
            ("public_key,balance,\"note\na,1,\"x\"\nb,9\n", "line 1: a quote is not closed"),
            ("public_key,balance,note,remark\na,1,\"x\n\"b\",9\n", "line 2: a quote is not closed"),
            ("public_key,balance,note\na,1,\"new\nb,2x\n", "line 2: a quote is not closed"),
            ("Balances in millions\npublic_key,balance\na,1\n", "line 1: the title states a scale"),
            ("public_key,balance,note\na,1,deleted in May\n", "line 2: column \"note\""),
            ("public_key,Balance ($000)\na,1\n", "line 1: the header"),
            ("a,1\n", "no header row"),
        ] {
            let message = format!("{:#}", parse_balances(text).unwrap_err());
            assert!(message.starts_with(expected), "{message}");
        }
    }
}
