//! Instants and durations on the command line.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use dalton_types::Timestamp;
use jiff::{Span, SpanRelativeTo};

use super::table::is_listed;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeArgument {
    Absolute(Timestamp),
    Relative { duration_ms: u64 },
}

impl TimeArgument {
    pub fn resolve(self, now_ms: Timestamp) -> Timestamp {
        match self {
            Self::Absolute(time_ms) => time_ms,
            Self::Relative { duration_ms } => now_ms.add_ms(duration_ms),
        }
    }
}

/// Accepts `+DURATION`, or an ISO 8601 date and time with a UTC offset. A time zone in
/// brackets may follow, and must have that offset at that time.
pub fn parse_time(text: &str) -> Result<TimeArgument> {
    let text = text.trim();
    if let Some(duration) = text.strip_prefix('+') {
        return Ok(TimeArgument::Relative { duration_ms: parse_duration_ms(duration)? });
    }
    let (date_time, annotations) = text.split_at(text.find('[').unwrap_or(text.len()));
    let mut normalized = date_time.trim_end().to_uppercase().replace("GMT", "UTC");
    for (spelling, standard) in
        [("UTC+", "+"), ("UTC-", "-"), ("UTC", "Z"), (" Z", "Z"), (" +", "+"), (" -", "-")]
    {
        normalized = normalized.replace(spelling, standard);
    }
    let Ok(time) = normalized.parse::<jiff::Timestamp>() else {
        if let Ok(time) = normalized.parse::<jiff::civil::DateTime>() {
            bail!("{text:?} has no UTC offset; write {time}Z for UTC, or for example {time}-05:00");
        }
        bail!("{text:?} is not a time; write it like 2030-01-31T11:30:00-05:00 or +10s");
    };
    if !annotations.is_empty()
        && let Err(error) = format!("{normalized}{annotations}").parse::<jiff::Zoned>()
    {
        bail!("{text:?} does not agree with its time zone: {error}");
    }
    ensure!(time.subsec_nanosecond() % 1_000_000 == 0, "{text:?} is finer than a millisecond");
    let time_ms = u64::try_from(time.as_millisecond()).ok();
    Ok(TimeArgument::Absolute(Timestamp(
        time_ms.with_context(|| format!("{text:?} is before 1970"))?,
    )))
}

pub fn parse_timeout(text: &str) -> Result<Duration> {
    let timeout = parse_duration(text)?;
    ensure!(!timeout.is_zero(), "a timeout must be longer than zero");
    Ok(timeout)
}

pub fn parse_duration_ms(text: &str) -> Result<u64> {
    Ok(parse_duration(text)?.as_millis().try_into()?)
}

fn parse_duration(text: &str) -> Result<Duration> {
    let normalized = text.trim().to_lowercase();
    let duration = normalized.parse::<Span>().and_then(|span| {
        span.to_duration(SpanRelativeTo::days_are_24_hours()).and_then(Duration::try_from)
    });
    let duration = duration
        .ok()
        .with_context(|| format!("{text:?} is not a duration; write it like 10s or 1h30m"))?;
    let units = || text.split(|character: char| !character.is_alphabetic());
    ensure!(
        units().all(|unit| unit != "M") || units().any(|unit| ["H", "S", "PT"].contains(&unit)),
        "{text:?} is ambiguous, because M can mean months or minutes; write days, weeks or min"
    );
    for (index, separator) in normalized.match_indices([',', '.']) {
        let following = &normalized[index + 1..];
        let unit = following.trim_start_matches(|digit: char| digit.is_ascii_digit());
        ensure!(
            following.len() - unit.len() != 3
                || (separator == "." && !is_listed(unit.trim(), "ms* milli*")),
            "{text:?} is ambiguous, because its separator can mark thousands or decimals; write it like 1500ms or 1.5s"
        );
    }
    ensure!(duration.subsec_nanos() % 1_000_000 == 0, "{text:?} is finer than a millisecond");
    Ok(duration)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_one_instant_agree() {
        for text in [
            "2030-01-31T16:30:00Z",
            "2030-01-31t16:30:00.000z",
            "2030-01-31 16:30 UTC",
            "2030-01-31T11:30:00-05:00",
            "2030-01-31 11:30 -0500",
            "2030-01-31 17:30 GMT+01:00",
            "2030-01-31T17:30:00+01:00[Europe/Berlin]",
            "2030-01-31T16:30:00Z[Asia/Tokyo]",
            "2030-01-31 16:30 +00:00 [UTC]",
        ] {
            let expected = TimeArgument::Absolute(Timestamp(1_896_107_400_000));
            assert_eq!(parse_time(text).unwrap(), expected, "{text}");
        }
    }

    #[test]
    fn relative_times_count_from_now() {
        for (text, expected_ms) in [
            ("+10s", 10_007),
            ("+1H30M", 5_400_007),
            ("+3MIN", 180_007),
            ("+5MS", 12),
            ("+1,5s", 1507),
            ("+1.250s", 1257),
            ("+1.5m", 90_007),
            ("+1d 1ms", 86_400_008),
        ] {
            assert_eq!(parse_time(text).unwrap().resolve(Timestamp(7)), Timestamp(expected_ms));
        }
    }

    #[test]
    fn ambiguous_times_are_refused_with_the_cause() {
        for (text, expected_cause) in [
            ("2030-01-31T11:30:00", "no UTC offset"),
            ("2030-01-31", "no UTC offset"),
            ("2030-01-31", "write 2030-01-31T00:00:00Z"),
            ("2030-01-31 11:30 CST", "not a time"),
            ("01/02/2030 11:30 UTC", "not a time"),
            ("2030-01-31T11:30:00.0005Z", "finer than a millisecond"),
            ("2030-07-01T12:00:00+01:00[Europe/Berlin]", "does not agree with its time zone"),
            ("2030-01-31T12:00:00+02:00[Europe/Berlin]", "does not agree with its time zone"),
            ("2030-03-31T02:30:00+01:00[Europe/Berlin]", "does not agree with its time zone"),
            ("2030-01-31T12:00:00+02:00[+01:00]", "does not agree with its time zone"),
            ("2030-01-31T12:00:00+01:00[Europe/Berln]", "failed to find time zone"),
            ("2030-01-31T12:00:00[Europe/Berlin]", "no UTC offset"),
            ("+3M", "months or minutes"),
            ("+1d 3 M", "months or minutes"),
            ("+1,500ms", "thousands or decimals"),
            ("+3,600s", "thousands or decimals"),
            ("+1.000ms", "thousands or decimals"),
            ("+1.5ms", "finer than a millisecond"),
            ("+10", "not a duration"),
            ("+-10s", "not a duration"),
        ] {
            let message = parse_time(text).unwrap_err().to_string();
            assert!(message.contains(expected_cause), "{text}: {message}");
        }
    }
}
