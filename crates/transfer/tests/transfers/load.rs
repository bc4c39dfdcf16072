use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::SeqCst;

use lanebreak_test_support::Stopwatch;
use lanebreak_transfer::Draft;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::*;

#[test]
fn more_transfers_than_the_link_can_carry_in_two_seconds_all_finish() {
    // 40 MB at 100 Mbit/s, of which the first pieces alone are more than two seconds' worth.
    let (store, client) = (store(), bind(builder().link_gbps(0.1)));
    let server = serve(store.clone());
    let push = |nth: u64| client.push(server.address(), &nth.to_string(), object(MB / 2, nth));
    for (nth, mut push) in (0..80).map(push).collect::<Vec<_>>().into_iter().enumerate() {
        push.wait().unwrap();
        assert!(store.get(&nth.to_string()).unwrap() == object(MB / 2, nth as u64));
    }
    assert!(client.stats().counters.inner_calls_not_executed > 0, "there was no overload");
}

#[test]
fn a_server_with_little_memory_and_a_short_queue_makes_transfers_wait() {
    let (store, client) = (store(), bind(builder()));
    let server = bind(builder().serve(store.clone()).memory_bytes(MB).handler_queue(2));
    let push = |nth: u64| client.push(server.address(), &nth.to_string(), object(5 * MB, nth));
    for (nth, mut push) in (0..8).map(push).collect::<Vec<_>>().into_iter().enumerate() {
        push.wait().unwrap();
        assert!(store.get(&nth.to_string()).unwrap() == object(5 * MB, nth as u64));
    }
}

#[test]
fn more_pushes_than_there_may_be_drafts_all_finish() {
    let (store, client) = (store(), bind(builder()));
    let server = serve(store.clone());
    let push = |nth: u64| client.push(server.address(), &nth.to_string(), object(200_000, nth));
    for (nth, mut push) in (0..400).map(push).collect::<Vec<_>>().into_iter().enumerate() {
        push.wait().unwrap();
        assert!(store.get(&nth.to_string()).unwrap() == object(200_000, nth as u64));
    }
}

#[test]
fn a_store_counts_names_and_empty_objects_against_its_limit() {
    let (store, client) = (MemoryStore::new(MB as u64), bind(builder()));
    let server = serve(store.clone());
    let name = |nth: usize| format!("{nth:04000}");
    let push = |nth| client.push(server.address(), &name(nth), "").wait();
    let stored = (0..1_000).take_while(|&nth| push(nth).is_ok()).count();
    // The limit, and the first MiB, which is free.
    assert!((400..=(MB + (1 << 20)) / 4_000).contains(&stored), "{stored}");
    store.remove(&name(0)).unwrap();
    push(stored).unwrap();
}

#[test]
fn an_object_that_has_left_a_store_takes_up_room_while_it_is_still_being_sent() {
    let store = MemoryStore::new(100);
    store.insert("a", vec![0; 60]);
    let being_sent = store.source("a").unwrap();
    let _kept_by_the_application = store.remove("a");
    assert_eq!(store.draft("b", 60).err().map(|error| error.kind()), Some(std::io::ErrorKind::WouldBlock));
    drop(being_sent);
    store.draft("b", 60).unwrap();
}

#[test]
fn transfers_wait_for_file_descriptors_at_either_end() {
    lanebreak_test_support::in_own_process(|| {
        let (here, there, bytes) = (TempDir::new().unwrap(), TempDir::new().unwrap(), object(200_000, 1));
        let (memory, builder) = (store(), || builder().lane_threads(1));
        memory.insert("old", bytes.clone());
        std::fs::write(there.path().join("old"), &bytes).unwrap();
        let [server, other, client] =
            [builder().serve(folder(&there)), builder().serve(memory), builder()].map(bind);
        let (usual, open) =
            (getrlimit(Resource::Nofile), std::fs::read_dir("/proc/self/fd").unwrap().count());
        // Each endpoint may yet open some 45 sockets.
        setrlimit(Resource::Nofile, Rlimit { current: Some(open as u64 + 200), ..usual }).unwrap();

        let name = |nth| format!("step/{}/{nth}", nth % 10);
        let push = |nth| client.push(server.address(), &name(nth), bytes.clone());
        let pull =
            |nth: usize| client.pull_to_file(other.address(), "old", here.path().join(nth.to_string()));
        let reads: Vec<_> = (0..30).map(|_| client.pull(server.address(), "old")).collect();
        let transfers: Vec<_> = (0..150).flat_map(|nth| [push(nth), pull(nth)]).collect();
        let errors: Vec<_> = transfers.into_iter().filter_map(|mut transfer| transfer.wait().err()).collect();
        assert!(errors.is_empty(), "{} failed: {}", errors.len(), errors[0]);
        reads.into_iter().for_each(|mut read| assert!(read.wait().unwrap() == bytes));
        for path in (0..150).flat_map(|nth| [there.path().join(name(nth)), here.path().join(nth.to_string())])
        {
            assert!(std::fs::read(path).unwrap() == bytes);
        }
    });
}

#[test]
fn a_commit_waits_for_a_file_descriptor() {
    lanebreak_test_support::in_own_process(|| {
        let (there, gate, usual) = (TempDir::new().unwrap(), Gate::shut(), getrlimit(Resource::Nofile));
        let (server, client) = (serve(gate.before(folder(&there))), bind(builder()));
        let mut push = client.push(server.address(), "step/empty", "");
        gate.wait_until_reached();
        setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..usual }).unwrap();
        gate.open();
        std::thread::sleep(Duration::from_millis(200));
        setrlimit(Resource::Nofile, usual).unwrap();
        push.wait().unwrap();
        assert!(there.path().join("step/empty").exists());
    });
}

#[test]
fn more_pulls_to_relative_paths_than_there_are_file_descriptors_all_finish() {
    lanebreak_test_support::in_own_process(|| {
        let (here, store, gate, builder) =
            (TempDir::new().unwrap(), store(), Gate::shut(), || builder().lane_threads(1));
        store.insert("a", "new");
        let [server, client] = [builder().serve(gate.before(store)), builder()].map(bind);
        std::env::set_current_dir(&here).unwrap();
        let open = std::fs::read_dir("/proc/self/fd").unwrap().count();
        let pull = |nth: usize| client.pull_to_file(server.address(), "a", nth.to_string());
        let limit_to =
            |current| setrlimit(Resource::Nofile, Rlimit { current, ..getrlimit(Resource::Nofile) }).unwrap();
        limit_to(Some(open as u64 + 150));
        let mut pulls = Vec::from_iter((0..200).map(pull));
        std::env::set_current_dir("/").unwrap();
        gate.open();
        let began = Instant::now();
        while !pulls.is_empty() {
            assert!(began.elapsed() < Duration::from_secs(20), "{} still wait", pulls.len());
            pulls.retain_mut(|pull| pull.try_result().map(Result::unwrap).is_none());
            std::thread::sleep(Duration::from_millis(10));
        }
        assert_eq!(std::fs::read_dir(&here).unwrap().count(), 200);

        // One that begins when there is none at all.
        std::env::set_current_dir(&here).unwrap();
        limit_to(Some(0));
        let mut last = pull(200);
        limit_to(Some(open as u64 + 150));
        last.wait().unwrap();
        assert!(here.path().join("200").exists());
    });
}

/// Answers one of its calls, and of its drafts' calls, with `WouldBlock`.
struct BusyOnce<T> {
    calls_before: Arc<AtomicIsize>,
    inner: T,
}

impl<T> BusyOnce<T> {
    fn admit(&self) -> io::Result<()> {
        if self.calls_before.fetch_sub(1, SeqCst) == 0 {
            Err(io::ErrorKind::WouldBlock.into())
        } else {
            Ok(())
        }
    }
}

impl Store for BusyOnce<MemoryStore> {
    fn source(&self, name: &str) -> io::Result<Source> {
        self.admit().and_then(|()| self.inner.source(name))
    }

    fn draft(&self, name: &str, length: u64) -> io::Result<Box<dyn Draft>> {
        let inner = self.admit().and_then(|()| self.inner.draft(name, length))?;
        Ok(Box::new(BusyOnce { calls_before: self.calls_before.clone(), inner }))
    }
}

impl Draft for BusyOnce<Box<dyn Draft>> {
    fn held(&self) -> u64 {
        self.inner.held()
    }

    fn read_at(&mut self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.admit().and_then(|()| self.inner.read_at(offset, into))
    }

    fn write_at(&mut self, offset: u64, piece: &[u8]) -> io::Result<()> {
        self.admit().and_then(|()| self.inner.write_at(offset, piece))
    }

    fn commit(self: Box<Self>) -> io::Result<()> {
        self.admit().and_then(|()| self.inner.commit())
    }
}

#[test]
fn a_push_waits_for_a_store_that_is_busy_at_any_one_of_its_steps() {
    let client = bind(builder());
    for step in 0.. {
        let (store, calls_before) = (store(), Arc::new(AtomicIsize::new(step)));
        let server = serve(BusyOnce { calls_before: calls_before.clone(), inner: store.clone() });
        let result = client.push(server.address(), "a", "new").wait();
        assert!(result.is_ok(), "at step {step}: {result:?}");
        assert_eq!(store.get("a").unwrap(), "new");
        if calls_before.load(SeqCst) >= 0 {
            break;
        }
    }
}

#[test]
fn the_metrics_count_each_transfer_once_and_its_calls_apart() {
    let (server, client) = (serve(store()), bind(builder()));
    let (pages, watch) = ([client.metrics(), server.metrics()], Stopwatch::start());
    client.push(server.address(), "object", object(20 * MB, 1)).wait().unwrap();
    client.pull(server.address(), "absent").wait().unwrap_err();
    let [client, server] = pages.map(|page| page.to_string());
    for (metric, outcome, count) in
        [("transfers", "ok", 1), ("transfers", "failed", 1), ("calls", "ok", 0), ("calls", "executed", 0)]
    {
        assert!(
            client.contains(&format!("lanebreak_{metric}_total{{outcome=\"{outcome}\"}} {count}\n")),
            "{client}"
        );
    }
    assert!(!client.contains("lanebreak_call_duration_seconds_count"), "{client}");
    // A transfer pings a server that has been quiet for 100 ms, and the server counts that as a call.
    watch.unless_stalled(Duration::from_millis(50), || {
        assert!(!server.contains("lanebreak_handler_duration_seconds_count"), "{server}");
    });
    assert!(server.contains("lanebreak_method_handler_duration_seconds_count"), "{server}");
}
