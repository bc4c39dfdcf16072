use std::sync::Mutex;

use lanebreak_test_support::{first_process_finishes, in_own_network};

use super::*;

#[test]
fn a_child_that_was_forked_with_its_ancestors_very_id_has_its_own_statics() {
    static LOCK: PerProcess<Mutex<()>> = PerProcess::new();
    let descendant = || assert_eq!((std::process::id(), LOCK.get().try_lock().is_ok()), (1, true));
    let ancestor = || {
        let _held = LOCK.get().lock();
        assert!(first_process_finishes(descendant));
    };
    in_own_network(|| assert!(first_process_finishes(ancestor), "it found its ancestor's lock held"));
}
