use std::net::{IpAddr, Ipv4Addr};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Barrier, mpsc};

use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};

use super::*;

const PATIENCE: Duration = Duration::from_secs(30);
const PEER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1);

fn pool(cores: usize) -> HandlerPool {
    let on_start: Hook<Role> = Arc::new(|_| ());
    HandlerPool::new(cores, Workers::start(on_start.clone()).unwrap(), on_start).unwrap()
}

/// Runs `count` requests of one handler. The result waits until all have ended.
fn run_all<F: Fn() + Send + Sync + 'static>(
    pool: &HandlerPool,
    count: usize,
    handler: F,
) -> impl FnOnce() + use<F> {
    let (handler, (done, all_done)) = (Arc::new(handler), mpsc::channel());
    for (handler, done) in vec![(handler, done); count] {
        pool.run(1, PEER, move || {
            handler();
            done.send(()).is_ok()
        });
    }
    move || (0..count).for_each(|_| all_done.recv_timeout(PATIENCE).unwrap())
}

fn spin_until(is_done: impl Fn() -> bool) {
    while !is_done() {
        std::hint::spin_loop();
    }
}

#[test]
fn handlers_that_only_compute_take_turns() {
    let (running, crowded) = (AtomicUsize::new(0), Arc::new(AtomicUsize::new(0)));
    let counted = crowded.clone();
    run_all(&pool(1), 40, move || {
        counted.fetch_add(usize::from(running.fetch_add(1, SeqCst) >= 3), SeqCst);
        let began = Instant::now();
        spin_until(|| began.elapsed() > 2 * SHARING_DELAY);
        running.fetch_sub(1, SeqCst);
    })();
    // A thread may be found asleep in a page fault, or be kept from its core for long.
    assert!(crowded.load(SeqCst) < 10, "{crowded:?} of 40 began beside three others");
}

/// One core finishes ten of these in a [`SHARING_DELAY`], and each earns a further thread.
#[test]
fn quick_handlers_that_only_compute_get_no_more_threads_than_they_earn() {
    let (running, crowded) = (AtomicUsize::new(0), Arc::new(AtomicUsize::new(0)));
    let (counted, mut one_core) = (crowded.clone(), CpuSet::new());
    one_core.set(sched_getcpu());
    sched_setaffinity(None, &one_core).unwrap();
    run_all(&pool(1), 400, move || {
        counted.fetch_add(usize::from(running.fetch_add(1, SeqCst) >= 3 + 10), SeqCst);
        let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        let until = used() + SHARING_DELAY / 10;
        spin_until(|| used() > until);
        running.fetch_sub(1, SeqCst);
    })();
    assert!(crowded.load(SeqCst) < 100, "{crowded:?} of 400 began beside thirteen others");
}

#[test]
fn handlers_that_wait_for_each_other_all_get_threads() {
    let barrier = Barrier::new(300);
    run_all(&pool(1), 300, move || _ = barrier.wait())();
}

#[test]
fn handlers_that_spin_until_others_have_begun_all_get_threads() {
    let begun = AtomicUsize::new(0);
    run_all(&pool(1), 3, move || {
        begun.fetch_add(1, SeqCst);
        spin_until(|| begun.load(SeqCst) == 3);
    })();
}

#[test]
fn a_quick_request_gets_past_endless_ones_of_its_own_handler() {
    let (pool, is_over) = (pool(1), Arc::new(AtomicBool::new(false)));
    let seen = is_over.clone();
    let endless = run_all(&pool, 2, move || spin_until(|| seen.load(SeqCst)));
    run_all(&pool, 1, move || is_over.store(true, SeqCst))();
    endless();
}

#[test]
fn another_handler_does_not_wait_for_a_backlog() {
    let (pool, is_over) = (pool(1), Arc::new(AtomicBool::new(false)));
    let seen = is_over.clone();
    // In one queue, the last of so many would wait for hours.
    let endless = run_all(&pool, 500, move || spin_until(|| seen.load(SeqCst)));
    pool.run(2, PEER, move || !is_over.swap(true, SeqCst));
    endless();
}

#[test]
fn another_peer_does_not_wait_for_a_backlog() {
    let (pool, is_over) = (pool(1), Arc::new(AtomicBool::new(false)));
    let seen = is_over.clone();
    let endless = run_all(&pool, 500, move || spin_until(|| seen.load(SeqCst)));
    pool.run(1, SocketAddr::new(PEER.ip(), 2), move || !is_over.swap(true, SeqCst));
    endless();
}

#[test]
fn a_refused_request_does_not_end_its_peers_turn() {
    let (pool, other, (ran, order)) = (pool(1), SocketAddr::new(PEER.ip(), 2), mpsc::channel());
    let task = |peer, has_run| {
        let ran = ran.clone();
        Task { peer, run: Box::new(move || has_run && ran.send(peer).is_ok()) }
    };
    let queue = Queue { admitted: 1, ..Queue::default() };
    (0..200).for_each(|nth| queue.waiting.push(PEER, task(PEER, nth >= 190)));
    (0..10).for_each(|_| queue.waiting.push(other, task(other, true)));
    pool.0.queues().insert(1, queue);
    pool.0.work(1, task(other, false));
    assert_eq!(Vec::from_iter(order.try_iter()), [&[other][..], &[PEER, other].repeat(9), &[PEER]].concat());
}

#[test]
fn other_jobs_run_while_handlers_have_every_thread() {
    let (pool, barrier) = (pool(1), Arc::new(Barrier::new(513)));
    let shared = barrier.clone();
    let handlers = run_all(&pool, 512, move || (0..2).for_each(|_| _ = shared.wait()));
    barrier.wait();
    pool.0.others.run(move || _ = barrier.wait());
    handlers();
}

#[test]
fn a_handler_that_panics_gives_up_its_turn_and_an_idle_one_is_forgotten() {
    let pool = pool(1);
    pool.run(1, PEER, || panic!("on purpose"));
    run_all(&pool, 3, || ())();
    let began = Instant::now();
    while !pool.0.queues().is_empty() {
        assert!(began.elapsed() < PATIENCE);
        thread::sleep(MAX_PAUSE);
    }
}
