use super::*;

const POLICY: Policy =
    Policy { increase_bytes: 1_000, decrease: 0.7, least_bytes: 0, cut_lasts: Duration::from_micros(1) };

fn full_window(bytes: usize) -> Window {
    let mut window = Window::new(bytes);
    window.on_grant(bytes);
    window
}

fn chunks(chunks: usize, issued: u64) -> Granted {
    Granted { issued: Time(issued), chunks, chunk_bytes: 1_000 }
}

#[test]
fn the_losses_of_one_round_trip_cut_once() {
    let mut window = full_window(100_000);
    window.on_loss(Time(10), chunks(2, 1), 0.0, POLICY);
    window.on_loss(Time(11), chunks(1, 2), 0.0, POLICY);
    assert_eq!(window.bytes(), 70_000);
}

#[test]
fn loss_cuts_only_above_the_tolerated_rate_and_chunks_that_turn_up_do_not_count() {
    let mut window = full_window(100_000);
    window.on_arrival(Time(1), chunks(950, 0), 0, 0.0, 0);
    window.on_loss(Time(2), chunks(50, 0), 0.05, POLICY);
    window.on_late(50);
    window.on_loss(Time(3), chunks(52, 0), 0.05, POLICY);
    assert_eq!(window.bytes(), 100_000);
    window.on_loss(Time(4), chunks(1, 0), 0.05, POLICY);
    assert_eq!(window.bytes(), 70_000);
}

#[test]
fn a_cut_begins_from_the_credit_in_use() {
    let mut window = Window::new(usize::MAX);
    window.on_grant(100_000);
    window.on_loss(Time(1), chunks(1, 0), 0.0, POLICY);
    assert_eq!(window.bytes(), 70_000);
}

#[test]
fn rare_marks_cut_far_less_than_constant_ones() {
    let after = |clean_rounds: u64| {
        let mut window = full_window(100_000);
        (1..=clean_rounds)
            .for_each(|round| window.on_arrival(Time(2 * round + 1), chunks(1, 2 * round), 0, 0.0, 0));
        window.on_arrival(Time(1_001), chunks(1, 1_000), 1, 0.0, 0);
        window.bytes()
    };
    assert!(after(0) == 50_000 && after(100) > 95_000);
}

#[test]
fn a_mark_cuts_no_more_than_the_queues_part_of_the_round_trip() {
    let mut window = full_window(100_000);
    window.on_arrival(Time(1), chunks(1, 0), 1, 0.875, 0);
    assert_eq!(window.bytes(), 87_500);
}

#[test]
fn it_doubles_until_a_cut_and_then_grows_by_a_chunk_a_round_trip_for_as_long_as_the_cut_lasts() {
    let mut window = full_window(20_000);
    window.grow(chunks(20, 0), POLICY);
    window.on_grant(40_000);
    window.on_loss(Time(1), chunks(1, 0), 0.0, POLICY);
    window.grow(chunks(28, 2), POLICY);
    assert_eq!(window.bytes(), 29_000);
    window.grow(chunks(29, 2_000), POLICY);
    assert_eq!(window.bytes(), 58_000);
}

#[test]
fn a_large_window_grows_by_three_percent_a_round_trip() {
    let mut window = full_window(1_000_000);
    window.on_loss(Time(1), chunks(1, 0), 0.0, POLICY);
    window.grow(chunks(700, 2), POLICY);
    assert_eq!(window.bytes(), 721_000);
}

#[test]
fn a_window_that_is_half_unused_does_not_grow() {
    let mut window = Window::new(400_000);
    window.on_grant(200_000);
    window.grow(chunks(200, 0), POLICY);
    assert_eq!(window.bytes(), 400_000);
}
