//! How often a server's threads sleep and wake, as the kernel counts it.

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use lanebreak::{Endpoint, Handler, Lane, Polling};
use lanebreak_completion::Queue;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use tokio::runtime::Runtime;

const MS: Duration = Duration::from_millis(1);

/// Who reads a server's requests.
#[derive(Clone, Copy, Debug)]
enum Reader {
    Background,
    Tokio,
    Thread,
    EventLoop,
}

const READERS: [Reader; 4] = [Reader::Background, Reader::Tokio, Reader::Thread, Reader::EventLoop];

/// The folders in `/proc` of a server's threads.
#[derive(Clone, Default)]
struct Threads(Arc<Mutex<Vec<PathBuf>>>);

impl Threads {
    fn enlist(&self) {
        // Workers are of neither lane, and come and go.
        if thread::current().name() != Some("lb-worker") {
            self.0.lock().unwrap().push(fs::canonicalize("/proc/thread-self").unwrap());
        }
    }

    /// The sum of the numbers that follow `label` in each thread's `file`.
    fn sum(&self, file: &str, label: &str) -> u64 {
        let number = |text: String| text.split_once(label)?.1.split_whitespace().next()?.parse::<u64>().ok();
        let read = |folder: &PathBuf| fs::read_to_string(folder.join(file)).unwrap();
        self.0.lock().unwrap().iter().map(read).map(|text| number(text).unwrap()).sum()
    }
}

struct Pair {
    client: Endpoint,
    server: Endpoint,
    threads: Threads,
    requests: Arc<Queue<()>>,
    _runtime: Runtime,
}

impl Drop for Pair {
    fn drop(&mut self) {
        self.requests.close();
    }
}

impl Pair {
    fn new(reader: Reader, polling: Polling) -> Self {
        let threads = Threads::default();
        let [workers, lanes, others] = [(); 3].map(|()| threads.clone());
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime =
            runtime.worker_threads(1).enable_io().on_thread_start(move || workers.enlist()).build().unwrap();
        let echo = match reader {
            Reader::Tokio => {
                runtime.block_on(async { Handler::tokio(|request| async { Ok(request.into_body()) }) })
            }
            _ => Handler::inline(|request| Ok(request.into_body())),
        };
        let builder = || Endpoint::builder().without_keys();
        let server = builder().polling(Lane::Express, polling).on_thread_start(move |_| lanes.enlist());
        let server = server.handle("echo", echo).bind("127.0.0.1:0").unwrap();
        let requests = Queue::new().unwrap();
        if matches!(reader, Reader::Thread | Reader::EventLoop) {
            requests.read_with(lanebreak::Reader::of_requests(&server).unwrap()).unwrap();
            let requests = requests.clone();
            let read = move || {
                if let Reader::EventLoop = reader {
                    let _ = poll(&mut [PollFd::new(&requests, PollFlags::IN)], None);
                }
                requests.drain(1, if let Reader::Thread = reader { Duration::MAX } else { Duration::ZERO });
                !requests.has_ended()
            };
            thread::spawn(move || (others.enlist(), while read() {}));
        }
        Self { client: builder().bind("127.0.0.1:0").unwrap(), server, threads, requests, _runtime: runtime }
    }

    fn call(&self, times: usize, gap: Duration) {
        for _ in 0..times {
            assert_eq!(self.client.call(self.server.address(), "echo", "hi").wait().unwrap(), "hi");
            sleep(gap);
        }
    }

    /// Asserts that the server's threads go to sleep at most so often during `work`. Other programs can only add to that, so the
    /// work is repeated until it has once been left in peace.
    fn assert_wakings(&self, what: impl std::fmt::Debug, most: u64, work: impl Fn()) {
        let (count, began) = (|| self.threads.sum("status", "\nvoluntary_ctxt_switches:"), Instant::now());
        loop {
            let (before, (), after) = (count(), work(), count());
            if after - before <= most {
                return;
            }
            assert!(began.elapsed().as_secs() < 30, "{what:?}: {} wakings", after - before);
        }
    }

    fn cpu_time(&self, work: impl Fn()) -> Duration {
        let (before, (), after) =
            (self.threads.sum("schedstat", ""), work(), self.threads.sum("schedstat", ""));
        Duration::from_nanos(after - before)
    }
}

#[test]
fn idle_lanes_never_wake() {
    let pair = Pair::new(Reader::Tokio, Polling::Briefly);
    sleep(200 * MS);
    pair.assert_wakings("idle", 0, || sleep(2_000 * MS));
}

#[test]
fn a_lone_call_wakes_its_server_twice_and_each_of_a_series_once() {
    for reader in READERS {
        let pair = Pair::new(reader, Polling::Briefly);
        pair.assert_wakings(reader, 10, || pair.call(5, 50 * MS));
        pair.assert_wakings(reader, 105, || pair.call(100, 3 * MS));
    }
}

#[test]
fn a_server_that_polls_busily_sleeps_only_when_its_traffic_has_ended() {
    for reader in READERS {
        let pair = Pair::new(reader, Polling::Busy);
        pair.assert_wakings(reader, 5, || pair.call(50, 2 * MS));
        sleep(200 * MS);
        assert!(pair.cpu_time(|| sleep(300 * MS)) < 30 * MS, "{reader:?} polls on");
    }
}

#[test]
fn a_server_that_polls_busily_leaves_a_contended_core_to_others() {
    let (mut one_core, is_over) = (CpuSet::new(), AtomicBool::new(false));
    one_core.set(sched_getcpu());
    sched_setaffinity(None, &one_core).unwrap();
    let measure = |reader| {
        let pair = Pair::new(reader, Polling::Busy);
        let cpu_time = pair.cpu_time(|| pair.call(100, 5 * MS));
        (reader, cpu_time, pair.threads.sum("status", "\nvoluntary_ctxt_switches:"))
    };
    let results = thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                std::hint::spin_loop()
            }
        });
        let results = scope.spawn(|| READERS.map(measure)).join();
        is_over.store(true, Relaxed);
        results.unwrap()
    });
    assert!(results.iter().all(|&(_, cpu_time, sleeps)| cpu_time < 100 * MS && sleeps > 70), "{results:?}");
}

#[test]
fn a_runtime_that_has_stopped_calling_is_not_woken_by_the_replies_of_others() {
    let (pair, threads) = (Pair::new(Reader::Background, Polling::Briefly), Threads::default());
    // Its replies come too late for a waiter that polls.
    pair.server.handle("echo", Handler::inline(|request| (sleep(MS), Ok(request.into_body())).1));
    let (mut builder, worker) = (tokio::runtime::Builder::new_multi_thread(), threads.clone());
    let runtime =
        builder.worker_threads(1).enable_io().on_thread_start(move || worker.enlist()).build().unwrap();
    let count = || threads.sum("status", "\nvoluntary_ctxt_switches:");
    for _ in 0..2 {
        let call = runtime.spawn(pair.client.call(pair.server.address(), "echo", "hi"));
        assert_eq!(runtime.block_on(call).unwrap().unwrap(), "hi");
        let (before, (), after) = (count(), pair.call(300, Duration::ZERO), count());
        assert!(after - before < 50, "{} wakings", after - before);
    }
}
