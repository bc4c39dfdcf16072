//! The bulk thread: it opens and seals every byte of the long messages, and keeps grants flowing meanwhile.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lanebreak_proto::{Bulk, Config, Load, Time, Transmit};
use lanebreak_udp::{Ecn, Inbox, Socket};

use super::staleness::Staleness;
use super::station::{MAX_TIMER_DELAY, Station, timer_delay};
use super::warmth::warm;
use super::{Report, Shard, Shared};
use crate::memory::Pool;
use crate::{Lane, Stats};

/// A turn reads and sends at most this many batches, so that neither direction waits long for the other.
const BATCHES_PER_TURN: usize = 4;
/// A send of at least this many packets is part of a stream, whose grants come in bursts up to `STREAM_GAP` apart.
/// The lane polls through such a gap. If it slept it would answer late, and waking it would cost the thread that
/// sends the grant more than the grant itself.
const STREAM_PACKETS: usize = 8;
const STREAM_GAP: Duration = Duration::from_micros(400);
const TRIM_EVERY: Duration = Duration::from_secs(5);

pub(super) struct Thread {
    shared: Arc<Shared>,
    report: Report,
    index: usize,
    bulk: Bulk,
    station: Station,
    /// In the station's buffer, waiting for room in the socket.
    blocked: Option<Transmit>,
    express_wire_bytes: u64,
}

impl Thread {
    pub fn new(shared: Arc<Shared>, report: Report, index: usize, socket: Socket, pool: Pool) -> Self {
        let settings = &shared.settings;
        let config = Config {
            socket_bytes: socket.receive_buffer_bytes(),
            memory_bytes: settings.config.memory_bytes / settings.bulk_threads,
            ..settings.config.clone()
        };
        let (bulk, station) =
            (Bulk::new(config, Box::new(pool)), Station::new(socket, settings.dscp, settings.bulk_polling));
        Self { shared, report, index, bulk, station, blocked: None, express_wire_bytes: 0 }
    }

    pub fn run(mut self) {
        let shared = self.shared.clone();
        let (clock, shard) = (shared.clock, &shared.shards[self.index]);
        let mut inbox = Inbox::new(BATCHES_PER_TURN);
        let _warmth = warm(shared.settings.bulk_polling, &mut inbox);
        let mut staleness = Staleness::new(clock.now());
        let mut trim_at = (self.index == 0).then(|| clock.now() + TRIM_EVERY);
        while !shard.mailbox.is_closed() {
            let began = clock.now();
            if trim_at.is_some_and(|at| began >= at) {
                let shelves = shared.shelves.clone();
                shared.workers.run(move || shelves.trim());
                trim_at = Some(began + TRIM_EVERY);
            }
            self.yield_to_express(began);
            let batches = self.station.socket.receive(&mut inbox).unwrap_or(0);
            let (now, mut worked) = (clock.now(), batches > 0);
            let wait_of = staleness.waits(now);
            // Mail first: the order to send a message was posted before any grant for it could be made.
            while let Some(handoff) = shard.mailbox.take() {
                self.bulk.handle_handoff(now, handoff);
                worked = true;
            }
            for batch in inbox.iter_mut() {
                shared.settings.watch.see(Lane::Bulk, &self.station.socket, &batch);
                let waited = wait_of(batch.arrived);
                for packet in batch.bytes.chunks(batch.segment_bytes) {
                    self.bulk.handle_stale_packet(now, waited, packet, batch.ecn == Ecn::Ce);
                }
            }
            staleness.on_read(began, &inbox);
            if self.bulk.poll_timeout().is_some_and(|at| began >= at + timer_delay(&inbox)) {
                self.bulk.handle_timeout(began);
                self.station.changed(now);
            }
            self.report(shard);
            worked |= self.send();

            self.station.publish(now, &shard.stats, || stats(&self.bulk));
            if worked {
                self.station.worked(now);
                self.station.wakefulness.expect_work_at(now);
            } else {
                // While the socket is full the pacer's timer is always due, and only the socket can end that.
                let blocked = self.blocked.is_some();
                self.station.rest(now, &shard.mailbox, blocked, || {
                    if blocked {
                        Some(now + MAX_TIMER_DELAY)
                    } else {
                        self.bulk.poll_timeout().into_iter().chain(trim_at).min()
                    }
                });
            }
        }
    }

    /// Charges the pacer with this thread's share of what the express lane has sent since the last turn.
    fn yield_to_express(&mut self, now: Time) {
        let before =
            std::mem::replace(&mut self.express_wire_bytes, self.shared.express_wire_bytes.load(Relaxed));
        self.bulk.handle_express_traffic(
            now,
            (self.express_wire_bytes - before) as usize / self.shared.shards.len(),
        );
    }

    fn report(&mut self, shard: &Shard) {
        while let Some(handoff) = self.bulk.poll_handoff() {
            (self.report)(handoff);
        }
        while let Some(stall) = self.bulk.poll_stall() {
            (self.shared.settings.on_stall)(stall);
        }
        if self.shared.shards.len() > 1 {
            self.trade_loads(shard);
        }
    }

    /// The bulk threads of one endpoint divide one budget and one link by how much each has to do.
    fn trade_loads(&mut self, shard: &Shard) {
        // A store takes the cache line from the siblings, even if it changes nothing.
        let words = shard.load.iter().zip(self.bulk.load().to_words());
        words
            .filter(|(word, own)| word.load(Relaxed) != *own)
            .for_each(|(word, own)| word.store(own, Relaxed));
        let others = self.shared.shards.iter().filter(|other| !std::ptr::eq(*other, shard));
        let siblings =
            others.map(|other| Load::from_words(other.load.each_ref().map(|word| word.load(Relaxed))));
        self.bulk.handle_siblings(siblings.sum());
    }

    /// Returns whether anything left.
    fn send(&mut self) -> bool {
        for sent in 0..BATCHES_PER_TURN {
            let now = self.shared.clock.now();
            let next = self.blocked.take().or_else(|| self.bulk.poll_transmit(now, &mut self.station.buffer));
            let Some(transmit) = next else { return sent > 0 };
            if !self.station.send(&transmit) {
                self.blocked = Some(transmit);
                return sent > 0;
            }
            if transmit.ecn_capable && transmit.packets() >= STREAM_PACKETS {
                self.station.wakefulness.expect_work_at(now + STREAM_GAP);
            }
        }
        true
    }
}

fn stats(bulk: &Bulk) -> Stats {
    Stats {
        counters: bulk.counters().clone(),
        held_bytes: bulk.held_bytes(),
        budget_bytes: bulk.budget_bytes(),
        ..Stats::default()
    }
}
