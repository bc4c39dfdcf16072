//! Real endpoints under floods and churn. A program of its own, because these weigh the whole process.

mod flood;
mod member;
mod soak;

use std::alloc::System;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard, PoisonError};

use lanebreak::{Bytes, CallError, Endpoint, Handler, Key};
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const KEY: [u8; 32] = [7; 32];
const MB: usize = 1_000_000;

/// Keeps the other tests off the scales.
fn alone() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

fn heap_bytes() -> usize {
    let stats = ALLOCATOR.stats();
    stats.bytes_allocated.saturating_sub(stats.bytes_deallocated)
}

fn endpoint() -> Endpoint {
    let echo = Handler::inline(|request| Ok(request.into_body()));
    Endpoint::builder().keys(Key::from(KEY)).handle("echo", echo).bind("127.0.0.1:0").unwrap()
}

fn payload(length: usize) -> Bytes {
    (0..length).map(|i| (i.wrapping_mul(0x9e37_79b9) >> 13) as u8).collect()
}

/// Echoes 35 short messages and `long` together, and gives the errors.
fn step(client: &Endpoint, server: SocketAddr, long: &Bytes) -> Vec<CallError> {
    let requests: Vec<_> = (1..36).map(|i| long.slice(i..i * 58)).chain([long.clone()]).collect();
    let responses = client.step(requests.iter().map(|request| (server, "echo", request.clone()))).wait();
    let checked = responses
        .into_iter()
        .zip(requests)
        .map(|(response, request)| response.map(|response| assert!(response == request, "wrong bytes")));
    checked.filter_map(Result::err).collect()
}
