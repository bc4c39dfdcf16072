//! Taking back a commit that a push has asked for. The peer may be in a sync of minutes, and would replace the object after it.
//!
//! A push that stops before its commit only has the peer close its draft, which can then make way on a full disk.

use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanebreak::{CallError, Endpoint, Failure, Fault, block_for};

use crate::client::link::Link;
use crate::common::error::TransferError;
use crate::common::error::{AttemptError, ServerError};
use crate::common::message::{Ticket, WITHDRAW_METHOD};
use crate::lock;

/// How long a push that is cancelled in its commit tries to tell its peer.
const WITHDRAW_WITHIN: Duration = Duration::from_secs(1);
/// If a withdrawal is too late, how long a push waits for the rest of the commit. The tests of that must not race a clock.
const RESULT_WITHIN: Duration = Duration::from_millis(if cfg!(test) { 2_000 } else { 200 });
/// How long a push that has stopped waits for its draft to be closed, since its process may be about to exit.
const RELEASE_WITHIN: Duration = Duration::from_millis(50);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(5);

/// The commit that a push of a file or a folder last asked for, with the method and the request that did so.
#[derive(Default)]
pub(crate) struct LastCommit {
    asked: Option<(AskedCommit, &'static str, Vec<u8>)>,
    is_withdrawn: bool,
    /// The method and the request that close its draft, until it asks for the commit of that.
    pub release: Option<(&'static str, Bytes)>,
}

impl LastCommit {
    pub fn is_some(&self) -> bool {
        self.asked.is_some()
    }

    /// Asks for a commit. The peer must answer `request` with success only once that is complete.
    pub fn ask(
        &mut self,
        link: &mut Link<'_>,
        ticket: Ticket,
        method: &'static str,
        request: &[u8],
    ) -> Result<Bytes, AttemptError> {
        // In this order, so that whoever cancels and finds it unset knows that no commit will follow.
        link.controls.has_asked_to_commit.store(true, SeqCst);
        if link.controls.is_cancelled() {
            return Err(TransferError::Cancelled.into());
        }
        let commit = AskedCommit::new(link.peer, link.addresses.clone(), ticket);
        *lock(&link.controls.unanswered_commit) = Some(commit.clone());
        *self = Self { asked: Some((commit, method, request.into())), ..Self::default() };
        link.controls.commits_not_withdrawn.fetch_add(1, SeqCst);
        let result = link.ask_of(method, request);
        use TransferError::{Call, Cancelled, Silent, Stalled};
        if !matches!(result, Err(AttemptError::Failed(Silent { .. } | Stalled { .. } | Call(_) | Cancelled)))
        {
            *lock(&link.controls.unanswered_commit) = None;
        }
        result
    }

    /// Gives the result of a run. If the peer had replaced the object before it heard of a cancellation, that is the commit's.
    pub fn withdraw_if_cancelled(
        &mut self,
        link: &Link<'_>,
        result: Result<(), TransferError>,
    ) -> Result<(), TransferError> {
        if let Err(TransferError::Cancelled | TransferError::Changed | TransferError::Local(_)) = result
            && let Some((method, request)) = self.release.take()
        {
            let mut call = link.endpoint.call(link.peer, method, request).detached();
            block_for(Pin::new(&mut call), RELEASE_WITHIN);
        }
        let is_due = matches!(result, Err(TransferError::Cancelled)) && !self.is_withdrawn;
        let Some((asked, method, request)) = self.asked.as_ref().filter(|_| is_due) else { return result };
        // It may have moved on from a dead address to another server, or to the same one.
        if asked.peer != link.peer {
            asked.withdraw_in_the_background(&link.endpoint);
        }
        let commit = AskedCommit::new(link.peer, asked.addresses.clone(), asked.ticket);
        Err(match commit.forbid(&link.endpoint) {
            None | Some(Err(_)) => TransferError::Cancelled,
            Some(Ok(in_time)) if *in_time != [0] => {
                self.is_withdrawn = true;
                link.controls.commits_not_withdrawn.fetch_sub(1, SeqCst);
                TransferError::Cancelled
            }
            Some(Ok(_)) => match commit.ask(&link.endpoint, method, request, RESULT_WITHIN) {
                Some(Ok(_)) => return Ok(()),
                Some(Err(ServerError::Unsynced(reason))) => TransferError::Unsynced { reason },
                Some(Err(ServerError::Displaced(reason))) => TransferError::Displaced { reason },
                _ => TransferError::Unsynced {
                    reason: "it was too late to cancel, and the last sync has not been seen to end".into(),
                },
            },
        })
    }
}

/// A commit that has been asked for. That may be done with no answer, or be going on after its push has failed or been resumed.
#[derive(Clone)]
pub(crate) struct AskedCommit {
    /// A push that is resumed may be at another by now.
    pub peer: SocketAddr,
    /// All that the peer's name had. Any may be the same server's, and no other server knows the ticket.
    addresses: Arc<[SocketAddr]>,
    ticket: Ticket,
    /// How many withdrawals in the background were asked for. Zero again if the peer has heard none of them.
    withdrawals: Arc<AtomicUsize>,
}

impl AskedCommit {
    fn new(peer: SocketAddr, addresses: Arc<[SocketAddr]>, ticket: Ticket) -> Self {
        Self { peer, addresses, ticket, withdrawals: Arc::default() }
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
