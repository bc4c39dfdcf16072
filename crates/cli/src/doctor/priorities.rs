//! Whether DSCP survives the path, and whether it changes anything.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use lanebreak::diagnosis::Inspection;
use lanebreak::{Bytes, Method};

use super::Finding::{self, Good, Poor, Unclear};
use super::Patient;
use super::path::LONG_BYTES;

const TRUST: &str = "Have each switch and hypervisor trust DSCP, or choose codes that they do with --dscp.";
const LOAD_FOR: Duration = Duration::from_millis(500);
/// The load is of messages that need no grants, since the peer would pace long ones so that no queue formed.
const LOAD_MESSAGES: usize = 64;
const LOAD_MESSAGE_BYTES: usize = 8_000;
/// The longest queue that the load may build, so a slow link gets fewer messages. Behind 40 ms they would be sent again at
/// the top priority (rule M3), ahead of the call that is timed.
const LOAD_QUEUE: Duration = Duration::from_millis(32);
/// The least difference in latency that shows an effect. Smaller ones come and go with the hosts' scheduling.
const TELLING: Duration = Duration::from_micros(200);

pub fn marks_out(patient: &Patient<'_>, table: [u8; 8]) -> anyhow::Result<Finding> {
    let (sent, mut changes) = (BTreeSet::from(table), Vec::new());
    for &code in &sent {
        match patient.inspect(|builder| builder.dscp([code; 8]), LONG_BYTES)? {
            Ok(seen) => match seen.theirs.express.dscps | seen.theirs.bulk.dscps {
                arrived if arrived == 1 << code => {}
                arrived => changes.push(format!("{code} arrives as {}", list(arrived))),
            },
            Err(_) => changes.push(format!("{code} is lost")),
        }
    }
    Ok(if changes.is_empty() {
        Good(format!("{} all reach the peer unchanged.", list(set_of(table))))
    } else {
        Poor(format!("The path changes them: {}. {TRUST}", changes.join("; ")))
    })
}

/// The peer chooses its own marks, so only those that it happened to use can be judged.
pub fn marks_back(seen: &Inspection) -> Finding {
    let (arrived, table) = (seen.ours.express.dscps | seen.ours.bulk.dscps, seen.theirs.dscp);
    let top = table[7];
    if seen.ours.express.dscps & 1 << top != 0 && arrived & !set_of(table) == 0 {
        Good(format!("The peer's packets arrive with {}, which are its own marks.", list(arrived)))
    } else {
        Poor(format!(
            "The peer marks short calls {top}, but its packets arrive with {}. {TRUST}",
            list(arrived)
        ))
    }
}

/// Times short calls beside bulk of our own: first marked to go before it, then marked to go after it.
pub fn effect(patient: &Patient<'_>, table: [u8; 8]) -> anyhow::Result<Finding> {
    let mut demoted = table;
    demoted[7] = table[0];
    let (first, last) = (median_under_load(patient, table)?, median_under_load(patient, demoted)?);
    let times = format!(
        "Beside bulk, a short call takes {first:.0?} marked {} and {last:.0?} marked {}.",
        table[7], table[0]
    );
    Ok(if last > 4 * first && last > first + TELLING {
        Good(format!("{times} A queue on the way obeys the marks."))
    } else {
        Unclear(format!(
            "{times} Either no queue formed or the marks are ignored. Try again while several hosts fill the peer's \
             link; if this stays, map DSCP to strict-priority queues (docs/deploying.md)."
        ))
    })
}

fn median_under_load(patient: &Patient<'_>, mut table: [u8; 8]) -> anyhow::Result<Duration> {
    // The load would be sent at priority 6, and is marked as bulk.
    table[6] = table[0];
    let (endpoint, peer) = (patient.endpoint(|builder| builder.dscp(table))?, patient.peer);
    endpoint.connect(peer).wait()?;
    let message = Bytes::from(vec![0; LOAD_MESSAGE_BYTES]);
    let send = || (Instant::now(), endpoint.send(peer, Method::PING, message.clone()));
    let mut load = vec![send(), send()];
    let (began, mut times) = (Instant::now(), Vec::new());
    while times.is_empty() || began.elapsed() < LOAD_FOR {
        let (asked, mut ping) = (Instant::now(), endpoint.ping(peer, ""));
        // One that fails has waited for longer than any that did not.
        while ping.try_result().is_none() && asked.elapsed() < LOAD_FOR {
            let mut wanted = load.len();
            for (sent_at, _) in load.extract_if(.., |(_, call)| call.try_result().is_some()) {
                let took = sent_at.elapsed();
                wanted = wanted + usize::from(took < LOAD_QUEUE / 2) - usize::from(took > LOAD_QUEUE);
            }
            load.resize_with(wanted.clamp(2, LOAD_MESSAGES), send);
            std::thread::yield_now();
        }
        times.push(asked.elapsed());
    }
    times.sort_unstable();
    // By time and not by count, or the many quick calls before the queue had formed would outvote the slow ones.
    let (half, mut sum) = (times.iter().sum::<Duration>() / 2, Duration::ZERO);
    times.retain(|&time| {
        sum += time;
        sum >= half
    });
    Ok(times[0])
}

fn set_of(table: [u8; 8]) -> u64 {
    table.iter().fold(0, |set, code| set | 1 << code)
}

fn list(set: u64) -> String {
    (0..u64::BITS)
        .filter(|code| set & 1 << code != 0)
        .map(|code| code.to_string())
        .collect::<Vec<_>>()
        .join(", ")
}
