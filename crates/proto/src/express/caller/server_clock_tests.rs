use super::*;

/// Rules D4 and S5. A congested caller may use so old a reading, and its clock gains 500 parts in a million.
#[test]
fn an_old_reading_allows_for_drift() {
    let (read_at, quiet) = (Time(1_000_000_000), Duration::from_secs(9));
    let mut clock = ServerClock::UNKNOWN;
    clock.on_reading((read_at, read_at), Reading::of(read_at));
    let stated = clock.at(read_at + quiet + quiet / 2_000);
    assert_eq!(stated.since(Reading::of(read_at + quiet)), Duration::ZERO);
}
