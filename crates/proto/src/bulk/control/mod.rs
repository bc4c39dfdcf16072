//! The bulk lane's congestion control (section B), with its rivals. `LAW` in the environment picks one.

mod ambient;
mod link;
mod mean;
mod paced;
mod prototype;
mod swift;
mod windowed;

use std::time::Duration;

pub use self::link::{LinkCounter, LinkOf};
use crate::config::Config;
use crate::units::{Rate, Time};

/// A setting of an experiment, from the environment.
macro_rules! knob {
    ($name:ident, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| {
            std::env::var(stringify!($name)).map_or($default as f64, |text| text.parse().unwrap())
        });
        *VALUE
    }};
}
pub(crate) use knob;

pub(crate) fn us(micros: f64) -> Duration {
    Duration::from_nanos((micros * 1e3) as u64)
}

/// From a grant to its first chunk.
#[derive(Clone, Copy, Debug)]
pub(super) struct RoundTrip {
    pub issued: Time,
    pub at: Time,
    pub wait: Duration,
    pub base: Duration,
    pub queued: Duration,
    pub absence: Duration,
    pub is_marked: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Estimate {
    pub rate: Option<Rate>,
    pub path: Duration,
    pub horizon: Duration,
    pub loss: f64,
}

pub(super) trait Controller: Send {
    fn estimate(&self) -> Estimate;
    fn is_queue(&self, delay: Duration) -> bool;
    fn is_apart(&self, delay: Duration) -> bool;
    fn quantum_bytes(&self) -> usize;
    fn cap_bytes(&self) -> usize;
    fn due(&self) -> Time;
    fn is_ready(&self, now: Time) -> bool {
        now + Duration::from_micros(55) >= self.due()
    }
    fn book(&mut self, now: Time, bytes: usize, most: Duration) -> Duration;
    fn on_link(&mut self, _now: Time, _counter: Option<std::sync::Arc<dyn LinkCounter>>) {}
    fn book_link(&mut self, _now: Time, _bytes: usize, wait: Duration) -> Duration {
        wait
    }
    fn on_idle(&mut self) {}
    fn on_full(&mut self, _now: Time) {}
    fn on_pause(&mut self) {}
    fn on_plan(&mut self, _is_time_short: bool) {}
    fn on_loss(&mut self, now: Time, issued: Time, packets: usize, bytes: usize);
    fn on_round_trip(&mut self, now: Time, trip: RoundTrip);
    fn on_arrival(&mut self, at: Time, absence: Duration, bytes: usize, marked_bytes: usize);
}

pub(super) fn new(config: &Config) -> Box<dyn Controller> {
    match knob!(LAW, 0) as u8 {
        0 => Box::new(mean::Mean::new(config)),
        4 => Box::new(windowed::Windowed::new(config)),
        3 => Box::new(paced::Paced::new(config)),
        1 => Box::new(prototype::Pacer::new(config)),
        _ => Box::new(swift::Swift::new(config)),
    }
}
