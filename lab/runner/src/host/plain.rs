//! How a plain host makes its calls: as the README's program does, in a Tokio task for each step or lone call.
//!
//! Tokio's timer is a millisecond coarse, so a thread keeps the schedule. It stamps a row as issued just before it
//! spawns the task. A call ends when its task learns of the result.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::mpsc;
use std::{io, thread};

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::runtime::{Handle, Runtime};

use super::schedule::Schedule;
use crate::transport::{Reply, Transport};

/// What `#[tokio::main]` makes: a worker for each core that this thread may use. It runs until the process ends.
pub fn start_runtime() -> io::Result<&'static Handle> {
    // The lab's own tight timers are inherited, and no application's threads have them.
    const USUAL_SLACK_NS: u64 = 50_000;
    rustix::thread::set_current_timer_slack(USUAL_SLACK_NS.try_into().ok())?;
    Ok(Box::leak(Box::new(Runtime::new()?)).handle())
}

/// Returns when every row has been issued and every call has ended.
pub fn run<T: Transport>(schedule: &'static Schedule, transport: &'static T, runtime: &Handle) {
    lanebreak_udp::tighten_timers();
    let (running, all_ended) = mpsc::channel::<Infallible>();
    let mut left = schedule.places();
    while !left.is_empty() {
        thread::sleep(schedule.time_to_first(&left));
        let (running, places) = (running.clone(), schedule.issue(&mut left));
        let issued = crate::clock::monotonic_ns();
 runtime.spawn(make_calls(schedule, transport, places, issued).map(|()| drop(running)));
    }
    drop(running);
    let _ = all_ended.recv();
    if let (false, Ok(path)) = (LOG.is_empty(), std::env::var("STEPLOG")) {
        std::fs::write(path, format!("{:?}", Vec::from_iter(std::iter::from_fn(|| LOG.pop())))).unwrap();
    }
}

static LOG: crossbeam_queue::SegQueue<[u64; 6]> = crossbeam_queue::SegQueue::new();

/// A step is awaited whole, as in the README, and its calls then end together. But where some may end long before
/// others, because one is long or its server may be away, each is awaited and timed by itself.
async fn make_calls<T: Transport>(schedule: &Schedule, transport: &T, places: Range<usize>, issued: u64) {
 let tid = || rustix::thread::gettid().as_raw_nonzero().get() as u64;
 let (began, first_tid) = (crate::clock::monotonic_ns(), tid());
    let first = places.start;
    if schedule.row(first).step.is_none() {
        let reply = transport.call(schedule.request(first)).await;
        LOG.push([0, issued, began, crate::clock::monotonic_ns(), first_tid, tid()]);
        return end(schedule, first, [reply]);
    }
    let requests = Vec::from_iter(places.clone().map(|place| schedule.request(place)));
    if requests.iter().all(|request| request.short) && !schedule.plan.timing.has_outages {
        let replies = transport.whole_step(requests).await;
        LOG.push([1, issued, began, crate::clock::monotonic_ns(), first_tid, tid()]);
        return end(schedule, first, replies);
    }
    let calls = places.zip(transport.step(requests));
    let mut calls = FuturesUnordered::from_iter(calls.map(|(place, call)| call.map(move |it| (place, it))));
    while let Some((place, reply)) = calls.next().await {
        end(schedule, place, [reply]);
    }
}

/// Times the calls from place `first` on, and only then compares their responses.
fn end(schedule: &Schedule, first: usize, replies: impl IntoIterator<Item = Reply>) {
    let now_ns = schedule.clock.now_ns();
    for (place, reply) in (first..).zip(replies) {
        schedule.end(place, now_ns, &reply);
        reply.into_iter().for_each(|response| schedule.compare(place, response));
    }
}
