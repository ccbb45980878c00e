//! Free text in a table: its title, and the headings and cells of the columns that are not read.
//!
//! Such text can exclude a row or state a scale in any words, so no list of refused words is complete.
//! A cell is therefore accepted only if it consists of neutral words, numbers and names. A title or a
//! heading names anything, so it may have unknown words wherever no unit is expected. The user must
//! confirm any other text.

use anyhow::Result;

use super::amount::split_currency;
use super::descriptions::{DESCRIPTIVE_HEADINGS, LIVE_STATUSES, TRUE_VALUES, quote_text};
use super::records::ensure_no_errors;
use super::scale::split_unit_words;
use super::table::{Table, has_listed_word, is_listed};

/// No combination of these negates, postpones or scales anything.
const NEUTRAL_WORDS: &str = "a allotted amount amounts an and as at auction auctions balances bid \
    bidder bids bills bond borrow by ccy checked competitive credit currency cusip cutoff day days \
    details direction end export exported file for from generated genesis instrument interest \
    ladder ladders lend limit limits list maturity maximum member members minimum month months \
    my noncompetitive of offering on our overnight page phone placed prepared rate rates rev security sep \
    settlement sheet side source stage start state status table tender tenor term the tick today \
    base core deposit funding hedge house in liquidity main normal own repo standard step \
    until urgent validators value version week weeks am pm utc cet \
    jan january feb february mar march apr april may jun june jul july aug august sept september \
    oct october nov november dec december monday tuesday wednesday thursday friday";
/// These need confirmation even in a title, a heading or a name.
const SUSPECT_WORDS: &str = "abandon* abort* annull* declined disabled drop dropped expired \
    inactive invalid kill* not outdated pull pulled refused reject* removed rescind* retract* \
    revoked ritirat* sample scrap* scratch* skip* stale stop stopped suspended template test unused \
    bin duizend* ezer mii migliaia miles milhares milhões mkr tis tkr tuhat* tusen* tusind* tys";
/// An unknown word after one of these, or beside a currency, may be a unit.
const UNIT_PREPOSITIONS: &str = "em en i in per v w x";
const CURRENCY_WORDS: &str = "dollar* euro euros franc francs kron* pound* yen";
/// Each bounds a rate, although it has words that can exclude a row elsewhere.
const NEUTRAL_PHRASES: [&str; 5] =
    ["do not go above", "do not go below", "at most", "at least", "hold to maturity"];
/// The capitalized words directly before one of these are a name, as in "Acme Bank".
const NAME_SUFFIXES: &str = "ag bank capital corp desk exchange fund gmbh group inc llc ltd pension \
    plc report sa securities treasury trust";
/// The capitalized words directly after one of these are a name, as in "by Ann Lee".
const NAME_PREFIXES: &str = "by desk from trader";
/// The descriptive headings whose cells are sentences. Those of the others are names or ids.
const FREE_TEXT_HEADINGS: &str =
    "bemerkung* comment* desc description kommentar label memo note* notiz* purpose remark* tag*";
const SEPARATORS: &str = " \t\n\u{a0}.,:;/()[]#%&@_='’\"-–$€£¥";

#[derive(Clone, Copy, Default, clap::Args)]
pub struct NoteArguments {
    /// State that the table's title and notes neither exclude a row nor state a scale
    #[arg(long)]
    pub ignore_notes: bool,
}

/// Names each title cell, and each heading and cell at `unread_indexes`, that needs confirmation.
pub fn check_notes(table: &Table, unread_indexes: &[usize]) -> Result<()> {
    let title_cells = table.title_rows.iter().flat_map(|row| {
        let cells = row.cells.iter().filter(|cell| !is_label(cell));
        cells.map(|cell| (row.line, "the title".to_owned(), cell.as_str()))
    });
    let column_cells = unread_indexes.iter().flat_map(|&index| {
        let heading = table.header.get_cell(index);
        let has_names = has_listed_word(heading, DESCRIPTIVE_HEADINGS)
            && !has_listed_word(heading, FREE_TEXT_HEADINGS);
        let cells = table.rows.iter().map(move |row| (row.line, row.get_cell(index)));
        let cells = cells
            .filter(move |(_, cell)| !(has_names && is_name(cell) || is_neutral(cell)))
            .map(move |(line, cell)| (line, format!("column {}", quote_text(heading)), cell));
        let heading_cell = (table.header.line, "the header".to_owned(), heading);
        (!is_label(heading)).then_some(heading_cell).into_iter().chain(cells)
    });
    ensure_no_errors(title_cells.chain(column_cells).map(|(line, location, cell)| {
        format!(
            "line {line}: {location} has {}, which may exclude a row or state a scale; remove that \
             text, or add --ignore-notes if every row must be used as written",
            quote_text(cell)
        )
    }))
}

fn is_capitalized(word: &str) -> bool {
    word.starts_with(char::is_uppercase)
}

/// Accepts a title or a heading in the Latin script, unless a word is suspect or may be a unit.
fn is_label(text: &str) -> bool {
    let is_latin = |character: char| character.is_alphabetic() && character < '\u{250}';
    let is_plain = |character: char| {
        is_latin(character)
            || character.is_ascii_digit()
            || SEPARATORS.contains(character)
            || "+|*!?".contains(character)
    };
    let words = split_unit_words(text);
    let get_word =
        |index: usize| words.get(index).map_or(String::new(), |word| word.to_lowercase());
    let is_currency = |word: &str| {
        matches!(split_currency(word), ("", Some(_))) || is_listed(word, CURRENCY_WORDS)
    };
    let may_be_unit = |(index, word): (usize, &String)| {
        let (previous, next) = (get_word(index.wrapping_sub(1)), get_word(index + 1));
        let is_beside_unit = is_currency(&previous)
            || is_currency(&next)
            || ["(", "["].iter().any(|bracket| text.contains(&format!("{bracket}{word}")));
        !is_neutral_word(word)
            && !is_currency(&get_word(index))
            && (is_listed(&previous, UNIT_PREPOSITIONS)
                || word.starts_with(|first: char| first.is_ascii_digit())
                || is_beside_unit && !is_capitalized(word))
    };
    is_neutral(text)
        || text.chars().all(is_plain)
            && !has_listed_word(text, SUSPECT_WORDS)
            && !words.iter().enumerate().any(may_be_unit)
}

/// Accepts one word, or several that are capitalized, as in "Bank of Oslo".
fn is_name(cell: &str) -> bool {
    let words = Vec::from_iter(cell.split_whitespace());
    let is_part = |word: &&str| is_capitalized(word) || *word == "&" || is_neutral_word(word);
    let is_identifier = |word: &str| word.starts_with(char::is_alphanumeric) && !word.contains('(');
    !has_listed_word(cell, SUSPECT_WORDS)
        && (matches!(words[..], [word] if is_identifier(word)) || words.iter().all(is_part))
}

fn is_neutral(text: &str) -> bool {
    let mut text = text.to_owned();
    for phrase in NEUTRAL_PHRASES {
        if let Some(start) = text.to_ascii_lowercase().find(phrase) {
            text.replace_range(start..start + phrase.len(), ",");
        }
    }
    // A name does not continue across punctuation.
    text.split([',', ':', ';', '(', ')', '[', ']', '-', '–', '/']).all(|clause| {
        let words = clause.split(|character| SEPARATORS.contains(character));
        let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
        let mut is_accepted = Vec::from_iter(words.iter().map(|word| is_neutral_word(word)));
        accept_names(words.iter().zip(&mut is_accepted), NAME_PREFIXES);
        accept_names(words.iter().zip(&mut is_accepted).rev(), NAME_SUFFIXES);
        is_accepted.into_iter().all(|is_accepted| is_accepted)
    })
}

/// Accepts each of `markers`, and the capitalized words that directly follow it in `words`.
fn accept_names<'a>(words: impl Iterator<Item = (&'a &'a str, &'a mut bool)>, markers: &str) {
    let mut is_in_name = false;
    for (word, is_accepted) in words {
        is_in_name = is_listed(&word.to_lowercase(), markers) || is_in_name && is_capitalized(word);
        *is_accepted |= is_in_name;
    }
}

fn is_neutral_word(word: &str) -> bool {
    let lower_case = word.to_lowercase();
    let lists = [NEUTRAL_WORDS, DESCRIPTIVE_HEADINGS, LIVE_STATUSES, TRUE_VALUES];
    let is_listed_word = |list: &&str| {
        // A prefix would accept "booked" and "notional".
        list.split(' ').map(|entry| entry.trim_end_matches('*')).any(|entry| {
            lower_case.strip_prefix(entry).is_some_and(|suffix| matches!(suffix, "" | "s"))
        })
    };
    is_code(word)
        || matches!(split_currency(word), ("", Some(_)))
        || (lower_case != "no" && lists.iter().any(is_listed_word))
}

/// Accepts a number, a date, a tenor such as "1W", a hexadecimal id and an address, but no exponent.
fn is_code(word: &str) -> bool {
    let letter_count = word.bytes().filter(u8::is_ascii_alphabetic).count();
    word.bytes().all(|byte| byte.is_ascii_alphanumeric())
        && letter_count < word.len()
        && (letter_count <= 3 || word.len() >= 32)
        && !(letter_count == 1 && word.to_ascii_lowercase().starts_with("1e"))
}
