use lanebreak::Doubt;

use super::*;

const LOST: Failure = Failure::Unknown(Doubt::TimedOut);

#[test]
fn calls_that_are_lost_together_shrink_it_once_and_a_long_path_wins_all_back() {
    let (mut window, began) = (Window::new(8), Instant::now());
    (0..8).for_each(|_| window.on_failure(&LOST, began, began + MAX_TIMEOUT));
    assert_eq!((window.pieces(), window.slice_bytes()), (1, 256 << 10));
    (0..100).for_each(|_| window.on_slice(began, began + SLOW));
    assert_eq!((window.pieces(), window.slice_bytes()), (8, 1 << 20));
}

#[test]
fn a_dead_peer_does_not_shrink_it_while_others_are_quick() {
    let (mut window, began) = (Window::new(8), Instant::now());
    window.on_slice(began, began + QUICK / 2);
    window.on_failure(&LOST, began, began + MAX_TIMEOUT);
    assert_eq!((window.pieces(), window.slice_bytes()), (8, 1 << 20));
}
