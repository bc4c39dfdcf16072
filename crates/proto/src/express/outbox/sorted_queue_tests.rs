use std::cell::Cell;

use super::SortedQueue;

#[test]
fn it_keeps_the_order_of_a_vector_that_is_sorted_whole() {
    let (mut rng, mut queue, mut model) = (fastrand::Rng::with_seed(1), SortedQueue::default(), Vec::new());
    for round in 0..5_000 {
        for item in Vec::from_iter((0..rng.usize(..9)).map(|index| (rng.u8(..6), round, index))) {
            queue.push(item);
            model.push(item);
        }
        if rng.u8(..20) == 0 {
            let key = rng.u8(..6);
            assert!(queue.extract_if(.., |it| it.0 == key).eq(model.extract_if(.., |it| it.0 == key)));
        }
        queue.sort_by_key(|it| it.0);
        model.sort_by_key(|it| it.0);
        let (count, mut taken) = (rng.usize(..8).min(model.len()), Vec::new());
        queue.take(count, |it| taken.push(*it));
        assert_eq!(taken, Vec::from_iter(model.drain(..count)));
        assert_eq!(*queue, model);
    }
}

#[test]
fn an_item_that_joins_a_backlog_at_its_end_is_compared_with_few_others() {
    let (mut queue, keys) = (SortedQueue::default(), Cell::new(0));
    (0..30_000).for_each(|item| queue.push(item));
    queue.sort_by_key(|&item| item);
    queue.push(30_000);
    queue.sort_by_key(|&item| (keys.set(keys.get() + 1), item).1);
    assert!(keys.get() < 30, "{keys:?}");
}
