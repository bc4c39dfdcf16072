use super::*;

#[test]
fn the_losses_of_one_round_trip_cut_once_and_the_cut_is_undone_only_if_all_turn_up() {
    let mut window = Window::new(100_000);
    window.on_loss(Time(10), Time(1), 2, 0);
    window.on_loss(Time(11), Time(2), 1, 0);
    window.on_late(2);
    assert_eq!(window.bytes(), 70_000);
    window.on_late(1);
    assert_eq!(window.bytes(), 100_000);
}

#[test]
fn rare_marks_cut_far_less_than_constant_ones() {
    let after = |clean_rounds: u64| {
        let mut window = Window::new(100_000);
        (1..=clean_rounds)
            .for_each(|round| window.on_arrival(Time(2 * round + 1), Time(2 * round), 1_000, 0, 0));
        window.on_arrival(Time(1_001), Time(1_000), 1_000, 1_000, 0);
        window.bytes()
    };
    assert!(after(0) == 50_000 && after(100) > 95_000);
}

#[test]
fn it_doubles_until_its_first_cut_and_then_grows_by_a_chunk_a_round_trip() {
    let mut window = Window::new(50_000);
    window.grow(Time(0), 50_000, 1_000);
    window.on_loss(Time(1), Time(0), 1, 0);
    window.grow(Time(2), 70_000, 1_000);
    assert_eq!(window.bytes(), 71_000);
}

#[test]
fn losses_are_congestion_by_themselves_from_a_twentieth_of_a_round_trip() {
    let mut window = Window::new(100_000);
    assert!(!window.count_loss(3, 1_000) && !window.count_loss(2, 1_000) && window.count_loss(1, 1_000));
    window.on_arrival(Time(2), Time(1), 1_000, 0, 0);
    assert!(!window.count_loss(5, 1_000));
}
