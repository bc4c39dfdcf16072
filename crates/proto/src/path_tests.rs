use super::*;

/// The paths of the tries that follow so many timeouts.
fn tries(steering: &mut Steering, paths: &Paths, timeouts: usize) -> Vec<u8> {
    let mut time_out = || {
        let sent_at = steering.timed_out_at;
        steering.on_timeout(Time(sent_at.0 + 1), sent_at, paths).0
    };
    (0..timeouts).map(|_| time_out()).collect()
}

#[test]
fn timeouts_go_through_every_path_and_now_and_then_back_to_the_settled_one() {
    let tries = tries(&mut Steering::new(Path(3)), &Paths::new(None), 40);
    assert_eq!(tries[..13], [4, 3, 5, 6, 7, 3, 0, 1, 2, 3, 4, 5, 6]);
    // So a suspect's probes try every path within a second, however long it has been away.
    assert!(tries.windows(10).all(|second| (0..8).all(|path| second.contains(&path))));
}

#[test]
fn tries_that_were_out_together_draw_once() {
    let (mut steering, paths) = (Steering::new(Path::FIRST), Paths::new(None));
    assert_eq!([1, 2, 3].map(|sent_at| steering.on_timeout(Time(10), Time(sent_at), &paths)), [Path(1); 3]);
}

#[test]
fn a_drawn_path_is_kept_only_if_it_brings_an_answer() {
    let (mut steering, mut paths) = (Steering::new(Path::FIRST), Paths::new(None));
    tries(&mut steering, &paths, 1);
    assert!(!steering.on_answer(Path::FIRST, false, &mut paths));
    assert_eq!(steering.current(), Path::FIRST);
    assert!(steering.on_answer(Path(1), true, &mut paths));
    // What was still on its way by the old path does not bring it back.
    assert!(!steering.on_answer(Path::FIRST, false, &mut paths));
    assert_eq!(steering.current(), Path(1));
}

#[test]
fn trials_that_keep_failing_at_a_live_peer_become_rare_until_one_succeeds() {
    let (mut steering, mut paths) = (Steering::new(Path::FIRST), Paths::new(None));
    for _ in 0..FIRST_CREDIT {
        assert!(!paths.seem_closed());
        tries(&mut steering, &paths, 2);
        steering.on_answer(Path::FIRST, true, &mut paths);
    }
    assert_eq!(tries(&mut steering, &paths, 8), [0, 0, 0, 2, 0, 0, 0, 3]);
    paths.on_packet(Path(3));
    assert!(!paths.seem_closed());
}

#[test]
fn congestion_must_be_in_most_chunks_and_must_last() {
    let rounds_that_draw = |congested_of_ten: fn(u64) -> usize| {
        let mut congestion = Congestion::default();
        Vec::from_iter((1..50).filter(|&round| {
            congestion.on_arrival(Time(2 * round), Time(2 * round - 1), 10, congested_of_ten(round))
        }))
    };
    assert_eq!(rounds_that_draw(|_| 6), [12, 24, 36, 48]);
    assert_eq!(rounds_that_draw(|_| 5), [0; 0]);
    assert_eq!(rounds_that_draw(|round| if round % 10 < 5 { 10 } else { 0 }), [0; 0]);
}

#[test]
fn congestion_stops_drawing_once_its_trials_keep_being_lost() {
    let (mut steering, mut paths) = (Steering::new(Path::FIRST), Paths::new(None));
    let trials = (0..100).filter_map(|_| steering.on_congestion(&mut paths)).count();
    assert_eq!(trials, usize::from(FIRST_CREDIT));
}
