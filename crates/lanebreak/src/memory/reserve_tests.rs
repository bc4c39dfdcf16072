use super::*;

const BYTES: usize = 1_000_000;

#[test]
fn pieces_of_any_size_come_back_in_any_order_and_make_the_same_whole() {
    let (mut reserve, mut random) = (Reserve::new(BYTES), fastrand::Rng::with_seed(1));
    let start = reserve.free.keys().next().copied();
    let mut lent = Vec::new();
    for _ in 0..10_000 {
        let bytes = random.usize(1..BYTES / 10);
        let had_room = reserve.has_room_for(bytes);
        let piece = reserve.take(bytes);
        assert_eq!(piece.as_ref().is_some_and(|piece| piece.len() >= bytes), had_room);
        match piece {
            Some(piece) => lent.push(piece),
            None => reserve.put(lent.swap_remove(random.usize(..lent.len()))),
        }
    }
    lent.into_iter().for_each(|piece| reserve.put(piece));
    assert_eq!(reserve.take(BYTES).map(|whole| whole.as_ptr().addr()), start);
    assert!(!reserve.has_room_for(1));
}

#[test]
fn an_empty_reserve_lends_nothing() {
    assert!(Reserve::new(0).take(1).is_none());
}
