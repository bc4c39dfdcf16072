//! Swift (Kumar et al., SIGCOMM 2020, algorithm 1), run at the receiver with one window for all senders.
//!
//! The delay is the fabric's. The window is counted in packets, and paces the grants once it is under one.

use std::time::Duration;

use super::{Controller, Estimate, RoundTrip, knob, us};
use crate::MAX_BATCH_BYTES;
use crate::config::Config;
use crate::units::{Rate, Time};

const BETA: f64 = 0.8;
const MAX_DECREASE: f64 = 0.5;
const FLOW_SCALING_WINDOWS: [f64; 2] = [0.1, 100.0];

pub(super) struct Swift {
    packet_bytes: usize,
    window: f64,
    decreased_at: Time,
    round_trip: Duration,
    base: Duration,
    delay: Duration,
    next_at: Time,
    is_idle: bool,
}

impl Swift {
    pub fn new(config: &Config) -> Self {
        let (decreased_at, base, delay, next_at, is_idle) = Default::default();
        Self {
            packet_bytes: config.mtu,
            window: 44.0,
            decreased_at,
            round_trip: us(200.0),
            base,
            delay,
            next_at,
            is_idle,
        }
    }

    fn target(&self) -> Duration {
        let (base, [least, most]) =
            (knob!(TARGET, 200), FLOW_SCALING_WINDOWS.map(|window| window.powf(-0.5)));
        let range = 5.0 * base;
        us(base + (range * (self.window.powf(-0.5) - most) / (least - most)).clamp(0.0, range))
    }

    fn decrease(&mut self, now: Time, factor: f64) {
        if now - self.decreased_at >= self.round_trip {
            self.window = (self.window * factor.max(1.0 - MAX_DECREASE)).max(FLOW_SCALING_WINDOWS[0]);
            self.decreased_at = now;
        }
    }
}

impl Controller for Swift {
    fn estimate(&self) -> Estimate {
        let rate = Some(Rate::of(self.cap_bytes(), self.round_trip));
        Estimate {
            rate,
            path: self.base,
            horizon: self.round_trip - self.round_trip.min(self.base + self.delay),
            loss: 0.0,
        }
    }

    fn is_queue(&self, delay: Duration) -> bool {
        delay > 2 * self.target()
    }

    fn is_apart(&self, delay: Duration) -> bool {
        4 * delay < self.delay
    }

    fn quantum_bytes(&self) -> usize {
        MAX_BATCH_BYTES
    }

    fn cap_bytes(&self) -> usize {
        (self.window * self.packet_bytes as f64) as usize
    }

    fn due(&self) -> Time {
        self.next_at
    }

    fn book(&mut self, now: Time, _bytes: usize, _most: Duration) -> Duration {
        self.is_idle = false;
        if self.window < 1.0 {
            self.next_at = now + self.round_trip.div_f64(self.window);
        }
        Duration::ZERO
    }

    fn on_idle(&mut self) {
        self.is_idle = true;
    }

    fn on_loss(&mut self, now: Time, _issued: Time, _packets: usize, _bytes: usize) {
        self.decrease(now, 1.0 - MAX_DECREASE);
    }

    fn on_round_trip(&mut self, now: Time, trip: RoundTrip) {
        (self.base, self.delay) = (trip.base, trip.queued);
        self.round_trip = (7 * self.round_trip + (now - trip.issued)) / 8;
        if self.delay >= self.target() {
            self.decrease(now, 1.0 - BETA * (self.delay - self.target()).div_duration_f64(self.delay));
        }
    }

    fn on_arrival(&mut self, _at: Time, _absence: Duration, bytes: usize, _marked_bytes: usize) {
        if self.delay < self.target() && !self.is_idle {
            self.window += knob!(AI, 8) * (bytes as f64 / self.packet_bytes as f64) / self.window.max(1.0);
        }
    }
}
