//! Taking back a commit that a push has asked for. The peer may be in a sync of minutes, and would replace the object after it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanebreak::{CallError, Endpoint, Failure, Fault};

use crate::TransferError;
use crate::error::ServerError;
use crate::message::{Header, METHOD, Ticket, Verb, WITHDRAW_METHOD};

/// How long a push that is cancelled in its commit tries to tell its peer.
const WITHDRAW_WITHIN: Duration = Duration::from_secs(1);
/// If that is too late, how long it waits for the rest of the commit. The tests of that must not race a clock.
const RESULT_WITHIN: Duration = Duration::from_millis(if cfg!(test) { 2_000 } else { 200 });
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(5);

/// A commit that has been asked for. That may be done with no answer, or be going on after its push has failed or been resumed.
#[derive(Clone)]
pub(crate) struct AskedCommit {
    /// A push that is resumed may be at another by now.
    pub peer: SocketAddr,
    /// All that the peer's name had. Any may be the same server's, and no other server knows the ticket.
    pub addresses: Arc<[SocketAddr]>,
    pub ticket: Ticket,
    /// How many withdrawals in the background were asked for. Zero again if the peer has heard none of them.
    withdrawals: Arc<AtomicUsize>,
}

impl AskedCommit {
    pub fn new(peer: SocketAddr, addresses: Arc<[SocketAddr]>, ticket: Ticket) -> Self {
        Self { peer, addresses, ticket, withdrawals: Arc::default() }
    }

    /// If the peer has replaced the object already, this gives the result of the commit.
    pub fn withdraw(self, endpoint: &Endpoint, name: &str) -> Result<(), TransferError> {
        let again = Header { verb: Verb::Commit, ticket: self.ticket, range: 0..0, name }.encode();
        let is_too_late = matches!(self.forbid(endpoint), Some(Ok(in_time)) if *in_time == [0]);
        match is_too_late.then(|| self.ask(endpoint, METHOD, &again, RESULT_WITHIN)).flatten() {
            Some(Ok(_)) => Ok(()),
            Some(Err(ServerError::Unsynced(reason))) => Err(TransferError::Unsynced { reason }),
            _ => Err(TransferError::Cancelled),
        }
    }

    /// For a push that may have no thread any more. The new one keeps the endpoint for as long as it tries.
    ///
    /// If it is asked for again meanwhile, it tries once more. Once the peer has answered, this does nothing.
    pub fn withdraw_in_the_background(&self, endpoint: &Endpoint) {
        if self.withdrawals.fetch_add(1, SeqCst) > 0 {
            return;
        }
        let (commit, endpoint) = (self.clone(), endpoint.clone());
        let withdraw = move || {
            let mut asked = 1;
            while commit.forbid(&endpoint).is_none() {
                match commit.withdrawals.compare_exchange(asked, 0, SeqCst, SeqCst) {
                    Ok(_) => return,
                    Err(by_now) => asked = by_now,
                }
            }
        };
        if thread::Builder::new().name("lb-withdraw".into()).spawn(withdraw).is_err() {
            self.withdrawals.store(0, SeqCst);
        }
    }

    fn forbid(&self, endpoint: &Endpoint) -> Option<Result<Bytes, ServerError>> {
        // A peer that is full or draining knows a withdrawal only if it is bare.
        let endpoint = &endpoint.with_metadata("");
        let (request, urgent) =
            (self.ticket.0.to_le_bytes(), endpoint.urgent().with_timeout(WITHDRAW_WITHIN));
        // They go on while the peer is asked, since the commit does not wait for a dead address to time out.
        let others = self.addresses.iter().filter(|address| **address != self.peer);
        let others =
            Vec::from_iter(others.map(|address| urgent.call(*address, WITHDRAW_METHOD, request.to_vec())));
        let answer = self.ask(endpoint, WITHDRAW_METHOD, &request, WITHDRAW_WITHIN);
        if answer.is_none() {
            others.into_iter().for_each(|call| drop(call.wait()));
        }
        answer
    }

    /// `None` if the peer has not answered within `limit`, or only that it is busy.
    fn ask(
        &self,
        endpoint: &Endpoint,
        method: &str,
        request: &[u8],
        limit: Duration,
    ) -> Option<Result<Bytes, ServerError>> {
        let deadline = Instant::now() + limit;
        loop {
            let timeout = deadline.checked_duration_since(Instant::now())?;
            match endpoint.urgent().with_timeout(timeout).call(self.peer, method, request.to_vec()).wait() {
                Ok(answer) => return Some(Ok(answer)),
                Err(CallError { failure: Failure::Executed(Fault::Handler(status)), .. }) => {
                    match ServerError::from(&status) {
                        ServerError::Busy => thread::sleep(ASK_AGAIN_AFTER),
                        error => return Some(Err(error)),
                    }
                }
                Err(_) => return None,
            }
        }
    }
}
