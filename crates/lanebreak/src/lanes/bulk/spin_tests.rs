use super::*;

const NOW: Time = Time(1_000_000);

fn begun(now: Time, seat: &Seat) -> Spin {
    let mut spin = Spin::default();
    spin.begin(now, seat);
    spin
}

#[test]
fn packets_alone_begin_no_spin() {
    let (seat, mut spin) = (Seat::default(), Spin::default());
    spin.on_packets(NOW, &seat);
    assert!(!spin.goes_on(NOW, &seat, true));
}

#[test]
fn a_receiver_polls_until_it_has_long_had_no_packet() {
    let seat = Seat::default();
    let mut spin = begun(NOW, &seat);
    spin.on_packets(NOW + POLL_FOR / 2, &seat);
    assert!(spin.goes_on(NOW + POLL_FOR, &seat, true));
    assert!(!spin.goes_on(NOW + 2 * POLL_FOR, &seat, true));
    assert!(begun(NOW + 2 * POLL_FOR, &seat).goes_on(NOW + 2 * POLL_FOR, &seat, true));
}

#[test]
fn a_sender_polls_until_its_grants_come_and_no_other_thread_does_meanwhile() {
    let seat = Seat::default();
    let mut spin = begun(NOW, &seat);
    assert!(spin.goes_on(NOW, &seat, false));
    assert!(!begun(NOW, &seat).goes_on(NOW, &seat, false));
    spin.on_packets(NOW, &seat);
    assert!(!spin.goes_on(NOW, &seat, false));
    assert!(begun(NOW, &seat).goes_on(NOW, &seat, false));
}
