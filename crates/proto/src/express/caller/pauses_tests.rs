use super::*;

const MS: Duration = Duration::from_millis(1);

#[test]
fn a_pause_holds_each_packet_only_until_it_ends() {
    let (mut pauses, at) = (Pauses::default(), |ms| Time(0) + ms * MS);
    let held = [(500, 100), (510, 300), (570, 505)].map(|(read_ms, arrived_ms)| {
        pauses.on_packet(at(read_ms), at(arrived_ms));
        pauses.held(at(arrived_ms))
    });
    assert_eq!(held, [400 * MS, 200 * MS, Duration::ZERO]);
}

#[test]
fn a_thread_that_reads_and_falls_ever_further_behind_has_not_paused() {
    let mut pauses = Pauses::default();
    for nth in 0..1_000 {
        let arrived_at = Time(0) + nth * MS;
        pauses.on_packet(arrived_at + nth * MS, arrived_at);
        assert_eq!(pauses.held(arrived_at), Duration::ZERO);
    }
}
