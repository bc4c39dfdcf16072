use super::*;

const NOW: Time = Time(1_000_000);

fn begun(now: Time, seat: &Seat) -> Vigil {
    let mut vigil = Vigil::default();
    vigil.begin(now, seat);
    vigil
}

#[test]
fn packets_alone_begin_no_vigil() {
    let (seat, mut vigil) = (Seat::default(), Vigil::default());
    vigil.on_packets(NOW, &seat);
    assert!(!vigil.goes_on(NOW, &seat, true));
}

#[test]
fn a_receiver_polls_until_it_has_long_had_no_packet() {
    let seat = Seat::default();
    let mut vigil = begun(NOW, &seat);
    vigil.on_packets(NOW + POLL_FOR / 2, &seat);
    assert!(vigil.goes_on(NOW + POLL_FOR, &seat, true));
    assert!(!vigil.goes_on(NOW + 2 * POLL_FOR, &seat, true));
    assert!(begun(NOW + 2 * POLL_FOR, &seat).goes_on(NOW + 2 * POLL_FOR, &seat, true));
}

#[test]
fn a_sender_polls_until_its_grants_come_and_no_other_thread_does_meanwhile() {
    let seat = Seat::default();
    let mut vigil = begun(NOW, &seat);
    assert!(vigil.goes_on(NOW, &seat, false));
    assert!(!begun(NOW, &seat).goes_on(NOW, &seat, false));
    vigil.on_packets(NOW, &seat);
    assert!(!vigil.goes_on(NOW, &seat, false));
    assert!(begun(NOW, &seat).goes_on(NOW, &seat, false));
}
