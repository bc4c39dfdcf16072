//! The task that sends a call's requests, and holds its stream for as long as the response is wanted.
//!
//! What must stay true: `END_STREAM` is sent only if the client ended its requests, after a whole message. Any other
//! ending is a reset, and never with `CANCEL`, which a tonic server shows to its handler as the clean end. h2 sends that for a
//! stream that nobody holds.

use std::future::pending;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures_util::FutureExt;
use h2::{Reason, SendStream};
use tokio::sync::oneshot;
use tonic::Status;

use super::connection::Connection;
use super::requests::Requests;
use super::socket::Tap;
use crate::proxy::data;

/// Dropping it cancels the call.
pub struct Sending {
    is_answered: Arc<AtomicBool>,
    _wanted: oneshot::Receiver<()>,
}

impl Sending {
    pub fn start(requests: Requests, stream: SendStream<Bytes>, connection: &Connection) -> Self {
        let (is_answered, (wanted, _wanted)) = (Arc::<AtomicBool>::default(), oneshot::channel());
        let task = Task {
            stream,
            tap: connection.tap.clone(),
            unsent: Arc::downgrade(&connection.unsent),
            is_answered: is_answered.clone(),
            has_ended: false,
        };
        let mut running = Box::pin(task.run(requests, wanted));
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
    unsent: Weak<()>,
    is_answered: Arc<AtomicBool>,
    has_ended: bool,
}

impl Task {
    async fn run(mut self, mut requests: Requests, mut wanted: oneshot::Sender<()>) {
        let sending = async {
            if send(&mut requests, &mut self.stream, &self.unsent).await.is_ok() {
                drop(requests);
                pending().await
            }
        };
        tokio::select! {
            biased;
            () = wanted.closed() => {}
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
    unsent: &Weak<()>,
) -> Result<(), Status> {
    loop {
        let (piece, is_last) = requests.next().await?;
        let _until_sent = unsent.upgrade();
        if data::send(piece, stream).await.is_none() {
            return Ok(());
        }
        if is_last {
            let _ = stream.send_data(Bytes::new(), true);
            return Ok(());
        }
    }
}
