//! What a host needs of a transport. Everything else about a host is the same for all of them: the issuing,
//! the timing, the handlers, the comparing and the cores.

mod library;

use std::net::SocketAddr;

use bytes::Bytes;
use lanebreak_workload::Outcome;

pub use library::{Classic, Lanebreak, Library};

use crate::host::{HostPlan, Server};

/// The response, or what the error says of the call's fate.
pub type Reply = Result<Bytes, Outcome>;

/// One call to be made.
#[derive(Clone, Debug)]
pub struct Request {
    /// The row's number, which the server's handler must be told.
    pub row: usize,
    /// Who serves it.
    pub address: SocketAddr,
    /// Who else can. Only a transport that hedges uses this.
    pub backup: Option<SocketAddr>,
    /// The request's bytes.
    pub body: Bytes,
    /// Whether the response is short as well as the request. An application knows which of its calls are
    /// which, and can keep them on separate connections.
    pub short: bool,
}

/// A call that is under way. It must end within two seconds.
pub trait Call: Future<Output = Reply> + Unpin + Send {
    /// The reply, if it has come. A busy host asks this in a tight loop.
    fn try_reply(&mut self) -> Option<Reply>;
}

/// One host's end of a transport.
pub trait Transport: Sized + Sync + 'static {
    /// A call of this transport.
    type Call: Call;

    /// Binds the host's address, and gives every request to `server`. On a plain host this is called within the
    /// application's Tokio runtime. On a tuned one it seats the transport's threads.
    fn start(plan: &HostPlan, server: &'static Server) -> anyhow::Result<Self>;

    /// Opens a session with each of these, and returns when all are open.
    fn connect(&self, peers: &[SocketAddr]) -> anyhow::Result<()>;

    /// Starts one call, without waiting.
    fn call(&self, request: Request) -> Self::Call;

    /// Starts the calls of one step, without waiting, and returns them in the same order.
    fn step(&self, requests: Vec<Request>) -> Vec<Self::Call> {
        requests.into_iter().map(|request| self.call(request)).collect()
    }

    /// Makes the calls of one step, and gives their replies in the same order once all have ended.
    fn whole_step(&self, requests: Vec<Request>) -> impl Future<Output = Vec<Reply>> + Send {
        let calls = self.step(requests);
        async {
            // The last call made is likely the last to end, and waiting for it first saves waking for the others.
            let mut replies = Vec::with_capacity(calls.len());
            for call in calls.into_iter().rev() {
                replies.push(call.await);
            }
            replies.reverse();
            replies
        }
    }

    /// How many packets have overflowed this host's sockets.
    fn kernel_drops(&self) -> u64 {
        0
    }

    /// Whatever else the transport has counted, by name. The report has the sums over all hosts.
    fn counts(&self) -> Vec<(&'static str, u64)> {
        Vec::new()
    }
}
