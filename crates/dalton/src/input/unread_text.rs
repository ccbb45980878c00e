//! Refuses the text of a table that no command reads, unless it is recognized as harmless.
//!
//! No list has every way to exclude a row or to state a scale, so these lists have only what is
//! accepted, and a missing word costs a refusal. They must have no negation, condition or unit.

use std::ops::RangeInclusive;

use anyhow::Result;

use super::amount::split_currency;
use super::descriptions::{
    DESCRIPTIVE_HEADINGS, STATUS_HEADINGS, describe_cell, have_equal_cells, is_descriptive_heading,
};
use super::records::ensure_no_errors;
use super::table::{Table, has_listed_word, is_listed, normalize_name};

/// The cells of these columns are prose, so a capital letter does not mark a name.
const PROSE_HEADINGS: &str = "bemerkung* comment* desc description kommentar label memo note* \
    notiz* purpose remark* tag*";
/// In these columns, a code such as `Mkr` is a scale.
const UNIT_HEADINGS: &str = "amounts balances ccy currency in limits rates stakes value";
const PROSE_WORDS: &str = "a account all an and bid by call called checked client confirmed core \
    customer desk email first for from fund house in line lines million new of one order our \
    per phone return second the third three total tranche two urgent wants";
const TITLE_WORDS: &str = "accounts amounts as auction balances bank bidder bidders bids created \
    credit data date day days deposit export exported funding generated genesis limits list loan maximum \
    minimum month offering overnight prepared q1 q2 q3 q4 rates repo report sheet source stakes \
    table tender term treasury unit validators week year";
const HEADING_WORDS: &str = "allotted approved basis ccy color colour count cumulative currency \
    cusip direction end instrument interest maturity row security settlement side spread stage \
    start state status tenor type until valid value";
const CALENDAR_WORDS: &str = "am pm utc jan january feb february mar march apr april may jun june \
    jul july aug august sep sept september oct october nov november dec december monday tuesday \
    wednesday thursday friday";
const NUMBER_SUFFIXES: &str = "bp bps d nd rd st th w y";
/// In a title, a name follows one of the first words or precedes one of the second.
const WORDS_BEFORE_NAME: &str = "by source";
const WORDS_AFTER_NAME: &str = "ag bank desk fund gmbh inc llc ltd plc report treasury";
const NAME_PARTICLES: &str = "& and de del der of plc the van von";
const COMBINING_ACCENTS: RangeInclusive<char> = '\u{300}'..='\u{36f}';
const PUNCTUATION: &str = ".,:;/-–—_&'’\"()%+=#$€£";

/// `ignored_names` has `title` or the headings of columns whose text the user has checked.
pub fn check_unread_text(
    table: &Table,
    is_read: impl Fn(usize) -> bool,
    has_values: impl Fn(usize) -> bool,
    ignored_names: &[String],
) -> Result<()> {
    let is_ignored = |name: &str| {
        ignored_names.iter().any(|other| normalize_name(other) == normalize_name(name))
    };
    let title = table.title_rows.iter().find_map(|row| {
        let cell = row.cells.iter().find(|cell| !is_known_title(cell))?;
        Some(("title", format!("line {}: the title has {cell:?}", row.line)))
    });
    let columns =
        (0..table.header.cells.len()).filter(|&index| !is_read(index)).filter_map(|index| {
            let heading = table.header.cells[index].as_str();
            if !has_only_words(
                heading,
                &[PROSE_WORDS, TITLE_WORDS, HEADING_WORDS, DESCRIPTIVE_HEADINGS],
            ) {
                return Some((
                    heading,
                    format!("line {}: the header has column {heading:?}", table.header.line),
                ));
            }
            has_values(index).then(|| Some((heading, find_unknown_cell(table, index)?)))?
        });
    let unknown = title.into_iter().chain(columns).filter(|(name, _)| !is_ignored(name));
    ensure_no_errors(unknown.map(|(name, location)| {
        format!(
            "{location}, which is not understood; if it excludes no row and states no scale, add \
             --ignore-text {name:?}"
        )
    }))
}

fn find_unknown_cell(table: &Table, index: usize) -> Option<String> {
    let heading = &table.header.cells[index];
    let is_prose = heading.is_empty() || has_listed_word(heading, PROSE_HEADINGS);
    // `check_descriptions` accepts only known statuses.
    if is_uniform_column(table, index, is_prose) || has_listed_word(heading, STATUS_HEADINGS) {
        return None;
    }
    let row = table.rows.iter().find(|row| {
        let cell = row.get_cell(index);
        // Without a word, the cell is a mark such as `-` or a time.
        let is_known = has_listed_word(cell, PROSE_WORDS) && has_only_words(cell, &[PROSE_WORDS]);
        !(cell.is_empty() || (is_prose && is_known))
    })?;
    Some(describe_cell(table, row, index))
}

/// Returns whether all cells have one form, so that they single out no row, and are no unit.
fn is_uniform_column(table: &Table, index: usize, is_prose: bool) -> bool {
    let (heading, first_row) = (&table.header.cells[index], &table.rows[0]);
    let has_only_cells =
        |is_valid: fn(&str) -> bool| table.rows.iter().all(|row| is_valid(row.get_cell(index)));
    let has_names = !is_prose && is_descriptive_heading(heading);
    let is_constant = table.rows.iter().all(|row| have_equal_cells(first_row, row, index));
    if has_only_cells(is_number) {
        has_names
            || if is_constant {
                !is_power_of_ten(first_row.get_cell(index))
            } else {
                has_only_cells(|cell| !split_currency(cell).0.contains(char::is_alphabetic))
            }
    } else if has_listed_word(heading, UNIT_HEADINGS) {
        is_constant && split_currency(first_row.get_cell(index)).0.is_empty()
    } else if is_constant {
        !is_prose && has_only_cells(|cell| is_name(cell) || is_login(cell) || is_known_title(cell))
    } else {
        has_names && (has_only_cells(is_name) || has_only_cells(is_login))
    }
}

fn is_known_title(text: &str) -> bool {
    let words: Vec<_> = text.split_whitespace().collect();
    let is_known = |word: &&str| has_only_words(word, &[PROSE_WORDS, TITLE_WORDS, CALENDAR_WORDS]);
    let is_marker =
        |word: Option<&&str>, list| word.is_some_and(|word| has_listed_word(word, list));
    let runs: Vec<_> = words.chunk_by(|left, right| is_known(left) == is_known(right)).collect();
    runs.iter().enumerate().all(|(index, run)| {
        let previous = runs[..index].last().and_then(|run| run.last());
        let next = runs.get(index + 1).and_then(|run| run.first());
        let is_tenor = run[0].strip_suffix('M').is_some_and(|months| months.parse::<u8>().is_ok());
        is_known(&run[0])
            || (run.len() == 1 && is_tenor && is_marker(next, "auction bids deposit repo tender"))
            || (is_name(&run.join(" "))
                && (is_marker(previous, WORDS_BEFORE_NAME) || is_marker(next, WORDS_AFTER_NAME)))
    })
}

/// Also accepts currencies, and numbers that cannot be a scale.
fn has_only_words(text: &str, lists: &[&str]) -> bool {
    has_only_words_and_numbers(text, lists) && !text.split_whitespace().any(is_power_of_ten)
}

fn has_only_words_and_numbers(text: &str, lists: &[&str]) -> bool {
    let is_separator =
        |character: char| character.is_whitespace() || PUNCTUATION.contains(character);
    text.to_lowercase().split(is_separator).all(|word| {
        let suffix = word.trim_start_matches(|character: char| character.is_ascii_digit());
        split_currency(suffix).0.is_empty()
            || (suffix != word && is_listed(suffix, NUMBER_SUFFIXES))
            || lists.iter().any(|list| is_listed(word, list))
    })
}

/// Matches `1,000`, `(000)` and `$100`, but not `10:00`.
fn is_power_of_ten(token: &str) -> bool {
    let digits: String = token.matches(|character| matches!(character, '0'..='9' | ':')).collect();
    let zeros = digits.strip_prefix('1').unwrap_or(&digits);
    zeros.len() >= 2 && zeros.bytes().all(|digit| digit == b'0')
}

fn is_number(cell: &str) -> bool {
    cell.contains(char::is_numeric) && has_only_words_and_numbers(cell, &[CALENDAR_WORDS])
}

/// Matches `Bank of America`, `K. Lee` and `LIQ-01`, but no name with a mark or a remark.
fn is_name(cell: &str) -> bool {
    let is_name_word = |word: &str| {
        is_bare_word(word.trim_end_matches(['.', ',', '+', '-']))
            && !word.starts_with(char::is_lowercase)
    };
    !cell.is_empty()
        && cell.split_whitespace().all(|word| is_name_word(word) || is_listed(word, NAME_PARTICLES))
}

fn is_login(cell: &str) -> bool {
    is_bare_word(cell) && !cell.contains(char::is_uppercase)
}

fn is_bare_word(text: &str) -> bool {
    let is_word_part = |character: char| {
        character.is_alphanumeric()
            || COMBINING_ACCENTS.contains(&character)
            || ".-/:&'’_@".contains(character)
    };
    text.starts_with(char::is_alphanumeric) && text.chars().all(is_word_part)
}
