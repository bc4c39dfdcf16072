use super::*;

#[test]
fn a_heap_gives_back_the_room_that_a_burst_has_left_and_loses_no_timer() {
    const BURST: u64 = 100_000;
    let (mut timers, due_of) = (Timers::default(), |key| Some(Time(key)));
    (0..BURST).rev().for_each(|key| timers.set(key, &mut Time(0), Time(key)));
    assert!(std::iter::from_fn(|| timers.pop(Time(BURST), due_of)).eq(0..BURST));
    assert!(timers.0.capacity() <= KEPT_ENTRIES, "it has room for {}", timers.0.capacity());
}
