//! A request's `grpc-timeout`.

use std::time::{Duration, Instant};

use http::HeaderMap;

const KEY: &str = "grpc-timeout";
/// A server is told of this much more time than is left, so that its client's timer is the first to fire. Servers end
/// a call that is out of time in ways of their own, which do not all say `DEADLINE_EXCEEDED`.
const MARGIN: Duration = Duration::from_millis(20);
/// The header's number has at most eight digits.
const MAX_COUNT: u128 = 99_999_999;

/// As in tonic, one that cannot be read is ignored.
pub fn of(headers: &HeaderMap) -> Option<Duration> {
    parse(headers.get(KEY)?.to_str().ok()?)
}

/// Takes the time that a request has spent on its way off its timeout, if it has one.
pub fn shorten_to(deadline: Option<Instant>, headers: &mut HeaderMap) {
    let Some(left) = deadline.map(|at| at.saturating_duration_since(Instant::now()) + MARGIN) else { return };
    if of(headers).is_some_and(|stated| left < stated) {
        set(headers, left);
    }
}

/// Rounded up. One that is too long to be written changes nothing.
pub fn set(headers: &mut HeaderMap, timeout: Duration) {
    let counts = [
        (timeout.as_nanos().div_ceil(1_000_000), 'm'),
        (u128::from(timeout.as_secs()) + 1, 'S'),
        (timeout.as_millis().div_ceil(3_600_000), 'H'),
    ];
    if let Some((count, unit)) = counts.into_iter().find(|&(count, _)| count <= MAX_COUNT) {
        headers.insert(KEY, format!("{count}{unit}").try_into().expect("digits and a letter are valid"));
    }
}

fn parse(text: &str) -> Option<Duration> {
    let (count, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3_600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    unit.checked_mul(count.parse().ok()?)
}
