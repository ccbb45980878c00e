//! Round-trip matrix files: region names in the header row and the first column.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use dalton_testnet::Topology;

use super::table::{Row, Table, normalize_name};
use super::text::read_table_text;

/// Accepts `reference`, `local` or the path of a matrix file.
pub fn load_topology(name: &Path) -> Result<Topology> {
    match name.to_str() {
        Some("reference") => Ok(Topology::create_reference()),
        Some("local") => Ok(Topology::create_local()),
        _ => read_table_text(name)
            .and_then(|text| parse_matrix(&text))
            .with_context(|| format!("round-trip matrix file {}", name.display())),
    }
}

fn parse_matrix(text: &str) -> Result<Topology> {
    let starts_table = |rows: &[Row]| {
        rows.get(1).is_some_and(|row| {
            let column = find_name_column(row);
            let name = normalize_name(row.get_cell(column));
            parse_milliseconds(row.get_cell(column), false).is_err()
                && rows[0].cells.iter().skip(column + 1).any(|cell| normalize_name(cell) == name)
        })
    };
    let Table { header, rows, .. } = Table::parse(text, starts_table)?.context(
        "expected CSV with the same region names in the header row and in the first column",
    )?;
    let name_column = find_name_column(&rows[0]);
    let columns = name_column + 1..header.cells.len();
    let regions = header.cells[columns.clone()].to_vec();
    ensure!(
        rows.len() == regions.len(),
        "the header has {} regions, but {} rows follow",
        regions.len(),
        rows.len()
    );
    let has_decimal_comma = rows
        .iter()
        .flat_map(|row| row.cells.iter().skip(columns.start))
        .any(|cell| cell.contains(','));
    let parse_row = |region: &String| {
        let name = normalize_name(region);
        let row = rows.iter().find(|row| normalize_name(row.get_cell(name_column)) == name);
        let row = row.with_context(|| format!("region {region:?} has no row"))?;
        let values = columns
            .clone()
            .map(|column| parse_milliseconds(row.get_cell(column), has_decimal_comma));
        values.collect::<Result<_>>().with_context(|| format!("line {}", row.line))
    };
    let round_trip_ms = regions.iter().map(parse_row).collect::<Result<_>>()?;
    Ok(Topology::new(regions, round_trip_ms)?)
}

fn find_name_column(row: &Row) -> usize {
    row.cells.iter().take_while(|cell| cell.is_empty()).count()
}

/// A point can mark thousands only in a file that has commas in its numbers.
fn parse_milliseconds(text: &str, has_decimal_comma: bool) -> Result<f64> {
    let number = text.trim_end_matches("ms").trim_end();
    let separators: &[char] = if has_decimal_comma { &[',', '.'] } else { &[','] };
    if number
        .split_once(separators)
        .is_some_and(|(whole, fraction)| whole != "0" && fraction.len() == 3)
    {
        bail!("{text:?} is ambiguous; use a decimal point and no thousands separator");
    }
    let value_ms = number.replace(',', ".").parse().ok();
    value_ms.with_context(|| format!("{text:?} is not a number of milliseconds"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spreadsheet_spellings_give_the_same_matrix() {
        let regions = vec!["east".to_owned(), "west".to_owned()];
        let expected = Topology::new(regions, vec![vec![1.0, 65.5], vec![70.0, 2.0]]).unwrap();
        for text in [
            "region,east,west\neast,1,65.5\nwest,70,2\n",
            "Round trips\n\n;;east;west\n;West;70 ms;2\n;East;1;65,5\n",
        ] {
            assert_eq!(parse_matrix(text).unwrap(), expected, "{text:?}");
        }
    }

    #[test]
    fn invalid_matrices_are_refused_with_the_cause() {
        for (text, expected_cause) in [
            ("1,65\n65,1\n", "region names"),
            (",a,b\na,1,2\n", "2 regions, but 1 rows"),
            (",a,b\na,1,2\nc,2,1\n", "\"b\" has no row"),
            (",a,b\na,1\nb,2,1\n", "line 2: \"\" is not a number"),
            (";a\na;1,200\n", "ambiguous"),
            (";a;b\na;0,5;1.257\nb;1;1\n", "ambiguous"),
            (",a\na,-1\n", "must be from 0"),
        ] {
            let message = format!("{:#}", parse_matrix(text).unwrap_err());
            assert!(message.contains(expected_cause), "{text:?}: {message}");
        }
    }
}
