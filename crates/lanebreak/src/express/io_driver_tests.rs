use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use super::*;

const PATIENCE: Duration = Duration::from_secs(30);

fn runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().build().unwrap()
}

#[test]
fn no_runtime_is_asked_where_a_panic_would_abort() {
    let (tell, told) = std::sync::mpsc::channel();
    assert_eq!(ask(runtime().handle(), false, PATIENCE, move || _ = tell.send(())), Some(false));
    assert!(told.recv().is_err());
}

#[test]
fn a_child_that_was_forked_while_a_runtime_was_asked_may_ask_its_own() {
    let ask_own = || assert_eq!(ask(runtime().handle(), true, PATIENCE, || ()), Some(true));
    lanebreak_test_support::in_own_process(|| {
        let _held = (QUESTIONS.get().lock(), ONE_AT_A_TIME.get().lock());
        assert!(lanebreak_test_support::forked_child_finishes(ask_own), "the child hung");
    });
}

#[test]
fn the_applications_hook_hears_every_panic_but_the_answer() {
    static HEARD: AtomicUsize = AtomicUsize::new(0);
    lanebreak_test_support::in_own_process(|| {
        panic::set_hook(Box::new(|_| _ = HEARD.fetch_add(1, SeqCst)));
        let panic_elsewhere = || _ = std::thread::spawn(|| panic!("the application's")).join();
        let answer = ask(runtime().handle(), true, PATIENCE, move || {
            panic_elsewhere();
            panic!("no I/O")
        });
        panic_elsewhere();
        drop(panic::take_hook());
        assert_eq!((answer, HEARD.load(SeqCst)), (Some(false), 2));
    });
}

/// The race is lost about once in a thousand rounds, so this many do not miss it.
#[test]
fn a_hook_that_is_set_while_a_runtime_is_asked_stays() {
    static HEARD: AtomicUsize = AtomicUsize::new(0);
    let race = || {
        for round in 1..=50_000 {
            let asking = thread::spawn(|| (0..100).for_each(|_| _ = unheard(|| ())));
            (0..round % 5_000).for_each(|_| std::hint::spin_loop());
            panic::set_hook(Box::new(move |_| HEARD.store(round, SeqCst)));
            asking.join().unwrap();
            panic::catch_unwind(|| panic!("the application's")).unwrap_err();
            drop(panic::take_hook());
            assert!(HEARD.load(SeqCst) == round, "the hook was lost in round {round}");
        }
    };
    lanebreak_test_support::in_own_process(|| {
        lanebreak_test_support::expect_failure(
            "bug-a-panic-hook-is-lost-while-a-runtime-is-asked",
            "was lost",
            race,
        );
    });
}
