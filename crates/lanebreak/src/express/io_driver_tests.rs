use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use super::*;

fn runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().build().unwrap()
}

#[test]
fn no_runtime_is_asked_where_a_panic_would_abort() {
    let was_asked = Cell::new(false);
    assert!(!ask(runtime().handle(), false, || was_asked.set(true)));
    assert!(!was_asked.get());
}

#[test]
fn the_applications_hook_hears_every_panic_but_the_answer() {
    static HEARD: AtomicUsize = AtomicUsize::new(0);
    lanebreak_test_support::in_own_process(|| {
        panic::set_hook(Box::new(|_| _ = HEARD.fetch_add(1, SeqCst)));
        let panic_elsewhere = || _ = std::thread::spawn(|| panic!("the application's")).join();
        let answer = ask(runtime().handle(), true, || {
            panic_elsewhere();
            panic!("no I/O")
        });
        panic_elsewhere();
        drop(panic::take_hook());
        assert_eq!((answer, HEARD.load(SeqCst)), (false, 2));
    });
}
