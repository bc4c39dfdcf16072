use std::cell::RefCell;
use std::collections::VecDeque;

use super::*;

const LIMIT_BYTES: usize = 60_000;
const BURST_BYTES: usize = LIMIT_BYTES / 3;

/// One FIFO of bursts, behind sockets that keep their limits as the kernel's do.
#[derive(Default)]
struct Nic {
    bursts: VecDeque<Path>,
    limits: RefCell<[usize; Path::COUNT]>,
}

impl SendQueues for Nic {
    fn queued_bytes(&self, path: Path) -> usize {
        BURST_BYTES * self.bursts.iter().filter(|&&other| other == path).count()
    }

    fn limit(&self, path: Path, bytes: usize) {
        self.limits.borrow_mut()[path.index()] = bytes;
    }
}

#[test]
fn a_thread_keeps_to_one_limit_over_any_number_of_paths_and_wakes_before_the_link_is_idle() {
    for count in 1..=Path::COUNT {
        let (mut nic, mut backlog) = (Nic::default(), Backlog::default());
        for path in Vec::from_iter(Path::all().take(count)).into_iter().cycle().take(100) {
            while !backlog.admit(&nic, path, LIMIT_BYTES)
                || nic.queued_bytes(path) >= nic.limits.borrow()[path.index()]
            {
                assert!(!backlog.has_room(&nic), "the thread would spin");
                while !backlog.has_room(&nic) {
                    nic.bursts.pop_front();
                }
                assert!(backlog.measure(&nic) > 0);
            }
            nic.bursts.push_back(path);
            assert!(nic.bursts.len() * BURST_BYTES <= LIMIT_BYTES);
        }
    }
}
