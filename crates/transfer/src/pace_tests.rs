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
