//! A late thread is not a loss, and a loss is still repaired at once (rules R4, R6 and P3).

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use super::network::*;
use crate::*;

const SERVERS: usize = 3;
const WIDTH: usize = 36;

/// Host 0 has made steps for long enough to know that its network loses nothing.
fn settled() -> Network {
    let mut network = Network::new(1 + SERVERS);
    for _ in 0..40 {
        time_step(&mut network, WIDTH, 100);
        network.run(50 * MS);
    }
    network
}

fn start_step(network: &mut Network, width: usize, bytes: usize) -> Vec<usize> {
    let calls = (0..width).map(|nth| network.new_call(1 + nth % SERVERS, ECHO, payload(bytes)));
    network.start_step(0, calls.collect())
}

fn time_step(network: &mut Network, width: usize, bytes: usize) -> Duration {
    let began = network.now;
    for call in start_step(network, width, bytes) {
        assert!(network.finish(call) == Ok(payload(bytes)));
    }
    network.now - began
}

/// Makes a step while host 1 leaves its packets in its socket for this long. Returns the retries that the step drew.
fn step_with_a_late_server(network: &mut Network, bytes: usize, lateness: Duration) -> u64 {
    let (socket, before) =
        (Rc::new(RefCell::new(Vec::new())), network.hosts[0].express.counters().retries_sent);
    let caught = socket.clone();
    network.script = Box::new(move |packet| match packet.to == address(1) {
        true => {
            caught.borrow_mut().push(packet.clone());
            Vec::new()
        }
        false => on_time(),
    });
    let (calls, wakes_at, mut unread) =
        (start_step(network, WIDTH, bytes), network.now + lateness, Vec::new());
    while network.now < wakes_at {
        network.run(100 * US);
        unread.extend(socket.take().into_iter().map(|packet| (network.now, packet)));
    }
    network.script = Box::new(|_| on_time());
    for (arrived_at, packet) in unread {
        let (now, Addresses { from, to }) = (network.now, packet.addresses());
        network.hosts[1].express.handle_stale_packet(now, now - arrived_at, from, to, &packet.bytes);
    }
    assert!(calls.into_iter().all(|call| network.finish(call) == Ok(payload(bytes))));
    network.run(10 * MS);
    network.hosts[0].express.counters().retries_sent - before
}

#[test]
fn a_server_that_keeps_being_late_changes_no_path_shrinks_no_window_and_soon_draws_no_retry() {
    for (bytes, lateness_ms) in
        [100, 2_000].into_iter().flat_map(|bytes| [3, 10, 50, 90].map(|ms| (bytes, ms)))
    {
        let mut network = settled();
        let usual = time_step(&mut network, 900, 10);
        let mut retries = Vec::new();
        for _ in 0..12 {
            retries.push(step_with_a_late_server(&mut network, bytes, lateness_ms * MS));
            (0..3).for_each(|_| _ = time_step(&mut network, WIDTH, bytes));
        }
        let case = format!("{bytes} bytes, {lateness_ms} ms late, retries {retries:?}");
        assert!(retries[0] > 0 && retries[6..] == [0; 6], "{case}");
        assert_eq!(network.hosts[0].express.counters().paths_changed, 0, "{case}");
        assert!(time_step(&mut network, 900, 10) < usual + 20 * US, "{case}");
    }
}

#[test]
fn one_lost_packet_costs_a_step_under_five_milliseconds_even_just_after_a_server_was_late() {
    for (bytes, was_late) in [(100, false), (100, true), (2_000, false), (2_000, true)] {
        for lost in 0.. {
            let mut network = settled();
            if was_late {
                step_with_a_late_server(&mut network, bytes, 50 * MS);
                (0..2).for_each(|_| _ = time_step(&mut network, WIDTH, bytes));
            }
            network.sent.clear();
            let usual = time_step(&mut network, WIDTH, bytes);
            if lost >= network.sent.len() {
                break;
            }
            let mut numbers = 0..;
            network.script =
                Box::new(move |_| if numbers.next() == Some(lost) { Vec::new() } else { on_time() });
            let took = time_step(&mut network, WIDTH, bytes);
            assert!(took < usual + 5 * MS, "{took:?} for packet {lost} of {bytes} bytes; late: {was_late}");
        }
    }
}

#[test]
fn a_caller_with_a_backlog_retries_no_call_whose_answer_lies_in_its_socket() {
    struct Ignore;
    impl<T> Sink<T> for Ignore {
        fn event(&mut self, _: Event<T>) -> Option<(RequestId, Answer)> {
            None
        }

        fn order(&mut self, _: ToBulk) {}
    }
    let mut network = settled();
    let (began, before) = (network.now, network.hosts[0].express.counters().clone());
    network.sent.clear();
    network.script = Box::new(|packet| if packet.to == address(0) { Vec::new() } else { on_time() });
    start_step(&mut network, WIDTH, 1_000);
    network.run(MS);
    let (caller, mut now) = (&mut network.hosts[0].express, began + 50 * MS);
    for answer in network.sent.iter().filter(|packet| packet.to == address(0)) {
        caller.handle_stale_packet(now, now - began, answer.from, answer.to, &answer.bytes);
        caller.finish_pass(now, Read::Filled(now), &mut Ignore, &mut Sends::default());
        now = now + MS;
    }
    let after = caller.counters();
    assert_eq!((after.calls_ok, after.retries_sent), (before.calls_ok + WIDTH as u64, before.retries_sent));
}

#[test]
fn a_server_that_keeps_being_late_does_not_slow_the_repair_of_anothers_loss() {
    let mut network = settled();
    (0..10).for_each(|_| _ = step_with_a_late_server(&mut network, 100, 90 * MS));
    (0..40).for_each(|_| network.echo(0, 2, 100));
    let mut is_first = true;
    network.script = Box::new(move |_| if std::mem::take(&mut is_first) { vec![] } else { on_time() });
    let began = network.now;
    network.echo(0, 2, 100);
    assert!(network.now < began + 5 * MS, "{:?}", network.now - began);
}
