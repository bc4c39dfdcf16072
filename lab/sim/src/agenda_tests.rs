use std::collections::BTreeSet;

use crate::agenda::{Agenda, Event};

#[test]
fn events_come_in_order_of_time_and_then_of_adding_as_from_a_sorted_set() {
    let mut rng = fastrand::Rng::with_seed(1);
    let (mut agenda, mut model) = (Agenda::default(), BTreeSet::new());
    for number in 0..200_000 {
        if model.len() < rng.usize(1..40) {
            let wait_ns = rng.choice([0, 1, 63, 64, 4_000, 4_095, 4_096, 9_000]).unwrap() + rng.u64(..2);
            model.insert((agenda.now_ns() + wait_ns, number));
            agenda.add(agenda.now_ns() + wait_ns, Event::FaultBegins(number));
        } else {
            let (at_ns, number) = model.pop_first().unwrap();
            assert!(at_ns == 0 || agenda.next(at_ns - 1).is_none());
            assert_eq!((agenda.next(at_ns), agenda.now_ns()), (Some(Event::FaultBegins(number)), at_ns));
        }
    }
}
