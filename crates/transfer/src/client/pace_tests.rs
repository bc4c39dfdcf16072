use super::*;

#[test]
fn a_transfer_that_gets_nothing_through_sends_one_piece_at_a_time_and_at_last_the_smallest_of_all() {
    let mut pace = Pace::new();
    let mut fail = || {
        pace.failed(pace.piece_bytes());
        (pace.piece_bytes() >> 10, pace.pieces_at_once)
    };
    let sizes = [(); 10].map(|()| fail());
    assert_eq!(
        [sizes[0], sizes[1], sizes[2], sizes[8], sizes[9]],
        [(32, 4), (16, 4), (16, 1), (16, 1), (12, 1)]
    );

    pace.moved(STARVED_PIECE_BYTES, SLOW);
    assert_eq!((pace.piece_bytes(), pace.pieces_at_once), (MIN_PIECE_BYTES, 1));
    pace.moved(MIN_PIECE_BYTES, Duration::ZERO);
    assert_eq!((pace.piece_bytes(), pace.pieces_at_once), (2 * MIN_PIECE_BYTES, PIECES_AT_ONCE));
}

/// As on a long path, or when each piece waits for a sync, whatever its size.
#[test]
fn a_transfer_whose_pieces_are_neither_quick_nor_slow_gets_its_first_pace_back_after_failures() {
    for took in [QUICK, Duration::from_millis(200), SLOW] {
        let mut pace = Pace::new();
        (0..10).for_each(|_| pace.failed(pace.piece_bytes()));
        (0..100).for_each(|_| _ = pace.moved(pace.piece_bytes(), took));
        assert_eq!((pace.piece_bytes(), pace.pieces_at_once), (FIRST_PIECE_BYTES, PIECES_AT_ONCE));
    }
}

#[test]
fn a_transfer_whose_pieces_fail_or_are_slow_now_and_then_does_not_speed_up() {
    let mut pace = Pace::new();
    (0..3).for_each(|_| pace.failed(pace.piece_bytes()));
    for round in 0..10 {
        (0..3).for_each(|_| _ = pace.moved(MIN_PIECE_BYTES, SLOW));
        assert_eq!((pace.piece_bytes(), pace.pieces_at_once), (MIN_PIECE_BYTES, 1));
        if round % 2 == 0 { pace.failed(MIN_PIECE_BYTES) } else { _ = pace.moved(MIN_PIECE_BYTES, 2 * SLOW) }
    }
}

fn after_timeouts(count: usize) -> Pace {
    let mut pace = Pace::new();
    for _ in 0..count {
        pace.failed(MIN_PIECE_BYTES);
        pace.back_off(MIN_PIECE_BYTES, lanebreak::MAX_TIMEOUT);
    }
    pace
}

#[test]
fn a_transfer_whose_smallest_pieces_ran_out_of_time_rests_after_slow_ones_but_not_for_ever() {
    for (timeouts, first_rest) in [(0, Duration::ZERO), (1, lanebreak::MAX_TIMEOUT), (100, MAX_BACKOFF)] {
        let mut pace = after_timeouts(timeouts);
        let rests = [(); 100].map(|()| pace.moved(MIN_PIECE_BYTES, 2 * SLOW));
        assert_eq!(rests[0], first_rest);
        assert!(rests.iter().sum::<Duration>() <= 4 * first_rest);
    }
}

#[test]
fn a_transfer_whose_outage_is_over_does_not_rest_and_is_soon_at_full_pace() {
    let mut pace = after_timeouts(100);
    (0..15).for_each(|_| assert!(pace.moved(pace.piece_bytes(), Duration::ZERO).is_zero()));
    assert_eq!((pace.piece_bytes(), pace.pieces_at_once), (MAX_PIECE_BYTES, PIECES_AT_ONCE));
}
