//! The hosts of the `tuned` layers, each of which leaves the default settings in its own way.

use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use lanebreak::{Builder, Handler, Lane, Polling, Request, Responder};

use crate::host::Execution;

/// The threads that finish deferred handlers.
const FINISHERS: usize = 2;

/// Deferred handlers, and when each is due.
static WAITING: Mutex<Vec<(Instant, Execution, Responder)>> = Mutex::new(Vec::new());

pub fn is_tuned() -> bool {
    crate::setting::<String>("LAYER").starts_with("tuned")
}

pub fn tune(builder: Builder, host: u8) -> Builder {
    let (express, bulk) = [(4, 2), (3, 1), (2, 2), (6, 3), (2, 1), (1, 1)][usize::from(host)];
    let builder = builder.threads(Lane::Express, express).threads(Lane::Bulk, bulk);
    match host {
        0 => finish_by_polling(builder),
        1 => builder,
        2 => builder.mtu(9000),
        3 => builder.mtu(9000),
        4 => builder.mtu(1280).without_offloads(),
        _ => finish_by_polling(builder).link_gbps(5.0),
    }
}

fn finish_by_polling(builder: Builder) -> Builder {
    (0..FINISHERS).for_each(|_| _ = thread::spawn(keep_finishing));
    builder.handle_others(Handler::deferred(defer)).polling(Lane::Express, Polling::Forever)
}

fn defer(request: Request, responder: Responder) {
    let execution = Execution::begin(&request);
    WAITING.lock().unwrap().push((Instant::now() + execution.service(), execution, responder));
}

fn keep_finishing() {
    loop {
        while finish_one() {}
        thread::sleep(Duration::from_micros(50));
    }
}

/// Returns whether one was due.
fn finish_one() -> bool {
    let now = Instant::now();
    let due = WAITING.try_lock().ok().and_then(|mut waiting| {
        let place = waiting.iter().position(|(due, _, responder)| *due <= now || responder.is_cancelled())?;
        Some(waiting.swap_remove(place))
    });
    match due {
        Some((_, execution, _dropped)) if execution.panics() => {}
        Some((_, execution, responder)) => responder.respond(execution.finish()),
        None => return false,
    }
    true
}
