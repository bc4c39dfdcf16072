use super::*;

fn hello() -> HelloPacket {
    let first_byte = |kind| std::array::from_fn(|at| if at == 0 { kind } else { 0 });
    (0..=u8::MAX).map(first_byte).find(|packet: &HelloPacket| as_hello(packet).is_some()).unwrap()
}

fn peer(port: u16) -> SocketAddr {
    ([10, 0, 0, 1], port).into()
}

#[test]
fn hellos_are_answered_in_order_even_if_the_socket_never_empties() {
    let mut hellos = Hellos::default();
    assert!((1..=3).all(|port| hellos.hold(peer(port), &hello())));
    let answered = (0..3 * BUSY_TURNS).filter_map(|_| hellos.next(false));
    assert_eq!(Vec::from_iter(answered.map(|(from, _)| from.port())), [1, 2, 3]);
}

#[test]
fn nothing_else_is_held_and_no_more_than_the_bound() {
    let mut hellos = Hellos::default();
    assert!(!hellos.hold(peer(1), &[]) && !hellos.hold(peer(1), &hello()[1..]));
    assert_eq!((0..2 * MOST_WAITING).filter(|_| hellos.hold(peer(1), &hello())).count(), MOST_WAITING);
}
