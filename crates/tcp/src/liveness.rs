//! Whether a caller's connections to one port still reach the server (rule C5).
//!
//! A proxy acknowledges what it takes, even when its own connection is dead, so the kernel's timers cannot tell. Only what comes
//! from the server can. What must stay true: a port that nobody sends to costs no packet and no timer.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::connection::Connection;
use crate::dialer::Dialer;
use crate::{PAGES, Port, SLOTS};

/// Time is counted in ticks, so a pause of our own process counts as one.
const TICK: Duration = Duration::from_millis(125);
/// A connection counts as silent when it has brought nothing for so long, or for as long as it took to make if that is longer.
const SILENT_AFTER: Duration = Duration::from_millis(500);
/// The connection for pages is quiet for most callers, and a lost page is only late. So it is asked once in so long.
const ASK_OF_PAGES_EVERY: Duration = Duration::from_secs(1);

/// What the lanes tell the tasks that keep a port's connections.
#[derive(Default)]
pub struct Demand {
    /// For each further slot, that it has been sent to and has no connection.
    pub slots: [Notify; SLOTS],
    /// That the keys may have changed. A new pair key is not announced, so a port that is in use tells it once a tick.
    pub look_at_keys: Notify,
    is_awaited: AtomicBool,
    sends: Notify,
}

impl Demand {
    pub fn on_send(&self) {
        if self.is_awaited.load(Relaxed) && self.is_awaited.swap(false, Relaxed) {
            self.sends.notify_one();
        }
    }

    pub async fn next_send(&self) {
        self.is_awaited.store(true, Relaxed);
        self.sends.notified().await;
    }
}

/// Returns those of the `dialer`'s connections that have been asked for an echo and have brought nothing, as soon as there are any.
/// The first connection `took` so long to make.
pub async fn until_silent(dialer: &Dialer, demand: &Demand, took: Duration) -> Vec<Arc<Connection>> {
    let Dialer { carrier, target, .. } = dialer;
    let ticks = took.max(SILENT_AFTER).div_duration_f32(TICK).ceil() as u32;
    let mut pages_due = Instant::now();
    loop {
        demand.next_send().await;
        demand.look_at_keys.notify_one();
        let mut slots = 0..SLOTS;
        if target.port == Port::Express && Instant::now() < pages_due {
            slots = 0..PAGES;
        } else {
            pages_due = Instant::now() + ASK_OF_PAGES_EVERY;
        }
        let mut quiet =
            Vec::from_iter(slots.filter_map(|slot| Some(carrier.connection_to(target.address(), slot)?.0)));
        quiet.iter().for_each(|connection| connection.forget_arrivals());
        for tick in 1..=ticks {
            wait_a_tick(&mut quiet).await;
            match tick {
                _ if quiet.is_empty() => break,
                1 => quiet.iter().for_each(|connection| connection.ask_for_echo()),
                // What has broken one lane's connection has most likely broken the other's, so that is asked meanwhile.
                2 => {
                    let other = carrier.connection_to(target.port.other().of(target.peer), 0);
                    other.and_then(|(_, demand)| demand).inspect(|demand| demand.on_send());
                }
                _ => {}
            }
        }
        if !quiet.is_empty() {
            return quiet;
        }
    }
}

/// Returns once each of the `silent` connections has brought something after all, or has ended.
pub async fn until_heard(silent: &mut Vec<Arc<Connection>>) {
    while !silent.is_empty() {
        wait_a_tick(silent).await;
    }
}

async fn wait_a_tick(quiet: &mut Vec<Arc<Connection>>) {
    sleep(TICK).await;
    quiet.retain(|connection| connection.is_quiet());
}
