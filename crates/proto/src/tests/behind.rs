//! A server that works off the queue in its socket, at the pace of its handler (rules R5 to R7).

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use super::network::*;
use crate::*;

const CALLERS: usize = 120;
const CALLS_MS: Range<u32> = 0..8_000;
const PAUSE_MS: Range<u32> = 2_000..2_800;

struct Outcome {
    made_ms: u32,
    /// How long the request took to reach its handler, and how long it would have if all were served as they were made.
    wait_ms: Option<u32>,
    wait_in_turn_ms: u32,
    result: Result<(), Failure>,
}

/// Host 0 takes a millisecond over each call, and no time over other packets. It is paused once, and no packet is lost.
fn serve(seed: u64, calls_per_s: u32) -> Vec<Outcome> {
    let (mut network, mut chance) = (Network::new(1 + CALLERS), fastrand::Rng::with_seed(seed));
    let (arrivals, mut socket) = (Rc::new(RefCell::new(Vec::new())), VecDeque::new());
    let caught = arrivals.clone();
    network.script = Box::new(move |packet| {
        if packet.to != address(0) {
            return on_time();
        }
        caught.borrow_mut().push(packet.clone());
        Vec::new()
    });
    let (mut calls, mut next_turn_ms) = (Vec::new(), 0);
    for ms in 0..CALLS_MS.end + 2_000 {
        for _ in 0..8 {
            if CALLS_MS.contains(&ms) && chance.u32(..8_000) < calls_per_s {
                let number = calls.len().to_be_bytes().to_vec();
                network.call(chance.usize(1..=CALLERS), 0, ECHO, number.into());
                let turn_ms = Some(ms.max(next_turn_ms)).filter(|ms| !PAUSE_MS.contains(ms));
                let turn_ms = turn_ms.unwrap_or(PAUSE_MS.end);
                next_turn_ms = turn_ms + 1;
                calls.push(Outcome {
                    made_ms: ms,
                    wait_ms: None,
                    wait_in_turn_ms: turn_ms - ms,
                    result: Ok(()),
                });
            }
        }
        network.run(Duration::ZERO);
        for packet in arrivals.take() {
            // Hellos have a socket of their own.
            match packet.bytes[0] {
                Route::HELLO => socket.push_front((network.now, packet)),
                _ => socket.push_back((network.now, packet)),
            }
        }
        // One packet may bring several requests.
        while network.executed.is_empty()
            && !PAUSE_MS.contains(&ms)
            && let Some((arrived_at, packet)) = socket.pop_front()
        {
            let (now, Addresses { from, to }) = (network.now, packet.addresses());
            network.hosts[0].express.handle_stale_packet(now, now - arrived_at, from, to, &packet.bytes);
            network.run(Duration::ZERO);
        }
        if let Some((_, request)) = network.executed.pop() {
            let call = &mut calls[usize::from_be_bytes(request.body[..].try_into().unwrap())];
            call.wait_ms = Some(ms - call.made_ms);
        }
        network.run(MS);
        network.sent.clear();
    }
    calls.iter_mut().enumerate().for_each(|(number, call)| call.result = network.finish(number).map(drop));
    calls
}

/// The pause itself makes many calls wait over 500 ms. Those that it would hold for under 400 must not.
#[test]
fn no_call_is_overtaken_for_half_a_second_while_a_server_catches_up() {
    for (seed, calls_per_s) in [(1, 800), (2, 800), (3, 870), (4, 870)] {
        let calls = serve(seed, calls_per_s);
        assert!(calls.iter().all(|call| call.result.is_ok()));
        let owed = calls.iter().filter(|call| call.made_ms >= PAUSE_MS.end && call.wait_in_turn_ms < 400);
        let late = owed.filter(|call| call.wait_ms.is_none_or(|ms| ms >= 500)).count();
        assert!(late == 0, "{late} requests waited 500 ms or more");
    }
}

/// The same queue is all that shows this overload, so the window must not simply ignore it.
#[test]
fn most_calls_that_a_slow_server_has_no_time_for_end_not_executed() {
    let calls = serve(1, 1_500);
    let failures = Vec::from_iter(calls.iter().filter_map(|call| call.result.as_ref().err()));
    let refused = failures.iter().filter(|failure| matches!(failure, Failure::NotExecuted(_))).count();
    assert!(2 * refused > failures.len(), "{refused} of {} failed calls were refused", failures.len());
}
