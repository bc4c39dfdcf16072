//! Half an hour of load on one endpoint, from peers that each live a few seconds and leave in the middle of calls.

use std::collections::VecDeque;
use std::thread::sleep;
use std::time::{Duration, Instant};

use super::*;

const MINUTES: u32 = 30;
/// By then sessions are forgotten as fast as they are opened, and the pools are full.
const SETTLED_AFTER_MINUTES: usize = 5;
const PEERS: usize = 16;
/// One peer is replaced after this many steps.
const STEPS_PER_CHANGE: usize = 20;

#[derive(Clone, Copy)]
struct Weight {
    heap_bytes: usize,
    resident_bytes: usize,
}

#[test]
#[ignore = "takes 30 minutes"]
fn memory_stays_flat_while_peers_come_and_go() {
    let _alone = alone();
    let (hub, long) = (endpoint(), payload(3 * MB));
    let mut peers: VecDeque<_> = (0..PEERS).map(|_| endpoint()).collect();
    let (began, mut steps, mut errors, mut weights) = (Instant::now(), 0, 0, Vec::new());
    println!("minute,calls,errors,peers_gone,hub_sessions,heap_kb,resident_kb");
    for minute in 1..=MINUTES {
        let mut least = Weight { heap_bytes: usize::MAX, resident_bytes: usize::MAX };
        while began.elapsed() < Duration::from_secs(60) * minute {
            for _ in 0..STEPS_PER_CHANGE {
                let (peer, long) =
                    (&peers[steps % PEERS], long.slice(..[20_000, 300_000, long.len()][steps % 3]));
                let (from, to) = if (steps / PEERS).is_multiple_of(2) { (peer, &hub) } else { (&hub, peer) };
                let failed = step(from, to.address(), &long);
                failed.iter().take(1).for_each(|error| eprintln!("{} calls failed: {error}", failed.len()));
                errors += failed.len();
                steps += 1;
                sleep(Duration::from_millis(2));
            }
            leave_midway(&hub, peers.pop_front().unwrap(), &long);
            peers.push_back(endpoint());
            // What is under way comes and goes. A leak raises the least.
            least.heap_bytes = least.heap_bytes.min(heap_bytes());
            least.resident_bytes = least.resident_bytes.min(resident_bytes());
        }
        let (calls, gone, sessions) = (steps * 36, steps / STEPS_PER_CHANGE, hub.stats().sessions);
        let (heap_kb, resident_kb) = (least.heap_bytes / 1_000, least.resident_bytes / 1_000);
        println!("{minute},{calls},{errors},{gone},{sessions},{heap_kb},{resident_kb}");
        weights.push(least);
    }
    let (early, late) =
        weights[SETTLED_AFTER_MINUTES..].split_at((weights.len() - SETTLED_AFTER_MINUTES) / 2);
    for bytes in [|weight: &Weight| weight.heap_bytes, |weight: &Weight| weight.resident_bytes] {
        let [early, late] = [early, late].map(|half| half.iter().map(bytes).sum::<usize>() / half.len());
        assert!(late < early + early / 10, "grew from {early} to {late} bytes");
    }
}

/// Closes `peer` with long calls under way in both directions. Nobody waits for them.
fn leave_midway(hub: &Endpoint, peer: Endpoint, long: &Bytes) {
    drop([hub.send(peer.address(), "echo", long.clone()), peer.send(hub.address(), "echo", long.clone())]);
    sleep(Duration::from_micros(500));
}

fn resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() * 1_024
}
