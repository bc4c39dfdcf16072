//! A file of its own, because it keeps every core busy.

use std::thread;
use std::time::Duration;

use lanebreak::{Endpoint, Handler, Key};

#[test]
fn a_burst_of_slow_blocking_handlers_all_start_at_once_on_busy_cores() {
    let sleep = Handler::blocking(|request| {
        thread::sleep(Duration::from_millis(1_400));
        Ok(request.into_body())
    });
    let builder = || Endpoint::builder().keys(Key::from([7; 32]));
    let server = builder().handle("sleep", sleep).bind("127.0.0.1:0").unwrap();
    let client = builder().bind("127.0.0.1:0").unwrap();
    let done = std::sync::atomic::AtomicBool::new(false);
    let results = thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().unwrap().get() {
            scope.spawn(|| {
                while !done.load(std::sync::atomic::Ordering::Relaxed) {
                    std::hint::spin_loop()
                }
            });
        }
        let results = client.step([(server.address(), "sleep", ""); 420]).wait();
        done.store(true, std::sync::atomic::Ordering::Relaxed);
        results
    });
    let errors: Vec<_> = results.into_iter().filter_map(Result::err).collect();
    assert!(errors.is_empty(), "{} failed, such as {}", errors.len(), errors[0]);
}
