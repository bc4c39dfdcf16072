use super::*;

#[test]
fn a_thread_that_a_sleeping_lane_adds_shares_a_seat() {
    let lane = [Seat::sleeping(&[0, 1]), Seat::sleeping(&[2, 3])];
    assert_eq!([0, 1, 2].map(|nth| seat_of(&lane, nth)), [&lane[0], &lane[1], &lane[0]]);
}
