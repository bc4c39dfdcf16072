//! A server is restarted, and every peer calls it at one instant. A bystander that is already in session with
//! the new server goes on calling at a fixed rate, and its calls are timed from when they were due.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use lanebreak::{Bytes, Call, Endpoint, Keys};

use super::town::{Street, Town};
use super::{ANY_PORT, PEERS, endpoint};
use crate::cores::{self, Seat};
use crate::subject::ECHO;
use crate::{CALL_BYTES, pattern};

/// Long enough for the peers to doubt their old sessions, and so to greet before they call.
const DOWN_FOR: Duration = Duration::from_millis(800);
const BYSTANDER_GAP: Duration = Duration::from_micros(50);
/// The bystander calls this long into the rush.
const RUSH: Duration = Duration::from_millis(500);

pub fn run(keys: &Keys, span: Duration, print: &mut dyn FnMut(String)) -> anyhow::Result<()> {
    let (mut town, old) = (Town::new(keys, &[1.0; PEERS], 3)?, endpoint(keys, Seat::Far(1), ANY_PORT)?);
    let address = old.address();
    town.run(|street| all_call(street, address, Instant::now()), || Ok(()))?;
    old.close();
    thread::sleep(DOWN_FOR);
    let (_server, bystander) =
        (endpoint(keys, Seat::Far(1), address)?, endpoint(keys, Seat::Far(2), ANY_PORT)?);
    bystander.connect(address).wait()?;

    let rush = Instant::now() + span / 4;
    let (ends, calls) = town
        .run(|street| all_call(street, address, rush), || keep_calling(&bystander, address, rush + RUSH))?;
    let served = ends.into_iter().fold(rush, Instant::max);
    let latencies = |keep: &dyn Fn(Instant) -> bool| {
        let mut kept = Vec::from_iter(calls.iter().filter(|call| keep(call.0)).map(|call| call.1));
        kept.sort_unstable();
        move |percent: usize| {
            kept.get(kept.len() * percent / 100).map_or(f64::NAN, |at| at.as_secs_f64() * 1e6)
        }
    };
    let (before, during) = (latencies(&|due| due < rush), latencies(&|due| (rush..served).contains(&due)));
    print(format!(
        "peers,      {PEERS:5} greet a restarted server: all served in {:.1} ms. A bystander's P50 {:.1} us before; \
         meanwhile P50 {:.1} us, P99 {:.1} us, {:.1}x",
        (served - rush).as_secs_f64() * 1e3,
        before(50),
        during(50),
        during(99),
        during(99) / before(50),
    ));
    Ok(())
}

/// Every peer makes one call `at` that time. Returns when the last was answered.
fn all_call(street: &mut Street, server: SocketAddr, at: Instant) -> anyhow::Result<Instant> {
    while Instant::now() < at {
        cores::pause();
    }
    let request = Bytes::from(pattern(CALL_BYTES));
    (0..street.size()).try_for_each(|peer| street.call(peer, server, &request, at))?;
    while street.open_calls > 0 {
        street.turn()?;
    }
    ensure!(street.take_tally().errors == 0, "a call failed");
    Ok(Instant::now())
}

/// When each call was due, and how long after that it ended.
fn keep_calling(
    caller: &Endpoint,
    server: SocketAddr,
    end: Instant,
) -> anyhow::Result<Vec<(Instant, Duration)>> {
    let (request, mut due) = (Bytes::from(pattern(CALL_BYTES)), Instant::now());
    let (mut open, mut ended) = (VecDeque::<(Instant, Call)>::new(), Vec::new());
    while due < end || !open.is_empty() {
        if due < end && due <= Instant::now() {
            open.push_back((due, caller.call(server, ECHO, request.clone())));
            due += BYSTANDER_GAP;
        }
        if let Some((due, response)) =
            open.front_mut().and_then(|(due, call)| Some((*due, call.try_result()?)))
        {
            ensure!(response? == request, "a response was wrong");
            ended.push((due, due.elapsed()));
            open.pop_front();
        }
        cores::pause();
    }
    Ok(ended)
}
