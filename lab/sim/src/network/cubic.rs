//! One endless TCP stream: CUBIC (RFC 9438) with pacing at its link's rate, and loss found by overtaking (RFC 8985).
//!
//! It carries no bytes, so a retransmission is like any other packet. Its acknowledgements meet no queue.

use std::collections::VecDeque;

use lanebreak_workload::{MS, SECOND};

const C: f64 = 0.4;
const BETA: f64 = 0.7;
/// Makes the Reno-friendly estimate as fast as Reno.
const ALPHA: f64 = 3.0 * (1.0 - BETA) / (1.0 + BETA);
const INITIAL_WINDOW: f64 = 10.0;
/// Linux's least retransmission timeout, and how often it is doubled at most.
const MIN_RTO_NS: u64 = 200 * MS;
const MAX_BACKOFFS: u32 = 9;

pub(super) struct Cubic {
    /// These four are in packets.
    cwnd: f64,
    ssthresh: f64,
    w_max: f64,
    w_est: f64,
    /// What the send buffer allows.
    max_cwnd: f64,
    /// When congestion avoidance began, and the seconds from then until the window is `w_max` again.
    epoch: Option<(u64, f64)>,
    next_number: u64,
    /// Every packet below this is acknowledged or lost.
    first_in_flight: u64,
    /// The losses of packets below this have been answered already.
    recovery_point: u64,
    /// On their way back: when each arrives, and its packet's number.
    acks: VecDeque<(u64, u64)>,
    progress_ns: u64,
    backoffs: u32,
}

impl Cubic {
    pub fn new(now_ns: u64, max_cwnd: f64) -> Self {
        Self {
            cwnd: INITIAL_WINDOW,
            ssthresh: f64::INFINITY,
            w_max: 0.0,
            w_est: 0.0,
            max_cwnd,
            epoch: None,
            next_number: 0,
            first_in_flight: 0,
            recovery_point: 0,
            acks: VecDeque::new(),
            progress_ns: now_ns,
            backoffs: 0,
        }
    }

    /// The packet with this number has arrived, and the sender will hear of that at `at_ns`.
    pub fn expect_ack(&mut self, at_ns: u64, number: u64) {
        self.acks.push_back((at_ns, number));
    }

    /// The first number and the count of up to `most` packets to send now, or else when to ask again at the latest.
    /// As in Linux, a stream waits for room for a whole batch, or for a third of its window.
    pub fn poll_transmit(&mut self, now_ns: u64, most: u16) -> Result<(u64, u16), u64> {
        while let Some(&(at_ns, number)) = self.acks.front().filter(|&&(at_ns, _)| at_ns <= now_ns) {
            self.acks.pop_front();
            self.handle_ack(at_ns, number);
        }
        let timeout_ns = self.progress_ns + (MIN_RTO_NS << self.backoffs);
        if now_ns >= timeout_ns {
            self.reduce();
            (self.cwnd, self.first_in_flight) = (1.0, self.next_number);
            (self.progress_ns, self.backoffs) = (now_ns, MAX_BACKOFFS.min(self.backoffs + 1));
        }
        let packets =
            most.min((self.cwnd as u64).saturating_sub(self.next_number - self.first_in_flight) as u16);
        if packets < most.min((self.cwnd / 3.0) as u16).max(1) {
            return Err(self.acks.front().map_or(timeout_ns, |&(at_ns, _)| at_ns));
        }
        self.next_number += u64::from(packets);
        Ok((self.next_number - u64::from(packets), packets))
    }

    fn handle_ack(&mut self, now_ns: u64, number: u64) {
        (self.progress_ns, self.backoffs) = (now_ns, 0);
        if number > self.first_in_flight && number > self.recovery_point {
            self.reduce();
        } else if number >= self.recovery_point {
            self.grow(now_ns);
        }
        self.first_in_flight = self.first_in_flight.max(number + 1);
    }

    fn reduce(&mut self) {
        // Fast convergence: a stream whose share is shrinking gives way sooner.
        self.w_max = if self.cwnd < self.w_max { self.cwnd * (1.0 + BETA) / 2.0 } else { self.cwnd };
        self.ssthresh = (self.cwnd * BETA).max(2.0);
        (self.cwnd, self.epoch, self.recovery_point) = (self.ssthresh, None, self.next_number);
    }

    fn grow(&mut self, now_ns: u64) {
        let mut cwnd = self.cwnd + 1.0;
        if self.cwnd >= self.ssthresh {
            let (began_ns, k) = *self.epoch.get_or_insert_with(|| {
                self.w_est = self.cwnd;
                (now_ns, ((self.w_max - self.cwnd).max(0.0) / C).cbrt())
            });
            let w_cubic = C * ((now_ns - began_ns) as f64 / SECOND as f64 - k).powi(3) + self.w_max;
            self.w_est += if self.w_est < self.w_max { ALPHA } else { 1.0 } / self.cwnd;
            let target = w_cubic.clamp(self.cwnd, 1.5 * self.cwnd);
            cwnd = self.w_est.max(self.cwnd + (target - self.cwnd) / self.cwnd);
        }
        self.cwnd = cwnd.min(self.max_cwnd);
    }
}
