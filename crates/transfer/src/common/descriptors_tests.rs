use lanebreak_test_support::{forked_child_finishes, in_own_process};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::*;

#[test]
fn a_child_that_was_forked_beside_a_draft_may_open_one_with_few_descriptors_to_spare() {
    let take_with_few = || {
        let first_free = fcntl_dupfd_cloexec(io::stderr(), 0).unwrap().as_raw_fd() as u64;
        let current = Some(first_free + SPARE as u64 - 1);
        setrlimit(Resource::Nofile, Rlimit { current, ..getrlimit(Resource::Nofile) }).unwrap();
        Allowance::take(io::stderr()).unwrap();
    };
    in_own_process(|| {
        let _parents = Allowance::take(io::stderr()).unwrap();
        assert!(forked_child_finishes(take_with_few), "the child was refused");
    });
}
