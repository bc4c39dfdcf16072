use super::*;

struct Call {
    seq: Seq,
    deadline: Time,
    is_finished: bool,
}

impl Entry for Call {
    fn seq(&self) -> Seq {
        self.seq
    }

    fn deadline(&self) -> Time {
        self.deadline
    }

    fn is_unfinished(&self) -> bool {
        !self.is_finished
    }
}

#[test]
fn the_ring_and_the_trees_together_behave_as_one_sorted_map() {
    for seed in 0..40 {
        let (mut rng, mut calls) = (fastrand::Rng::with_seed(seed), Entries::default());
        let (mut model, disorder) = (BTreeMap::new(), 1 << (seed % 10));
        for next in 0..2_000 {
            let (seq, deadline, is_finished) =
                (Seq(next + rng.u64(..disorder)), Time(rng.u64(..1_000)), rng.bool());
            model.entry(seq).or_insert_with(|| {
                calls.insert(Call { seq, deadline, is_finished });
                (deadline, is_finished)
            });
            let first = Seq(next.saturating_sub(rng.u64(..200)));
            assert_eq!(calls.get(first).map(|call| call.deadline), model.get(&first).map(|call| call.0));
            if rng.u8(..50) == 0 {
                let numbers = first..Seq(first.0 + rng.u64(..100));
                let popped = std::iter::from_fn(|| Some(calls.pop_within(numbers.clone())?.seq));
                assert!(popped.eq(model.keys().copied().filter(|seq| numbers.contains(seq))));
                model.retain(|seq, _| !numbers.contains(seq));
            }
            if rng.u8(..200) == 0 {
                while let Some(call) = calls.pop_expired(deadline) {
                    assert!(model.remove(&call.seq).unwrap().0 <= deadline);
                }
                assert!(model.values().all(|call| call.0 > deadline));
            }
            let unfinished = model.values().filter(|call| !call.1).map(|call| call.0);
            assert_eq!(calls.first_unfinished_deadline(Time(500)), unfinished.fold(Time(500), Time::min));
        }
        assert!(calls.0.as_ref().unwrap().has_roots, "seed {seed} never reached the trees");
        assert_eq!(std::iter::from_fn(|| calls.pop_expired(Time::NEVER)).count(), model.len());
        calls.shrink();
        assert_eq!(calls.root_bytes(), 0);
    }
}
