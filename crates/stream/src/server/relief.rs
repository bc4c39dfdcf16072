//! A thread answers the calls that a server's runtime is late with, so that a stream need not end for a call's deadline.
//!
//! What must stay true: the handler runs on its own runtime, and starts no sooner than its `Open` would have had its turn.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use lanebreak::layers::Relief;
use lanebreak::{Failure, Fault, Refusal};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::Server;
use crate::pipe::Pipe;
use crate::task::Task;
use crate::timing::{HOLD, SILENCE};
use crate::wire::{self, Chunk};

/// For a `server` whose handlers run on `runtime`.
pub fn of(server: Arc<Server>, runtime: Handle) -> Relief {
    // A stream that lasts no longer than its `Open` gains nothing by an early answer.
    let is_for = |request: &[u8]| wire::timeout_of_open(request).is_none_or(|timeout| timeout > SILENCE);
    Relief::new(is_for, HOLD, move |job| {
        let (turn, in_turn) = oneshot::channel();
        let helper = server.helper.runtime(|start| start());
        helper.as_ref().unwrap_or(&runtime).spawn(server.clone().serve(job, Some(Turn(turn))));
        async move {
            if let Ok((run, started)) = in_turn.await {
                let _ = started.send(Task::spawn(run));
            }
        }
    })
}

/// The place that a call has kept in the queue of the handlers' runtime.
pub struct Turn(oneshot::Sender<(BoxFuture<'static, ()>, oneshot::Sender<Task<()>>)>);

impl Turn {
    /// The stream is not kept by that runtime, so this ends its `responses` if that shuts down.
    pub fn spawn(self, run: impl Future<Output = ()> + Send + 'static, responses: Pipe) -> Task<()> {
        let (started, task) = oneshot::channel();
        let _ = self.0.send((Box::pin(run), started));
        Task::spawn(async move {
            let Ok(task) = task.await else {
                return responses.write(Chunk::failing(Failure::NotExecuted(Refusal::Draining)));
            };
            if task.join().await.is_none() {
                responses.write(Chunk::failing(Failure::Executed(Fault::Interrupted)));
            }
        })
    }
}
