//! Short calls at Poisson times. Each is timed from when it was due, whatever became of the others.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use lanebreak::{Bytes, Call, Endpoint};
use serde::{Deserialize, Serialize};

use crate::part::{CALLERS, PHASE, has_cores};

pub const SIZES: [usize; 3] = [100, 512, 2_048];
/// From all callers together, on a 10 Gbit/s link: the rates of the lab's `incast`.
const LONE_PER_SECOND: f64 = 5_000.0;
const FLOOD_PER_SECOND: f64 = 45_000.0;

/// In nanoseconds, for each size.
#[derive(Default, Serialize, Deserialize)]
pub struct Times {
    pub lone: [Vec<u32>; 3],
    pub flood: [Vec<u32>; 3],
}

struct Pending {
    call: Call,
    due: Instant,
    size: usize,
    lone: bool,
}

pub fn run(endpoint: &Endpoint, peer: SocketAddr, gbps: f64) -> anyhow::Result<Times> {
    let payloads =
        SIZES.map(|bytes| Bytes::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(bytes)));
    let (mut times, mut pending, mut due) = (Times::default(), Vec::<Pending>::new(), Instant::now());
    // Growing these would pause this thread.
    times.flood.iter_mut().for_each(|times| times.reserve(1 << 22));
    loop {
        let phase = PHASE.load(Relaxed);
        if phase > 2 && pending.is_empty() {
            return Ok(times);
        }
        let now = Instant::now();
        while phase <= 2 && now >= due {
            let (size, lone) = (fastrand::usize(..SIZES.len()), phase == 1);
            pending.push(Pending { call: endpoint.ping(peer, payloads[size].clone()), due, size, lone });
            let per_second =
                if lone { LONE_PER_SECOND } else { FLOOD_PER_SECOND } * gbps / 10.0 / CALLERS.len() as f64;
            due += Duration::from_secs_f64(-(1.0 - fastrand::f64()).ln() / per_second);
        }
        for nth in (0..pending.len()).rev() {
            let Some(response) = pending[nth].call.try_result().transpose()? else { continue };
            let Pending { due, size, lone, .. } = pending.swap_remove(nth);
            let took = due.elapsed().as_nanos().try_into().unwrap_or(u32::MAX);
            anyhow::ensure!(response == payloads[size], "a response had wrong bytes");
            (if lone { &mut times.lone } else { &mut times.flood })[size].push(took);
        }
        if !has_cores() {
            std::thread::sleep(Duration::from_micros(50));
        }
    }
}
