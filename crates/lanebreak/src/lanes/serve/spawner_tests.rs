use lanebreak_test_support::{forked_child_finishes, in_own_process};

use super::*;

#[test]
fn a_child_that_was_forked_while_a_handler_was_made_may_make_handlers() {
    let make_a_handler = || {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let _entered = runtime.enter();
        crate::Handler::tokio(async |request| Ok(request.into_body()));
    };
    in_own_process(|| {
        let _held = ALL.get().lock();
        assert!(forked_child_finishes(make_a_handler), "the child hung");
    });
}
