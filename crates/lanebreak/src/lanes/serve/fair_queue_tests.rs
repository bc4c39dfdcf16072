use super::*;

fn peer(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

#[test]
fn a_newcomer_waits_for_one_request_of_each_peer_that_has_a_backlog() {
    let queue = FairQueue::default();
    (0..10_000).for_each(|nth| queue.push(peer(nth % 2), "flood"));
    (0..FIFO_ITEMS).for_each(|_| _ = queue.pop());
    queue.push(peer(2), "newcomer");
    assert_eq!([(); 3].map(|()| queue.pop().unwrap()), ["flood", "flood", "newcomer"]);
}

#[test]
fn a_backlog_comes_out_peer_by_peer_while_turns_go_on() {
    let queue = FairQueue::default();
    (0..1_000).for_each(|nth| queue.push(peer(nth % 10), nth % 10));
    assert!(std::iter::from_fn(|| queue.pop_in_turn(true)).eq((0..1_000).map(|nth| nth / 100)));
}

#[test]
fn every_request_comes_out_once_and_in_its_peers_order() {
    let (queue, mut rng) = (FairQueue::default(), fastrand::Rng::with_seed(1));
    let (mut pushed, mut popped) = ([0; 5], [0; 5]);
    for round in 0..=200 {
        for _ in 0..rng.usize(..3 * FIFO_ITEMS) {
            let from = rng.usize(..pushed.len());
            queue.push(peer(from as u16), (from, pushed[from]));
            pushed[from] += 1;
        }
        let pops = if round == 200 { usize::MAX } else { rng.usize(..4 * FIFO_ITEMS) };
        for (from, nth) in std::iter::from_fn(|| queue.pop()).take(pops) {
            assert_eq!(nth, popped[from]);
            popped[from] += 1;
        }
        assert_eq!(queue.is_empty(), pushed == popped);
    }
    assert_eq!(pushed, popped);
}

#[test]
fn a_backlog_is_a_crowds_only_while_many_peers_have_few_requests_each() {
    let queue = FairQueue::default();
    (0..200).for_each(|nth| queue.push(peer(nth % 8), ()));
    assert!(!queue.is_crowded());
    (100..400).for_each(|port| queue.push(peer(port), ()));
    assert!(queue.is_crowded());
    (0..400).for_each(|_| _ = queue.pop());
    assert!(!queue.is_crowded());
    (0..10_000).for_each(|nth| queue.push(peer(nth % 300), ()));
    assert!(!queue.is_crowded());
}

#[test]
fn the_last_requests_of_a_few_peers_are_no_crowd() {
    let queue = FairQueue::default();
    (0..200).for_each(|nth| queue.push(peer(nth % 8), ()));
    while queue.pop().is_some() {
        assert!(!queue.is_crowded());
    }
}

#[test]
fn peers_take_turns_request_by_request_however_many_an_item_has() {
    let queue = FairQueue::default();
    for (port, requests) in [(0, 200), (1, 2), (1, 1)] {
        queue.push_parts(peer(port), (port, requests), requests);
    }
    let next = || queue.pop_part(false, |(port, left)| (*left -= 1, (*port, *left == 0)).1);
    assert_eq!(queue.len(), 203);
    assert_eq!([(); 8].map(|()| next().unwrap()), [0, 1, 0, 1, 0, 1, 0, 0]);
    assert_eq!((std::iter::from_fn(next).count(), queue.len()), (195, 0));
}
