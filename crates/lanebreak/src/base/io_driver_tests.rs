use std::panic;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use lanebreak_test_support::{expect_failure, forked_child_finishes, in_own_process};
use tokio::runtime::{Builder, Runtime};

use super::*;

fn without_io() -> Runtime {
    Builder::new_current_thread().build().unwrap()
}

fn with_io() -> Runtime {
    Builder::new_current_thread().enable_io().build().unwrap()
}

fn has_driver(runtime: &Runtime) -> bool {
    try_with(runtime.handle(), false, tokio::net::unix::pipe::pipe).is_some()
}

#[test]
fn no_runtime_is_tried_where_a_panic_would_abort() {
    assert_eq!(try_if(with_io().handle(), || false, || ()), None);
}

#[test]
fn a_child_that_was_forked_while_a_runtime_was_tried_may_try_its_own() {
    let try_own = || assert_eq!(try_with(without_io().handle(), true, || ()), Some(()));
    in_own_process(|| {
        let _held = failed();
        assert!(forked_child_finishes(try_own), "the child hung");
    });
}

#[test]
fn the_applications_hook_hears_nothing_unless_it_has_runtimes_of_both_kinds_and_then_one_panic() {
    static HEARD: AtomicUsize = AtomicUsize::new(0);
    in_own_process(|| {
        let _endpoint = crate::Endpoint::builder().without_keys().bind("127.0.0.1:0").unwrap();
        panic::set_hook(Box::new(|_| _ = HEARD.fetch_add(1, SeqCst)));
        // The first runtime is dropped before the second is tried.
        let first = has_driver(&with_io());
        let apart = (first, has_driver(&without_io()), HEARD.load(SeqCst));
        let (_with, without) = (with_io(), without_io());
        let together = (has_driver(&without), has_driver(&without), HEARD.load(SeqCst));
        drop(panic::take_hook());
        assert_eq!([apart, together], [(true, false, 0), (false, false, 1)]);
    });
}

#[test]
fn the_applications_hook_hears_nothing_though_it_has_runtimes_of_both_kinds() {
    static HEARD: AtomicUsize = AtomicUsize::new(0);
    in_own_process(|| {
        let (_with, without) = (with_io(), without_io());
        panic::set_hook(Box::new(|_| _ = HEARD.fetch_add(1, SeqCst)));
        has_driver(&without);
        drop(panic::take_hook());
        expect_failure("bug-a-panic-hook-hears-of-a-runtime-without-io", "the hook heard", || {
            assert!(HEARD.load(SeqCst) == 0, "the hook heard a panic");
        });
    });
}

#[test]
fn a_hook_that_is_set_while_a_runtime_is_tried_stays() {
    static HEARD: AtomicUsize = AtomicUsize::new(0);
    in_own_process(|| {
        let runtime = with_io();
        std::thread::spawn(move || while try_with(runtime.handle(), true, || ()).is_some() {});
        for round in 1..=50_000 {
            panic::set_hook(Box::new(move |_| HEARD.store(round, SeqCst)));
            catch_unwind(|| panic!("the application's")).unwrap_err();
            drop(panic::take_hook());
            assert!(HEARD.load(SeqCst) == round, "the hook was lost in round {round}");
        }
    });
}
