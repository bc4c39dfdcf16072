//! The task that sends a call's requests, and holds its stream for as long as the response is wanted.
//!
//! What must stay true: `END_STREAM` is sent only if the client ended its requests, after a whole message. Any other
//! ending is a reset, and never with `CANCEL`, which a tonic server shows to its handler as the clean end. h2 sends that for a
//! stream that nobody holds.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use h2::{Reason, SendStream};
use tokio::sync::oneshot;
use tokio::time::sleep;
use tonic::Status;

use super::connection::{Connection, Probing};
use super::interceptor::Admission;
use super::requests::Requests;
use super::socket::Tap;
use crate::proxy::data;

/// A server that has caught up with its connection, and then takes nothing for this long, has no read waiting.
const SETTLED_AFTER: Duration = Duration::from_millis(100);

/// Dropping it cancels the call.
pub struct Sending {
    is_answered: Arc<AtomicBool>,
    _wanted: oneshot::Receiver<()>,
}

impl Sending {
    pub fn start(
        requests: Requests,
        stream: SendStream<Bytes>,
        connection: &Connection,
        admission: Admission,
    ) -> Self {
        let (is_answered, (wanted, _wanted)) = (Arc::<AtomicBool>::default(), oneshot::channel());
        let (tap, probing) = (connection.tap.clone(), connection.probing.clone());
        let task = Task { stream, tap, probing, is_answered: is_answered.clone(), has_ended: false };
        let mut running = Box::pin(task.run(requests, wanted, admission));
        // A first poll here lets a short request leave in one write with its head.
        if (&mut running).now_or_never().is_none() {
            tokio::spawn(running);
        }
        Self { is_answered, _wanted }
    }

    /// The server has ended the call, so its connection may go to another.
    pub fn mark_answered(&self) {
        self.is_answered.store(true, Relaxed);
    }
}

struct Task {
    stream: SendStream<Bytes>,
    tap: Arc<Tap>,
    probing: Arc<Probing>,
    is_answered: Arc<AtomicBool>,
    has_ended: bool,
}

impl Task {
    async fn run(mut self, mut requests: Requests, mut wanted: oneshot::Sender<()>, admission: Admission) {
        let (has_moved, must_settle) =
            (AtomicBool::new(false), AtomicBool::new(admission == Admission::Unchecked));
        let sending = async {
            if send(&mut requests, &mut self.stream, &has_moved).await.is_ok() {
                drop(requests);
                // A call that lasts settles ahead of time, so that its cancellation need not wait. A short one sends no probes.
                if must_settle.load(Relaxed) {
                    sleep(SETTLED_AFTER).await;
                    settled(&has_moved, &self.tap, &self.probing).await;
                    must_settle.store(false, Relaxed);
                }
                pending().await
            }
        };
        let cancelling = async {
            wanted.closed().await;
            if must_settle.load(Relaxed) && !self.is_answered.load(Relaxed) {
                settled(&has_moved, &self.tap, &self.probing).await;
            }
        };
        tokio::select! {
            biased;
            () = cancelling => {}
            () = sending => {}
        }
        // This sends nothing if both directions have ended.
        self.stream.send_reset(Reason::INTERNAL_ERROR);
        self.has_ended = true;
    }
}

/// If the runtime shuts down, h2 could still send `CANCEL` from another thread. So the connection first falls silent, as at
/// the death of this process.
impl Drop for Task {
    fn drop(&mut self) {
        if !self.has_ended && !self.is_answered.load(Relaxed) {
            self.tap.abandon();
        }
    }
}

/// Fails only if `requests` do. If the server stops reading, its response says why.
async fn send(
    requests: &mut Requests,
    stream: &mut SendStream<Bytes>,
    has_moved: &AtomicBool,
) -> Result<(), Status> {
    loop {
        let (piece, is_last) = requests.next().await?;
        if data::send(piece, stream).await.is_none() {
            return Ok(());
        }
        has_moved.store(true, Relaxed);
        if is_last {
            let _ = stream.send_data(Bytes::new(), true);
            return Ok(());
        }
    }
}

/// Waits until an unchecked server has read as much of a request as it will.
///
/// What looks like a unary request may be an upload of one message. A reset or a closed connection that overtook the
/// message would show that upload to its handler as whole and empty. A frozen server is waited for, since it may wake.
async fn settled(has_moved: &AtomicBool, tap: &Tap, probing: &Probing) {
    loop {
        has_moved.store(false, Relaxed);
        // The first probe may overtake data that h2 has queued, and the third is sent once the second is answered.
        let caught_up = probing.sent() + 3;
        while probing.sent() < caught_up && !tap.is_closed() {
            tokio::join!(biased; tap.next_read(), async { probing.probe() });
        }
        sleep(SETTLED_AFTER).await;
        if !has_moved.load(Relaxed) {
            return;
        }
    }
}
