//! Collects a puller's [`News`]: from the source while that answers, and otherwise from other pullers.
//!
//! A thread makes the calls, so they go on while the pull works at its disk. They also keep the source's pins from expiring.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::mpsc::{self, RecvTimeoutError, TryRecvError};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use lanebreak::{CallError, Endpoint, Failure, Fault, block_for};

use super::crowd::Acquaintances;
use super::members::join_interval;
use super::pins::IDLE_AFTER;
use super::wire::{self, Admission, NEWS, WORD};
use super::word::{News, Word};
use crate::client::link::Link;
use crate::lock;

/// A call for the source's word that has had no answer for so long shows that the source is silent.
const SILENT_AFTER: Duration = Duration::from_millis(500);
/// A puller that is later than this with a call, or with noticing a silence, has been paused.
pub const MAX_LATENESS: Duration = Duration::from_millis(400);

/// There is one for each offer that a pull takes.
pub struct Listener {
    endpoint: Endpoint,
    source: SocketAddr,
    pub admission: Admission,
    state: Mutex<State>,
}

struct State {
    news: News,
    /// When the source must next be called, or be found silent.
    due_at: Instant,
    acquaintances: Acquaintances,
    has_committed: bool,
}

/// A listener's thread runs until this is dropped.
pub struct Listening {
    _stop: mpsc::Sender<()>,
}

impl Listener {
    pub fn new(link: &Link<'_>, admission: Admission) -> Self {
        let (news, acquaintances) = Default::default();
        let state = State { news, due_at: Instant::now(), acquaintances, has_committed: false };
        Self { endpoint: link.endpoint.clone(), source: link.peer, admission, state: state.into() }
    }

    pub fn is_for(&self, link: &Link<'_>, admission: Admission) -> bool {
        (self.source, self.admission) == (link.peer, admission)
    }

    pub fn start(self: &Arc<Self>) -> io::Result<Listening> {
        let (listener, (_stop, stopped)) = (self.clone(), mpsc::channel());
        std::thread::Builder::new().name("lb-listener".into()).spawn(move || listener.run(&stopped))?;
        Ok(Listening { _stop })
    }

    pub fn acquaintances(&self) -> Acquaintances {
        lock(&self.state).acquaintances.clone()
    }

    pub fn meet(&self, acquaintances: Acquaintances) {
        lock(&self.state).acquaintances = acquaintances;
    }

    /// From now on it listens only for the others' sake, and does not ask them. That would keep them from leaving.
    pub fn on_commit(&self) {
        lock(&self.state).has_committed = true;
    }

    pub fn news(&self) -> News {
        self.update(|state| state.news)
    }

    /// For a pull that has every block, and whose source is silent.
    pub fn lets_commit(&self) -> bool {
        let answers = self.ask_the_others();
        self.news().lets_commit(&answers)
    }

    fn run(&self, stopped: &mpsc::Receiver<()>) {
        loop {
            let (asked_at, acquaintances) = (Instant::now(), self.acquaintances());
            let next_at = asked_at + join_interval(acquaintances.others).min(IDLE_AFTER / 5);
            self.update(|state| state.due_at = asked_at + SILENT_AFTER);
            let request = wire::encode(&(self.admission.offer, acquaintances.are_any()));
            let mut call = self.endpoint.call(self.source, WORD, request);
            let answer = loop {
                match block_for(Pin::new(&mut call), SILENT_AFTER) {
                    _ if stopped.try_recv() == Err(TryRecvError::Disconnected) => return,
                    Some(answer) => break answer,
                    None => self.on_silence(),
                }
            };
            match word_in(answer) {
                Some(word) => {
                    self.update(|state| (state.news, state.due_at) = (News::from_the_source(word), next_at))
                }
                None => self.on_silence(),
            }
            let rest = next_at.saturating_duration_since(Instant::now());
            if stopped.recv_timeout(rest) != Err(RecvTimeoutError::Timeout) {
                return;
            }
        }
    }

    fn on_silence(&self) {
        let needs_the_others = self.update(|state| {
            state.news.on_silence();
            state.news.is_in_doubt() && !state.has_committed
        });
        if needs_the_others {
            self.ask_the_others();
        }
    }

    fn ask_the_others(&self) -> Vec<News> {
        let endpoint = self.endpoint.for_any_identity().with_timeout(SILENT_AFTER);
        let ask = |host| endpoint.call(host, NEWS, wire::encode(&self.admission.pass));
        let calls = Vec::from_iter(self.acquaintances().neighbours.into_iter().map(ask));
        let answers = Vec::from_iter(
            calls.into_iter().filter_map(|call| Some(wire::decode(&call.wait().ok()?).ok()?.0)),
        );
        self.update(|state| answers.iter().for_each(|&other| state.news.learn(other)));
        answers
    }

    /// Every use of the news first notes any pause, whichever thread is the first to wake from that.
    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = lock(&self.state);
        if state.due_at.elapsed() > MAX_LATENESS {
            state.news.on_lapse();
        }
        change(&mut state)
    }
}

/// `None` if the source has not answered.
fn word_in(answer: Result<bytes::Bytes, CallError>) -> Option<Word> {
    match answer {
        Ok(answer) => Some(wire::decode(&answer).map_or(Word::WITHDRAWN, |(word, _)| word)),
        Err(error) => is_without_the_offer(&error.failure).then_some(Word::WITHDRAWN),
    }
}

/// Whether the source has restarted, and may have no store yet, or has another version. A listing will tell.
pub fn is_without_the_offer(failure: &Failure) -> bool {
    use lanebreak::Refusal::{Forbidden, KeyMismatch, UnknownMethod, Untrusted, VersionMismatch};
    matches!(
        failure,
        Failure::Executed(Fault::Handler(_))
            | Failure::NotExecuted(
                UnknownMethod | Forbidden | KeyMismatch | Untrusted(_) | VersionMismatch { .. }
            )
    )
}
