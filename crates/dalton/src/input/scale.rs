//! Text that states a scale for a table's numbers, such as "USD millions". No number is ever scaled.

use super::amount::split_currency;
use super::table::is_listed;

const SCALE_WORDS: &str = "000s billion* bn bns cents crore* lakh* miliard* milion* miljard* miljoen \
    milliard* millier* million* millon* mio mln mrd tausend* thousand* tsd";
/// These are also initials or other words, so they count only where a unit is expected.
const SHORT_SCALE_WORDS: &str = "000 1000 cent k lot m mil mill mm mn th thou";
const WORDS_BEFORE_UNIT: &str = "amount* balance* figure* in limit* unit* value* x";

pub fn states_scale(text: &str) -> bool {
    let original_words = split_unit_words(text);
    let words: Vec<_> = original_words.iter().map(|word| word.to_lowercase()).collect();
    let text = text.to_lowercase();
    let is_currency = |word: &str| matches!(split_currency(word), ("", Some(_)));
    words.iter().enumerate().any(|(index, word)| {
        let get_word = |index: usize| words.get(index).map_or("", String::as_str);
        let (previous, next) = (get_word(index.wrapping_sub(1)), get_word(index + 1));
        // Currencies can stand anywhere in a unit.
        let mut earlier = words[..index]
            .iter()
            .rev()
            .filter(|word| !is_currency(word))
            .skip_while(|word| *word == "1");
        let follows_preposition =
            earlier.next().is_some_and(|word| is_listed(word, WORDS_BEFORE_UNIT));
        // "500 million" is one amount, and no unit.
        let is_amount = previous.len() <= 3
            && previous.parse::<u16>().is_ok()
            && (word == "000"
                || (!word.ends_with('s') && text.contains(&format!("{previous} {word}"))));
        if (is_amount && !follows_preposition) || is_listed(next, "desk fund") {
            return false;
        }
        let is_unit_expected = follows_preposition
            || (word != "1000" && (is_currency(previous) || is_currency(next)))
            || text.contains(&format!("({word})"))
            || text.contains(&format!("[{word}]"));
        // "Thousand Oaks" is a name.
        let is_name = !word.ends_with('s')
            && text.contains(&format!("{word} {next}"))
            && original_words
                .get(index..index + 2)
                .is_some_and(|pair| pair.iter().all(|word| word.starts_with(char::is_uppercase)));
        let (affix, currency) = split_currency(word);
        (is_listed(affix, SCALE_WORDS) && (is_unit_expected || currency.is_some() || !is_name))
            || word == "x1000"
            || (currency.is_some() && affix == "t")
            || (is_listed(affix.trim_end_matches('s'), SHORT_SCALE_WORDS)
                && (is_unit_expected || currency.is_some()))
    })
}

/// A currency sign counts as a word.
pub fn split_unit_words(text: &str) -> Vec<String> {
    let mut spaced = String::new();
    for character in text.chars() {
        if character.is_alphanumeric() {
            spaced.push(character);
        } else {
            let sign = split_currency(character.encode_utf8(&mut [0; 4])).1.unwrap_or_default();
            spaced.extend([" ", sign, " "]);
        }
    }
    spaced.split_whitespace().map(str::to_owned).collect()
}
