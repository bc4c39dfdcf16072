use std::net::{SocketAddr, UdpSocket};
use std::pin::pin;
use std::sync::Arc;
use std::sync::{Mutex, mpsc};
use std::task::{Context, Wake, Waker};
use std::thread;
use std::time::{Duration, Instant};

use lanebreak_test_support::Stopwatch;
use tokio::runtime::Runtime;

use super::*;
use crate::calling::wait::block_for;
use crate::lanes::express::Leader;
use crate::lanes::express::port::Arrival;
use crate::lanes::express::state::Command;
use crate::{Call, Endpoint, Failure, Handler, MAX_TIMEOUT, Outcome, Refusal, Role};

const PROMISED: Duration = Duration::from_secs(2);
/// What the promise allows beyond a call's timeout.
const SLACK: Duration = Duration::from_millis(100);
const HUNG_AFTER: Duration = Duration::from_secs(30);

fn endpoint() -> Endpoint {
    let echo = Handler::inline(|request| Ok(request.into_body()));
    Endpoint::builder().without_keys().handle("echo", echo).bind("127.0.0.1:0").unwrap()
}

fn runtime() -> Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
}

fn silent_peer() -> (UdpSocket, SocketAddr) {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

/// Stops a thread that has the lock of each calling partition, as the scheduler might, until the result is dropped.
fn hold_locks(endpoint: &Endpoint) -> Vec<mpsc::Sender<()>> {
    let hold = |partition: crate::lanes::express::Partition| {
        let ((spring, sprung), (release, released)) = (mpsc::channel(), mpsc::channel());
        thread::spawn(move || partition.hold_lock(|| (spring.send(()), released.recv())));
        sprung.recv().map(|()| release).unwrap()
    };
    endpoint.lanes().callers().map(hold).collect()
}

/// Stops the background thread until the result is dropped.
fn stop_background(endpoint: &Endpoint) -> mpsc::Sender<()> {
    trap_background(endpoint).0
}

/// The same, and gives the call in whose ending that thread has stopped.
fn trap_background(endpoint: &Endpoint) -> (mpsc::Sender<()>, Call) {
    struct Trap(mpsc::Sender<bool>, Mutex<mpsc::Receiver<()>>);
    impl Wake for Trap {
        fn wake(self: Arc<Self>) {
            let is_own = thread::current().name() == Some("lb-express");
            let _ = (self.0.send(is_own), is_own.then(|| self.1.lock().unwrap().recv()));
        }
    }
    let (_socket, dead) = silent_peer();
    let try_once = || {
        let ((spring, sprung), (release, released)) = (mpsc::channel(), mpsc::channel());
        let waker = Waker::from(Arc::new(Trap(spring, released.into())));
        // Nobody waits for this call, so the background thread fires its timer.
        let mut call = endpoint.with_timeout(Duration::from_millis(10)).call(dead, "echo", "");
        (pin!(&mut call).poll(&mut Context::from_waker(&waker)).is_pending() && sprung.recv().unwrap())
            .then_some((release, call))
    };
    std::iter::repeat_with(try_once).flatten().next().unwrap()
}

/// Asserts that `wait` ends within the slack after `timeout`.
fn assert_in_time(timeout: Duration, wait: impl FnOnce()) {
    let (watch, ()) = (Stopwatch::start(), wait());
    let took = watch.elapsed();
    assert!(took < timeout + SLACK, "it took {took:?}");
}

#[test]
fn a_thread_that_stops_in_the_middle_of_a_turn_delays_no_deadline() {
    let (server, client, (_socket, dead)) = (endpoint(), endpoint(), silent_peer());
    let [awaited, left] = [(); 2].map(|()| client.call(dead, "echo", ""));
    let (held, runtime) = (hold_locks(&client), runtime());
    awaited.cancel();
    left.cancel();
    let awaited = thread::spawn(move || awaited.wait());
    let timed_step = || {
        let (began, step) = (Stopwatch::start(), client.step([(server.address(), "echo", ""); 300]));
        async move { (step.await, began.elapsed()) }
    };
    let (blocking, task) = (timed_step(), runtime.spawn(timed_step()));
    let blocking = block_for(pin!(blocking), Duration::MAX).unwrap();
    let task = runtime.block_on(task).unwrap();
    assert!(blocking.1.max(task.1) < PROMISED, "{:?} and {:?}", blocking.1, task.1);
    for result in blocking.0.into_iter().chain(task.0) {
        assert_eq!(result.unwrap_err().failure, Failure::NotExecuted(Refusal::Expired));
    }
    assert_eq!(awaited.join().unwrap().unwrap_err().failure, Failure::NotExecuted(Refusal::Cancelled));
    drop(held);
    let began = Instant::now();
    // To ask for its result would end it as overdue.
    while !format!("{left:?}").contains("ended: true") {
        assert!(began.elapsed() < HUNG_AFTER, "the cancelled call hung");
        thread::sleep(Duration::from_millis(1));
    }
    assert_eq!(left.wait().unwrap_err().outcome(), Outcome::NotExecuted);
    assert_eq!(client.call(server.address(), "echo", "after").wait().unwrap(), "after");
}

/// Has this thread stop, with the lock, in its next pass that ends a call. It says so, and goes on once it is `released`.
fn stop_in_pass(spring: mpsc::Sender<()>, released: crossbeam_channel::Receiver<()>) {
    IN_PASS.set(Some(Box::new(move || _ = (spring.send(()), released.recv()))));
}

/// Asserts that the calls of a thread and of a task end, though `client` can make no pass.
fn assert_that_calls_end(client: &Endpoint) {
    let (server, runtime, (tell, told)) = (endpoint(), runtime(), mpsc::channel());
    let call = client.call(server.address(), "echo", "");
    runtime.spawn(async move { tell.send(call.await) });
    let blocking = block_for(pin!(client.call(server.address(), "echo", "")), HUNG_AFTER);
    for result in [blocking, told.recv_timeout(HUNG_AFTER).ok()] {
        assert_eq!(
            result.expect("the call hung").unwrap_err().failure,
            Failure::NotExecuted(Refusal::Expired)
        );
    }
}

#[test]
fn a_waiter_that_stops_past_its_deadline_in_the_turn_that_cancels_its_call_is_told_not_executed() {
    let (server, client, (_socket, dead)) = (endpoint(), endpoint(), silent_peer());
    let ((spring, sprung), (release, released)) = (mpsc::channel(), crossbeam_channel::bounded(0));
    let caller = client.clone();
    let holder = thread::spawn(move || {
        loop {
            let call = caller.call(dead, "echo", "");
            stop_in_pass(spring.clone(), released.clone());
            call.cancel();
            // Otherwise the background thread had the lock, and took the cancellation.
            if IN_PASS.take().is_none() {
                return call.wait();
            }
            call.wait().unwrap_err();
        }
    });
    sprung.recv().unwrap();
    assert_that_calls_end(&client);
    drop(release);
    assert_eq!(holder.join().unwrap().unwrap_err().outcome(), Outcome::NotExecuted);
    assert_eq!(client.call(server.address(), "echo", "after").wait().unwrap(), "after");
}

#[test]
fn calls_end_though_it_is_the_endpoints_own_thread_that_stops_in_the_middle_of_a_turn() {
    let ((spring, sprung), (release, released)) = (mpsc::channel(), crossbeam_channel::bounded(0));
    let trap = move |role| {
        _ = matches!(role, Role::Express(_)).then(|| stop_in_pass(spring.clone(), released.clone()))
    };
    let client = Endpoint::builder().without_keys().on_thread_start(trap).bind("127.0.0.1:0").unwrap();
    // Dropped before the client, whose close waits for its background thread.
    let (release, (_socket, dead)) = (release, silent_peer());
    // Nobody waits for this call, so the background thread fires its timer.
    let start = || client.with_timeout(Duration::from_millis(100)).call(dead, "echo", "");
    let trapped = std::iter::repeat_with(start).find(|_| sprung.recv_timeout(PROMISED).is_ok()).unwrap();
    assert_that_calls_end(&client);
    drop(release);
    block_for(pin!(trapped), HUNG_AFTER).expect("the trapped call hung").unwrap_err();
}

#[test]
fn calls_end_though_the_own_thread_stops_in_a_waker_and_another_in_a_turn() {
    let client = endpoint();
    let ((stopped, trapped), held) = (trap_background(&client), hold_locks(&client));
    assert_that_calls_end(&client);
    drop((stopped, held));
    block_for(pin!(trapped), HUNG_AFTER).expect("the trapped call hung").unwrap_err();
}

#[test]
fn a_thread_that_stops_in_the_middle_of_a_turn_delays_no_shorter_timeout() {
    let (client, (_socket, dead), timeout) = (endpoint(), silent_peer(), Duration::from_millis(100));
    let _stopped = (stop_background(&client), hold_locks(&client));
    let mut longer = pin!(client.call(dead, "echo", ""));
    assert!(longer.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
    assert_in_time(timeout, || _ = client.with_timeout(timeout).call(dead, "echo", "").wait());
}

#[test]
fn a_thread_that_stops_in_the_middle_of_a_turn_delays_no_call_that_is_awaited_late() {
    let (client, runtime, (_socket, dead)) = (endpoint(), runtime(), silent_peer());
    let _stopped = (stop_background(&client), hold_locks(&client));
    assert_in_time(MAX_TIMEOUT, || {
        let call = client.call(dead, "echo", "");
        thread::sleep(MAX_TIMEOUT - SLACK);
        runtime.spawn(client.call(dead, "echo", ""));
        thread::sleep(SLACK / 2);
        runtime.block_on(call).unwrap_err();
    });
}

#[test]
fn a_call_that_the_watchdog_ends_knows_when_it_left() {
    let (server, client, (tell, arrived)) = (endpoint(), endpoint(), mpsc::channel());
    server.handle("hang", Handler::deferred(move |_, responder| _ = tell.send(responder)));
    let (began, mut call) = (Instant::now(), client.call(server.address(), "hang", ""));
    let (_unanswered, _held) = (arrived.recv_timeout(HUNG_AFTER).unwrap(), hold_locks(&client));
    let arrived_by = Instant::now();
    let error = block_for(pin!(&mut call), HUNG_AFTER).expect("the call hung").unwrap_err();
    assert_eq!(error.outcome(), Outcome::Unknown);
    assert!(call.left_at().is_some_and(|at| (began..arrived_by).contains(&at)), "{:?}", call.left_at());
}

#[test]
fn calls_end_while_a_close_waits_for_a_thread_that_has_stopped_in_a_turn() {
    let (client, (_socket, dead)) = (endpoint(), silent_peer());
    let mut call = pin!(client.with_timeout(Duration::from_millis(200)).call(dead, "echo", ""));
    let (_held, closer) = (hold_locks(&client), client.clone());
    thread::spawn(move || closer.close());
    block_for(call.as_mut(), HUNG_AFTER / 3).expect("the call hung").unwrap_err();
}

#[test]
fn a_call_on_a_closed_endpoint_ends_while_its_stats_are_read() {
    let (client, (_socket, dead)) = (endpoint(), silent_peer());
    client.close();
    let _held = hold_locks(&client);
    let result = client.call(dead, "echo", "").try_result().expect("the call is left to hang");
    assert_eq!(result.unwrap_err().failure, Failure::NotExecuted(Refusal::Closed));
}

#[test]
fn asking_for_stats_or_suspects_waits_for_no_thread_that_has_stopped_in_a_turn() {
    let (server, client, (tell, told)) = (endpoint(), endpoint(), mpsc::channel());
    client.call(server.address(), "echo", "").wait().unwrap();
    let (_held, asker) = (hold_locks(&client), client.clone());
    thread::spawn(move || tell.send((asker.suspects(), asker.stats().counters.calls_ok)));
    assert_eq!(told.recv_timeout(HUNG_AFTER / 3), Ok((Vec::new(), 1)));
}

#[test]
fn a_thread_that_calls_opens_few_of_the_packets_that_have_gathered_behind_a_stopped_turn() {
    const PACKETS: u64 = 1_000;
    let (client, (socket, dead)) = (endpoint(), silent_peer());
    let (stopped, caller) = (stop_background(&client), client.lanes().caller());
    // With no call open, a thread that calls would read first.
    let _open = client.call(dead, "echo", "");
    let opened = || client.stats().counters.dropped_malformed;
    caller.hold_lock(|| {
        for _ in 0..PACKETS {
            socket.send_to(&[0; 40], client.address()).unwrap();
            while caller.read().batches == 0 {}
        }
    });
    let _call = client.call(dead, "echo", "");
    assert!(opened() < PACKETS / 2, "it opened {}", opened());
    drop(stopped);
    let began = Instant::now();
    while opened() < PACKETS {
        assert!(began.elapsed() < HUNG_AFTER, "only {} were ever opened", opened());
        thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn a_reader_comes_back_for_the_packets_that_it_had_no_time_for_though_the_own_thread_has_stopped() {
    const PACKETS: u64 = 60;
    let (client, (socket, _)) = (endpoint(), silent_peer());
    let (_stopped, caller) = (stop_background(&client), client.lanes().caller());
    caller.hold_lock(|| {
        for _ in 0..PACKETS {
            socket.send_to(&[0; 40], client.address()).unwrap();
            while caller.read().batches == 0 {}
        }
        // These use up the next pass's time.
        (0..300_000).for_each(|_| caller.post(crate::lanes::express::Command::DealAmong(1)));
    });
    // As a runtime's task or an event loop does, before it waits for another packet.
    while !caller.attend() {}
    assert_eq!(client.stats().counters.dropped_malformed, PACKETS);
}

#[test]
fn a_blocking_thread_does_not_sleep_on_the_socket_while_packets_lie_unopened() {
    let (client, (socket, _)) = (endpoint(), silent_peer());
    // This partition has no timer, which would wake it too.
    let (_stopped, server) = (stop_background(&client), client.lanes().servers().next().unwrap());
    let (leader, began, mut packet) = (Leader::new(&server).unwrap(), Instant::now(), [0; 40]);
    packet[0] = lanebreak_proto::Route::FROM_CALLER;
    server.hold_lock(|| {
        socket.send_to(&packet, client.address()).unwrap();
        while server.read().batches == 0 {}
    });
    leader.sleep(HUNG_AFTER / 3);
    assert!(began.elapsed() < HUNG_AFTER / 3, "it slept through");
}

#[test]
fn a_call_ends_on_another_executor_inside_a_full_runtime_though_the_own_thread_has_stopped() {
    struct Tell(mpsc::Sender<()>);
    impl Wake for Tell {
        fn wake(self: Arc<Self>) {
            let _ = self.0.send(());
        }
    }
    let (client, (_socket, dead), (tell, told)) = (endpoint(), silent_peer(), mpsc::channel());
    let (_kept, _stopped) = (client.clone(), stop_background(&client));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let handle = runtime.handle().clone();
    let waiter = runtime.spawn(async move {
        thread::spawn(move || (0..100).for_each(|_| drop(handle.spawn(async {})))).join().unwrap();
        let mut call = pin!(client.with_timeout(Duration::from_millis(200)).call(dead, "echo", ""));
        let (waker, began) = (Arc::new(Tell(tell)).into(), Instant::now());
        while call.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
            // Only a waiter that has stopped polling the socket is woken by way of the relay.
            if began.elapsed() > Duration::from_millis(20) {
                told.recv_timeout(HUNG_AFTER / 3).expect("it was never woken");
            }
        }
    });
    runtime.block_on(waiter).unwrap();
}

#[test]
fn calls_go_on_though_the_own_thread_has_stopped_and_timers_are_overdue() {
    let (server, client, runtime, (_socket, dead)) = (endpoint(), endpoint(), runtime(), silent_peer());
    let _stopped = stop_background(&client);
    let fall_behind = || {
        let unwatched = client.with_timeout(Duration::from_millis(20)).call(dead, "echo", "").detached();
        let held = (hold_locks(&client), unwatched);
        thread::sleep(Duration::from_millis(30));
        drop(held);
    };
    fall_behind();
    client.call(server.address(), "echo", "").wait().expect("a thread takes over at once");
    fall_behind();
    // Waits until the holder has let go.
    client.lanes().caller().hold_lock(|| ());
    let call = client.call(server.address(), "echo", "");
    runtime.block_on(runtime.spawn(call)).unwrap().expect("so does a task");
}

#[test]
fn calls_that_are_overdue_together_end_though_each_has_a_waker_that_blocks() {
    struct Block(mpsc::Sender<()>, Mutex<mpsc::Receiver<()>>);
    impl Wake for Block {
        fn wake(self: Arc<Self>) {
            let _ = (self.0.send(()), self.1.lock().unwrap().recv());
        }
    }
    let (client, (_socket, dead), (spring, sprung)) = (endpoint(), silent_peer(), mpsc::channel());
    let _stopped = stop_background(&client);
    let start = |_| {
        let (release, released) = mpsc::channel();
        let waker = Waker::from(Arc::new(Block(spring.clone(), released.into())));
        let mut call = client.with_timeout(Duration::from_millis(50)).call(dead, "echo", "");
        (release, pin!(&mut call).poll(&mut Context::from_waker(&waker)).is_pending(), call)
    };
    // This thread must not be the one that ends them.
    let _held = hold_locks(&client);
    let calls = Vec::from_iter((0..20).map(start));
    for _ in calls.iter().filter(|(_, waits, _)| *waits) {
        sprung.recv_timeout(HUNG_AFTER / 3).expect("a call hung");
    }
}

#[test]
fn wakers_that_block_delay_the_end_of_no_other_call() {
    struct Block(mpsc::Sender<()>);
    impl Wake for Block {
        fn wake(self: Arc<Self>) {
            let _ = (self.0.send(()), thread::sleep(HUNG_AFTER));
        }
    }
    lanebreak_test_support::in_own_process(|| {
        let (client, runtime, (_socket, dead)) = (endpoint(), runtime(), silent_peer());
        let (client, timeout) = (client.with_timeout(Duration::from_millis(50)), Duration::from_millis(500));
        // Closing it would wait for its background thread.
        std::mem::forget(client.clone());
        // The first holds up the background thread, and the second the watchdog.
        for _ in 0..2 {
            let (spring, sprung) = mpsc::channel();
            let waker = Waker::from(Arc::new(Block(spring)));
            let mut call = pin!(client.call(dead, "echo", ""));
            if call.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
                sprung.recv().unwrap();
            }
        }
        let ((tell, told), call) = (mpsc::channel(), client.call(dead, "echo", ""));
        runtime.spawn(async move { tell.send(call.await) });
        assert!(told.recv_timeout(timeout).is_ok(), "a task's call of 50 ms had not ended after {timeout:?}");
    });
}

#[test]
fn a_call_that_expires_behind_a_stopped_pass_is_unknown_if_it_has_left_and_otherwise_never_leaves() {
    let (server, client, (tell, told)) = (endpoint(), endpoint(), mpsc::channel());
    server.handle(
        "hold",
        Handler::deferred(move |request, responder| _ = tell.send((request.into_body(), responder))),
    );
    let sent = client.call(server.address(), "hold", "sent");
    let _running = told.recv().unwrap();
    let held = hold_locks(&client);
    let queued = client.call(server.address(), "hold", "queued");
    // The protocol still has time to send the second, and a session for it.
    let outcomes = [sent, queued].map(|call| (call.slot.expire(), call.wait().unwrap_err().outcome()).1);
    assert_eq!(outcomes, [Outcome::Unknown, Outcome::NotExecuted]);
    drop(held);
    let _last = client.call(server.address(), "hold", "last");
    assert_eq!(told.recv().unwrap().0, "last");
}

#[test]
fn a_pass_opens_a_bounded_number_of_packets_and_those_that_waited_come_first() {
    let (client, (socket, from)) = (endpoint(), silent_peer());
    let (_stopped, caller) = (stop_background(&client), client.lanes().caller());
    let (unopened, arrival) =
        (&caller.shared().unopened, Arrival { from, to: client.address(), at: Time(0) });
    (1..PACKETS_PER_PASS).for_each(|_| unopened.push(arrival, &[0; 40]));
    [41, 42, 43].into_iter().for_each(|bytes| _ = socket.send_to(&vec![0; bytes], client.address()).unwrap());
    caller.read();
    assert_eq!(client.stats().counters.dropped_malformed, PACKETS_PER_PASS as u64);
    assert!(unopened.take().map(|(_, packet)| packet.len()).eq([42, 43]));
}

#[test]
fn a_reader_whose_time_is_up_leaves_the_rest_of_a_backlog_in_the_socket() {
    const PACKETS: usize = 4 * lanebreak_proto::driver::BATCHES_PER_READ;
    let (endpoint, (socket, _)) = (endpoint(), silent_peer());
    let (_stopped, server) = (stop_background(&endpoint), endpoint.lanes().servers().next().unwrap());
    // A backlog is read in rounds once handlers have proved quick.
    server.shared().jobs.slow.store(0, Relaxed);
    let mut packet = [0; 40];
    packet[0] = lanebreak_proto::Route::FROM_CALLER;
    (0..PACKETS).for_each(|_| _ = socket.send_to(&packet, endpoint.address()).unwrap());
    // These use up the first pass's time, as dear sends do.
    (0..1_000_000).for_each(|_| server.post(crate::lanes::express::Command::DealAmong(1)));
    let progress = server.read();
    assert!(progress.batches <= PACKETS / 4 && !progress.is_finished, "it read {}", progress.batches);
}

#[test]
fn a_readers_lease_does_not_grow_with_use() {
    let (runtime, client, server) = (runtime(), endpoint(), endpoint());
    runtime
        .block_on(async { server.handle("async", Handler::tokio(async |request| Ok(request.into_body()))) });
    let (began, partitions) = (Instant::now(), Vec::from_iter(server.lanes().servers()));
    let call = || _ = client.call(server.address(), "async", "").wait().unwrap();
    // For each partition, its latest read that was seen, and the longest time between two such.
    let mut seen = vec![(Time(0), Duration::ZERO); partitions.len()];
    let mut reads = 0;
    while reads < 5_000 {
        assert!(began.elapsed() < 2 * HUNG_AFTER, "the runtime has read only {reads} times");
        call();
        for (partition, (before, longest)) in partitions.iter().zip(&mut seen) {
            let (remembered, read_at) =
                (partition.shared().gaps.longest(), partition.shared().gaps.read_at());
            // The gaps before the first read that is seen are unknown, and no more than it remembers.
            let gap = if *before == Time(0) { remembered } else { read_at - *before };
            reads += usize::from(read_at > *before);
            (*longest, *before) = (gap.max(*longest), read_at);
            assert!(
                remembered <= *longest,
                "it remembers a gap of {remembered:?}, and none was over {longest:?}"
            );
        }
    }
    // A lag that is any longer would lengthen the lease.
    while partitions.iter().any(|it| it.shared().lag.mean() > Duration::from_micros(250)) {
        assert!(began.elapsed() < 2 * HUNG_AFTER, "the lag stays long");
        call();
    }
}

/// Rule R9.
#[test]
fn a_step_that_finds_no_room_is_refused_and_counted_at_once_though_the_lock_is_held() {
    let (client, server) = (endpoint(), endpoint());
    let (locks, step) = (hold_locks(&client), || client.step([(server.address(), "echo", ""); 3]));
    client.lanes().callers().for_each(|partition| partition.shared().room.set(Some((2, Time::NEVER))));
    let (admitted, ping) = (step(), client.ping(server.address(), ""));
    let lone = client.call(server.address(), "echo", "").wait();
    for refused in step().wait().into_iter().chain([lone]) {
        assert_eq!(refused.unwrap_err().failure, lanebreak_proto::SHED);
    }
    let counters = client.stats().counters;
    assert_eq!((counters.steps_shed, counters.calls_not_executed), (2, 4));
    drop(locks);
    assert!(admitted.wait().iter().all(Result::is_ok) && ping.wait().is_ok());
    assert!(step().wait().iter().all(Result::is_ok), "a pass has not lifted the limit");
}

#[test]
fn a_callers_pass_ends_however_many_commands_wait_and_asks_for_another() {
    let client = endpoint();
    let (partition, mut output) = (client.lanes().caller(), Output::default());
    let held = std::iter::repeat_with(|| partition.lock()).flatten().next().unwrap();
    (0..3 * COMMANDS_PER_PASS)
        .for_each(|_| partition.shared().state.push(crate::lanes::express::Command::DealAmong(1)));
    let mut is_left = false;
    let note = |_: &mut State, _, _| is_left = partition.shared().state.has_commands();
    assert!(partition.pass(held, (client.lanes().clock.now(), Read::Skipped), note, &mut output) && is_left);
}

#[test]
fn a_call_does_not_overtake_a_change_of_role_that_waits_behind_a_burst() {
    let keys = || crate::Keys::named([("admin", [1; 32].into()), ("weights", [2; 32].into())]).unwrap();
    let tell = Handler::inline(|request| Ok(request.role().unwrap().to_owned().into()));
    let server = Endpoint::builder().keys(keys()).handle("role", tell).bind("127.0.0.1:0").unwrap();
    let client = Endpoint::builder().keys(keys()).bind("127.0.0.1:0").unwrap();
    for _ in 0..20 {
        assert_eq!(client.call(server.address(), "role", "").wait().unwrap(), "admin");
        for caller in client.lanes().callers() {
            (0..20 * COMMANDS_PER_PASS).for_each(|_| caller.shared().state.push(Command::FromBulk(vec![])));
        }
        let _guard = client.call_as("weights", [server.address()]).unwrap();
        assert_eq!(client.call(server.address(), "role", "").wait().unwrap(), "weights");
    }
}

#[test]
fn single_threaded_runtimes_that_share_an_endpoint_come_to_read_a_partition_each() {
    lanebreak_test_support::in_own_process(|| {
        let (server, client, began) = (endpoint(), endpoint(), Instant::now());
        // Its replies come too late for a waiter that polls.
        server.handle(
            "echo",
            Handler::blocking(|_| Ok((thread::sleep(Duration::from_millis(1)), "".into()).1)),
        );
        let owners = client.lanes().callers().count().min(2);
        let has_own = [(); 2].map(|()| std::sync::atomic::AtomicBool::new(false));
        let own = |nth: usize| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            while !has_own[..owners].iter().all(|it| it.load(SeqCst)) {
                assert!(began.elapsed() < HUNG_AFTER, "the runtimes still share a partition");
                runtime.block_on(async { client.call(server.address(), "echo", "").await.unwrap() });
                has_own[nth]
                    .store(client.lanes().caller().shared().readers.task.is_with(runtime.handle()), SeqCst);
            }
        };
        thread::scope(|scope| (0..owners).for_each(|nth| _ = scope.spawn(move || own(nth))));
    });
}
