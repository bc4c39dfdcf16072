use super::*;

struct Overdue(AtomicBool);

impl Deadline for Overdue {
    fn overdue_at(&self, _: usize) -> Option<Time> {
        Some(Time(1))
    }

    fn expire(&self, _: usize) {
        self.0.store(true, SeqCst);
    }
}

/// The hook stands for a core so busy that a new thread waits 0.2 s for it.
#[test]
fn one_expiry_starts_only_a_few_threads_however_late_they_run() {
    static STARTED: AtomicUsize = AtomicUsize::new(0);
    let slow_start = |_| {
        STARTED.fetch_add(1, SeqCst);
        thread::sleep(Duration::from_millis(200));
    };
    let watchdog = Watchdog::start(Clock::start(), Arc::new(slow_start)).unwrap();
    let call = Arc::new(Overdue(false.into()));
    watchdog.watch(&call, 0);
    while !call.0.load(SeqCst) {
        thread::sleep(Duration::from_millis(10));
    }
    thread::sleep(Duration::from_millis(500));
    assert!(STARTED.load(SeqCst) <= 6, "{STARTED:?} threads");
}
