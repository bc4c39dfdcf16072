//! A transfer's dealings with its peer: which failures to wait out, and whether the peer is still there.
//!
//! A piece that times out proves nothing, since the link may only be busy. So whenever the peer has been
//! quiet for a moment it is pinged, in the express lane, and only pings that go unanswered end the
//! transfer as silent.
//!
//! Every loop that tries again has a limit, which only progress renews. [`crate::client::waiting`] has the rules.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll, Waker};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanebreak::{CallError, Doubt, Endpoint, Failure, Fault, MAX_TIMEOUT, Payload, Refusal};

use crate::client::attempts::Attempts;
use crate::client::divided::Window;
use crate::client::drains::Drains;
use crate::client::handle::Controls;
use crate::client::pace::Pace;
use crate::client::ping::{PING_AFTER, Watch};
use crate::client::route::{Location, Route, check_required_name};
use crate::client::stall_timer::{Caller, StallTimer};
use crate::client::waiting::MAX_WAIT;
use crate::client::watchdog::{Duty, Watchdog};
use crate::common::error::TransferError;
use crate::common::error::{AttemptError, ServerError};
use crate::common::message::{Header, MAX_NAME_BYTES, METHOD, Offer, Ticket, Verb};
use crate::disk::commit::Decision;
use crate::disk::home::Home;
use crate::lock;

/// A peer that has just restarted may be bound a moment before it is given its store. Under a policy it then forbids
/// a transfer's calls, since only their handlers know which rights they need.
const STORE_GRACE: Duration = Duration::from_millis(500);
/// How long to wait when the peer gives no hint.
pub(crate) const PAUSE: Duration = Duration::from_millis(50);
/// A pull ends after so many versions that have not settled. A file that grows would take each attempt further, for ever.
const MAX_UNSETTLED: usize = 8;
/// A name that leaves out the address that has just answered so often gives only some of its addresses at a time.
const MAX_MOVES: usize = 2;

/// Of a folder's manifest, in one call. Every endpoint has room for this.
pub(crate) const MAX_PART_BYTES: usize = 256 << 10;

/// A call under way.
pub(crate) type Pending = Pin<Box<dyn Future<Output = Result<Bytes, CallError>>>>;

/// What became of a call, if the transfer can go on.
pub(crate) enum Reply {
    Answer(Bytes),
    /// The peer has no room now.
    Later(Duration),
    /// It ran out of time, or fell into a restart.
    Lost,
}

pub(crate) struct Link<'a> {
    pub endpoint: Endpoint,
    pub peer: SocketAddr,
    /// Those of the peer's name, of which `peer` is one.
    pub addresses: Arc<[SocketAddr]>,
    route: Route,
    /// When its name last led to `peer`. `None` if the peer may have restarted since.
    located_at: Option<Instant>,
    /// Whether `peer` is left from a run that has failed.
    pub is_inherited: bool,
    /// Whether a run has failed or a ticket gone stale, so that another server may have come to `peer`.
    was_interrupted: bool,
    /// How many answers have come from an address that the name no longer had.
    moves: usize,
    /// How many versions it has waited for to settle.
    unsettled: usize,
    pub name: &'a str,
    /// Whether its pieces go to the peer.
    pub is_push: bool,
    pub controls: &'a Controls,
    waker: Waker,
    /// Only a transfer to or from a disk has one.
    pub watchdog: Option<Arc<Watchdog>>,
    pub watch: Watch,
    stall_timer: StallTimer,
    attempts: Attempts,
    /// Since when the peer has been saying that it serves no objects.
    storeless_since: Option<Instant>,
    drains: Drains,
}

impl<'a> Link<'a> {
    /// Belongs to the thread that makes it.
    pub fn new(
        endpoint: &Endpoint,
        route: &(impl Clone + Into<Route>),
        name: &'a str,
        controls: &'a Controls,
    ) -> Result<Self, TransferError> {
        if name.len() > MAX_NAME_BYTES {
            let reason = format!("an object's name may have at most {MAX_NAME_BYTES} bytes");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, reason).into());
        }
        let route: Route = route.clone().into();
        let last = route.last();
        let is_inherited = last.is_some();
        let Location { peer, addresses } = last.map_or_else(|| route.locate(endpoint, controls, None), Ok)?;
        let (endpoint, waker) =
            (route.caller(endpoint, peer).with_timeout(MAX_TIMEOUT), crate::client::park::waker());
        Ok(Self {
            watch: Watch::new(&endpoint, peer).reporting_to(&controls.outage.was_heard),
            endpoint,
            peer,
            addresses,
            route,
            located_at: (!is_inherited).then(Instant::now),
            is_inherited,
            was_interrupted: is_inherited,
            moves: 0,
            unsettled: 0,
            name,
            is_push: false,
            controls,
            waker,
            watchdog: None,
            stall_timer: StallTimer::default(),
            attempts: Attempts::default(),
            storeless_since: None,
            drains: Drains::default(),
        })
    }

    /// Repeats `attempt` while its ticket goes stale. If that gets it no further, it ends with `in_vain`.
    pub fn persist<T>(
        &mut self,
        in_vain: TransferError,
        mut attempt: impl FnMut(&mut Self) -> Result<T, AttemptError>,
    ) -> Result<T, TransferError> {
        let mut shortage = None;
        while !self.attempts.are_spent() {
            let paused = if self.attempts.are_many() { self.pause(PAUSE) } else { Ok(()) };
            match paused.and_then(|()| attempt(self)) {
                Ok(output) => return Ok(output),
                Err(AttemptError::Failed(error)) if error.is_untrusted() && self.has_moved_away() => {
                    (self.was_interrupted, shortage) = (true, None);
                }
                Err(AttemptError::Failed(error)) => return Err(error),
                Err(AttemptError::Stale) => {
                    tracing::debug!("the peer restarted or the object changed; comparing again");
                    (self.located_at, self.was_interrupted, shortage) = (None, true, None);
                }
                Err(AttemptError::Short(error)) => shortage = Some(error),
            }
            self.attempts.on_failure(self.controls.progress().done_bytes);
        }
        Err(shortage.map_or(in_vain, TransferError::Local))
    }

    /// Whether the peer's name leads elsewhere now. A commit that has had no answer is left to the next run, as after a silence.
    fn has_moved_away(&mut self) -> bool {
        let may_follow = !self.route.is_an_address() && lock(&self.controls.unanswered_commit).is_none();
        may_follow && self.locate().unwrap_or(false)
    }

    /// Follows the peer's name. Returns whether that leads elsewhere now.
    fn locate(&mut self) -> Result<bool, TransferError> {
        let preferred =
            (!self.is_inherited || self.controls.required_name.get().is_some()).then_some(self.peer);
        let locate = |preferred| self.route.locate(&self.endpoint, self.controls, preferred);
        let (next, home) = (locate(preferred)?, *lock(&self.controls.home));
        let strays_from = |&(at, home): &(_, Home)| {
            let is_elsewhere = at != next.peer && next.addresses.contains(&at);
            let may_move = is_elsewhere && home.is_at(next.peer, self);
            if may_move {
                // The push is about to open another draft there, and that server would then no longer pass for its home.
                *lock(&self.controls.home) = Some((next.peer, home));
            }
            is_elsewhere && !may_move
        };
        // A push that is cancelled only withdraws its commit, which it may try anywhere.
        let (home, is_cancelled) = (home.filter(strays_from), self.controls.is_cancelled());
        let Location { peer, addresses } =
            home.filter(|_| !is_cancelled).map_or(Ok(next), |(at, _)| locate(Some(at)))?;
        let has_moved = std::mem::replace(&mut self.peer, peer) != peer;
        if has_moved {
            self.watch = Watch::new(&self.endpoint, peer).reporting_to(&self.controls.outage.was_heard);
        }
        (self.addresses, self.located_at, self.is_inherited) = (addresses, Some(Instant::now()), false);
        if is_cancelled { Err(TransferError::Cancelled) } else { Ok(has_moved) }
    }

    /// For the answer to a request that has no ticket, which any server would answer. It counts only if the peer's name still leads
    /// to the address that it came from. No server takes another's place within [`PING_AFTER`].
    pub fn vouch_for<T>(&mut self, answer: Result<T, AttemptError>) -> Result<T, AttemptError> {
        use TransferError::{NotFound, Refused, Superseded};
        let is_an_answer = matches!(
            answer,
            Ok(_) | Err(AttemptError::Failed(NotFound { .. } | Refused { .. } | Superseded))
        );
        let is_in_doubt = is_an_answer && self.located_at.is_none_or(|at| at.elapsed() > PING_AFTER);
        if (is_in_doubt || is_an_answer && self.was_interrupted) && self.route.is_an_address() {
            check_required_name(self.peer, &self.endpoint, self.controls)?;
        }
        if is_in_doubt && self.moves < MAX_MOVES && self.locate()? {
            self.moves += 1;
            return Err(AttemptError::Stale);
        }
        answer
    }

    pub fn header(&self, verb: Verb, ticket: Ticket, range: Range<u64>) -> Vec<u8> {
        Header { verb, ticket, range, name: self.name }.encode()
    }

    pub fn call(&self, header: &[u8], data: Bytes) -> Pending {
        let request = Payload::from_iter([Bytes::copy_from_slice(header), data]);
        Box::pin(self.endpoint.call(self.peer, METHOD, request))
    }

    /// Its answer lies in `window`.
    pub fn call_into<B: Send + 'static>(&self, header: Vec<u8>, window: Window<B>) -> Pending {
        let call = self.endpoint.call_into(self.peer, METHOD, header, window);
        Box::pin(async { call.await.map(|(window, bytes)| Bytes::from_owner(window).slice(..bytes)) })
    }

    /// Asks until there is an answer.
    pub fn ask(&mut self, request: &[u8]) -> Result<Bytes, AttemptError> {
        self.ask_of(METHOD, request)
    }

    /// The same for a request that has no ticket.
    pub fn ask_by_name(&mut self, request: &[u8]) -> Result<Bytes, AttemptError> {
        let answer = self.ask(request);
        self.vouch_for(answer)
    }

    pub fn ask_of(&mut self, method: &str, request: &[u8]) -> Result<Bytes, AttemptError> {
        loop {
            match self.ask_once(method, request.to_vec())? {
                Reply::Answer(answer) => return Ok(answer),
                // Both the request and its answer are short, so a refusal shows that the path is no obstacle.
                Reply::Later(_) => self.stall_timer.lost_since = None,
                Reply::Lost => {}
            }
        }
    }

    /// The same for a call that moves a part of something long. Each `request` is told how many bytes to move.
    pub fn ask_at_pace(
        &mut self,
        pace: &mut Pace,
        method: &str,
        request: impl Fn(usize) -> Vec<u8>,
    ) -> Result<Bytes, AttemptError> {
        loop {
            let (bytes, began) = (pace.piece_bytes().min(MAX_PART_BYTES as u64), Instant::now());
            if let Reply::Answer(answer) = self.ask_once(method, request(bytes as usize))? {
                return self.pause(pace.moved(bytes, began.elapsed())).map(|()| answer);
            }
            pace.failed(bytes);
            pace.back_off(bytes, began.elapsed());
        }
    }

    /// It waits for as long as a refusal says.
    fn ask_once(&mut self, method: &str, request: Vec<u8>) -> Result<Reply, AttemptError> {
        if self.located_at.is_none() {
            self.locate()?;
        }
        let reply = self.finish(Box::pin(self.endpoint.call(self.peer, method, request)))?;
        if let Reply::Later(pause) = reply {
            self.pause(pause)?;
        }
        Ok(reply)
    }

    pub fn find(&mut self) -> Result<Offer, AttemptError> {
        let answer = self.ask_by_name(&self.header(Verb::Find, Ticket::default(), 0..0))?;
        Ok(Offer::parse(&answer).ok_or_else(|| self.garbled())?.0)
    }

    pub fn finish(&mut self, mut call: Pending) -> Result<Reply, AttemptError> {
        let (mut polls, began) = (0, Instant::now());
        let result = self.wait(None, |context| {
            polls += 1;
            call.as_mut().poll(context)
        })?;
        let (failure, took) = (result.as_ref().err().map(|error| error.failure.clone()), began.elapsed());
        let (reply, mut stall_timer) = (self.judge(result, polls > 1), std::mem::take(&mut self.stall_timer));
        let reply = reply?;
        match failure {
            Some(failure) => stall_timer.on_failure(self.caller(), &failure, took)?,
            None => stall_timer.on_gain(self.caller()),
        }
        self.stall_timer = stall_timer;
        Ok(reply)
    }

    pub fn caller(&self) -> Caller<'_> {
        Caller { endpoint: &self.endpoint, peer: self.peer, name: self.name, is_push: self.is_push }
    }

    pub fn pause(&mut self, length: Duration) -> Result<(), AttemptError> {
        let until = Instant::now() + length;
        self.wait(Some(until), |_| if Instant::now() < until { Poll::Pending } else { Poll::Ready(()) })
    }

    /// Waits until a version that is being pulled [has settled](crate::disk::source::SETTLING_TIME), if nobody has written to it.
    pub fn let_settle(&mut self, until: Instant) -> Result<(), AttemptError> {
        self.unsettled += 1;
        if self.unsettled > MAX_UNSETTLED {
            return Err(TransferError::Changed.into());
        }
        self.pause(until.saturating_duration_since(Instant::now()))
    }

    /// For long work [at the disk](Self::at_disk) to ask before each step whether it should give up.
    pub fn stop_at_disk(&self) -> impl Fn() -> bool + Sync + use<'a> {
        let (controls, watchdog) = (self.controls, self.watchdog.clone());
        move || {
            watchdog.iter().for_each(|watchdog| watchdog.on_step());
            controls.is_cancelled()
        }
    }

    /// Runs `work`, which may wait for this host's disk, while the watchdog watches the peer and the application.
    pub fn at_disk<T>(&self, work: impl FnOnce(&Self) -> T) -> Result<T, TransferError> {
        if self.watchdog.is_some() {
            self.check_ping()?;
        }
        self.under_watchdog(None, work)
    }

    /// The same for a commit on this host, in which only the application is watched.
    pub fn at_commit<T>(
        &mut self,
        decision: &Arc<Decision>,
        work: impl FnOnce() -> T,
    ) -> Result<T, TransferError> {
        self.under_watchdog(Some(decision.clone()), |_| work())
    }

    /// Waits for the disk to end the work of an attempt. If that has failed, a disk that hangs does not hold up its `result`.
    pub fn leave_disk(
        &self,
        result: Result<(), AttemptError>,
        wait: impl FnOnce(),
    ) -> Result<(), AttemptError> {
        let decision = Some(self.controls.decision());
        self.under_watchdog(decision, |link| {
            let result = match (result, &link.watchdog) {
                (Err(AttemptError::Failed(error)), Some(watchdog)) => {
                    watchdog.report(error);
                    Ok(())
                }
                (result, _) => result,
            };
            wait();
            result
        })?
    }

    fn under_watchdog<T>(
        &self,
        commit: Option<Arc<Decision>>,
        work: impl FnOnce(&Self) -> T,
    ) -> Result<T, TransferError> {
        let Some(watchdog) = self.watchdog.clone() else { return Ok(work(self)) };
        watchdog.take_over(Duty { watch: self.watch.clone(), commit });
        let output = work(self);
        watchdog.hand_back()?;
        Ok(output)
    }

    /// Before another try at something on this host that is `busy`.
    pub fn pause_for_local(&mut self, busy: &io::Error) -> Result<(), AttemptError> {
        if self.stall_timer.finished_at.elapsed() > MAX_WAIT {
            let reason =
                format!("{busy}; check for another transfer to that path, and the limit on open files");
            return Err(io::Error::new(io::ErrorKind::TimedOut, reason).into());
        }
        self.pause(PAUSE)
    }

    pub fn garbled(&self) -> AttemptError {
        self.refused("its answer is malformed; run the same version at both ends".into())
    }

    /// Has the next run try the name's next address.
    pub fn pass_over(&self) {
        self.controls.addresses_passed.fetch_add(1, SeqCst);
    }

    pub fn unmounted(&self) -> AttemptError {
        self.pass_over();
        self.refused(crate::disk::ground::UNMOUNTED.into())
    }

    /// Sleeps until `poll` is ready, while it watches the peer and the application.
    fn wait<T>(
        &mut self,
        wake_at: Option<Instant>,
        mut poll: impl FnMut(&mut Context<'_>) -> Poll<T>,
    ) -> Result<T, AttemptError> {
        loop {
            self.controls.worker.register(&self.waker);
            if self.controls.cancelled.load(SeqCst) {
                return Err(TransferError::Cancelled.into());
            }
            self.check_ping()?;
            if let Poll::Ready(output) = poll(&mut Context::from_waker(&self.waker)) {
                return Ok(output);
            }
            let ping_at = self.watch.due_at();
            let at = wake_at.map_or(ping_at, |at| at.min(ping_at));
            thread::park_timeout(at.saturating_duration_since(Instant::now()));
        }
    }

    fn check_ping(&self) -> Result<(), TransferError> {
        self.watch.check(&self.endpoint, &self.waker)
    }

    /// Only a result that `has_just_come` shows that the peer is still there. One that was ready when it was first
    /// asked for may have waited for seconds behind an earlier piece.
    fn judge(
        &mut self,
        result: Result<Bytes, CallError>,
        has_just_come: bool,
    ) -> Result<Reply, AttemptError> {
        let reply = match result {
            Ok(answer) => Reply::Answer(answer),
            Err(error) => match &error.failure {
                // Neither of these need have come from the peer.
                Failure::NotExecuted(Refusal::Overloaded { retry_after }) => {
                    return Ok(Reply::Later(*retry_after));
                }
                Failure::NotExecuted(Refusal::Blocked { .. })
                | Failure::Executed(Fault::ResponseRefused | Fault::ResponseBlocked { .. }) => {
                    return Ok(Reply::Later(PAUSE));
                }
                Failure::NotExecuted(
                    Refusal::Expired | Refusal::Unreachable | Refusal::TlsUnfinished | Refusal::TooLarge,
                )
                | Failure::Executed(
                    Fault::Interrupted | Fault::ResponseTooLarge | Fault::BufferTooSmall { .. },
                )
                | Failure::Unknown(Doubt::TimedOut | Doubt::SessionLost) => return Ok(Reply::Lost),
                Failure::Executed(Fault::Handler(status)) => {
                    self.on_server_error(ServerError::from(status))?
                }
                Failure::NotExecuted(Refusal::UnknownMethod | Refusal::Forbidden)
                    if self.storeless_since.get_or_insert_with(Instant::now).elapsed() < STORE_GRACE =>
                {
                    return Ok(Reply::Later(PAUSE));
                }
                Failure::NotExecuted(Refusal::UnknownMethod) => {
                    return Err(self.refused("it serves no objects; run `lanebreak serve` there, or have its program serve a memory store or a folder (`serve_memory`, `serve_folder`)".into()));
                }
                Failure::NotExecuted(Refusal::Draining) if self.drains.may_wait() => {
                    return Ok(Reply::Later(PAUSE));
                }
                _ => return Err(TransferError::Call(error).into()),
            },
        };
        self.controls.outage.on_served();
        if has_just_come {
            self.watch.on_answer();
        }
        (self.storeless_since, self.drains) = (None, Drains::default());
        Ok(reply)
    }

    fn on_server_error(&self, error: ServerError) -> Result<Reply, AttemptError> {
        Err(match error {
            ServerError::Busy => return Ok(Reply::Later(PAUSE)),
            ServerError::Stale => AttemptError::Stale,
            ServerError::NotFound => {
                TransferError::NotFound { peer: self.peer, name: self.name.into() }.into()
            }
            ServerError::Changed => TransferError::Changed.into(),
            ServerError::Superseded => TransferError::Superseded.into(),
            ServerError::Unsynced(reason) => TransferError::Unsynced { reason }.into(),
            ServerError::Displaced(reason) => TransferError::Displaced { reason }.into(),
            ServerError::Other(reason) => self.refused(reason),
        })
    }

    pub fn refused(&self, reason: String) -> AttemptError {
        TransferError::Refused { peer: self.peer, name: self.name.into(), reason }.into()
    }
}

#[cfg(test)]
#[path = "link_tests.rs"]
mod tests;
