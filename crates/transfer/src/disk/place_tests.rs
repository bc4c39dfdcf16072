use lanebreak_test_support::{forked_child_finishes, in_own_process};

use super::*;

#[test]
fn a_child_that_was_forked_while_the_working_directory_was_looked_up_may_look_it_up() {
    in_own_process(|| {
        let _held = lock(LAST_WORKING_DIRECTORY.get());
        assert!(forked_child_finishes(|| drop(working_directory().unwrap())), "the child hung");
    });
}
