//! A unary call that has a backup. The whole call is hedged: that a server has answered one of a stream's Lanebreak calls
//! says nothing of how the stream will end.

use std::ops::Range;
use std::pin::pin;
use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{Either, select};
use lanebreak::layers::HedgePolicy;
use lanebreak::{Choice, Endpoint, MAX_TIMEOUT, Outcome, WithBackup};
use tokio::time::{Instant, sleep};
use tonic::Status;

use super::known_servers::KnownServers;
use super::legs::{HedgeId, Leg, ServerId};
use super::watcher::Watcher;
use super::{Answer, Call, Peer};
use crate::status::outcome;

/// A peer that is silent for this long is away, and the budget does not apply to its late calls.
const LATE_SILENCE: Duration = Duration::from_millis(50);
/// The same for a call that is not yet late. One that has the time sits out a short pause.
const EARLY_SILENCE: Range<Duration> = Duration::from_millis(200)..Duration::from_millis(900);
/// A call that ends sooner, and is not late, costs no ping.
const WATCH_AFTER: Duration = Duration::from_millis(25);
/// A hedge that the budget has denied asks again after as long as its call has taken, but no later than this.
const MAX_RECHECK: Duration = Duration::from_millis(500);

/// Calls `peer`, and `backup` too if that is late or the transport fails it. Each is called at most once, and the first success
/// wins. The outcome is "not executed" only if that is true of both.
pub async fn hedge(call: &Call, endpoint: &Endpoint, peer: &Peer, backup: &Peer) -> Answer {
    let began = Instant::now();
    let pair = Pair { call, endpoint, id: HedgeId::generate(), began, second_left: OnceLock::new() };
    let first = pin!(pair.call_peer(peer).map(Some));
    let second = pin!(pair.call_backup(peer, backup));
    let (preferred, other) = match select(first, pin!(needs_backup(call, endpoint, peer))).await {
        Either::Left((answer, _)) if answer.as_ref().is_some_and(is_handlers) => (answer, None),
        Either::Left((answer, _)) => (answer, second.await),
        Either::Right(((), first)) => match select(first, second).await {
            Either::Left((Some(answer), _)) | Either::Right((Some(answer), _)) if is_success(&answer) => {
                (Some(answer), None)
            }
            Either::Left((answer, second)) => (answer, second.await),
            Either::Right((answer, first)) => (first.await, answer),
        },
    };
    let too_new = [(&other, backup), (&preferred, peer)]
        .into_iter()
        .find_map(|(answer, whom)| ServerId::in_refusal(&answer.as_ref()?.trailers).map(|_| whom));
    let mut answer = other.into_iter().chain(preferred).max_by_key(surety).expect("the peer was called");
    if let Some(whom) = too_new.filter(|_| outcome(&answer.trailers) == Some(Outcome::NotExecuted)) {
        answer = call.make(endpoint, whom).await;
    }
    if is_success(&answer) {
        with_policy(endpoint, |policy| policy.sample(began.elapsed()));
    }
    answer
}

/// [`hedge`] between two members of a service. If neither has executed the call because they are away, it moves on to others.
pub async fn hedge_among(call: &Call, endpoint: &Endpoint, service: &WithBackup) -> Answer {
    let (began, mut members) = (Instant::now(), service.members());
    while members.0.address().is_ok() && began.elapsed() < MAX_TIMEOUT {
        let answer = try_on(call, &endpoint.fail_fast(), &members).await;
        if outcome(&answer.trailers) != Some(Outcome::NotExecuted) || members.0.address().is_ok() {
            return answer;
        }
        members = service.members();
    }
    // All are away, and this waits for one to return.
    try_on(call, endpoint, &members).await
}

async fn try_on(call: &Call, endpoint: &Endpoint, (peer, backup): &(Choice, Option<Choice>)) -> Answer {
    match backup {
        Some(backup) => hedge(call, endpoint, peer, backup).await,
        None => call.make(endpoint, peer).await,
    }
}

fn is_handlers(answer: &Answer) -> bool {
    outcome(&answer.trailers).is_none()
}

fn is_success(answer: &Answer) -> bool {
    answer.trailers.get(Status::GRPC_STATUS).is_some_and(|code| code == "0")
}

/// How surely it says that a handler ran. A success comes before all.
fn surety(answer: &Answer) -> u8 {
    match outcome(&answer.trailers) {
        Some(Outcome::NotExecuted) => 0,
        Some(Outcome::Unknown) => 1,
        Some(Outcome::Executed) => 2,
        None => 3 + u8::from(is_success(answer)),
    }
}

/// The two legs of one call. A server that has both addresses may restart between them, and its successor would not know of the
/// leg that has run.
struct Pair<'a> {
    call: &'a Call,
    endpoint: &'a Endpoint,
    id: HedgeId,
    began: Instant,
    /// When the second leg was first sent to a server that may run it.
    second_left: OnceLock<Instant>,
}

impl Pair<'_> {
    /// Once the second leg has left, the first runs only on a server that was up by then.
    async fn call_peer(&self, peer: &Peer) -> Answer {
        let known = self.endpoint.extension::<KnownServers>();
        let up_by = || self.second_left.get().copied();
        self.call_leg(peer, known.at(peer), up_by, |server| known.insert(peer, server)).await
    }

    /// The second leg runs only on a server that was up when the call began. `None` if the backup is only another name for the
    /// peer's address.
    async fn call_backup(&self, peer: &Peer, backup: &Peer) -> Option<Answer> {
        let pinger = self.endpoint.with_timeout(self.call.time_left().unwrap_or(Duration::MAX));
        let [to_peer, mut to_backup] = [peer, backup].map(|whom| pinger.ping(whom, ""));
        let _ = (&mut to_backup).await;
        if to_peer.peer().is_some() && to_peer.peer() == to_backup.peer() {
            return None;
        }
        let on_leaving = |_| _ = self.second_left.set(Instant::now());
        Some(self.call_leg(backup, ServerId::default(), || Some(self.began), on_leaving).await)
    }

    /// Sends a leg for `server`. If another answers, and was `up_by` the time given, it sends the leg for that one.
    async fn call_leg(
        &self,
        peer: &Peer,
        mut server: ServerId,
        up_by: impl Fn() -> Option<Instant>,
        on_readdressed: impl Fn(ServerId),
    ) -> Answer {
        let mut first_refusal = None;
        loop {
            let (leg, asked_at) = (Leg { id: self.id, server }, Instant::now());
            let answer = self.call.make_as(Some(leg), self.endpoint, peer).await;
            let Some((found, age)) = ServerId::in_refusal(&answer.trailers) else { return answer };
            if asked_at >= *first_refusal.get_or_insert_with(Instant::now) + MAX_TIMEOUT {
                return answer;
            }
            match up_by().filter(|up_by| age < up_by.elapsed()) {
                None => {
                    server = found;
                    on_readdressed(server);
                }
                // It may only seem too new because its refusal was slow to come.
                Some(up_by) if age >= asked_at - up_by => sleep(WATCH_AFTER).await,
                Some(_) => return answer,
            }
        }
    }
}

/// Returns once the backup may be called: the call is late and the budget allows it, or its peer is silent.
async fn needs_backup(call: &Call, endpoint: &Endpoint, peer: &Peer) {
    let (began, timeout) = (Instant::now(), call.time_left().unwrap_or(Duration::MAX));
    with_policy(endpoint, HedgePolicy::earn);
    let delay = with_policy(endpoint, |policy| policy.delay()).min(timeout / 2);
    sleep(delay.min(WATCH_AFTER)).await;
    let watcher = Watcher::of(endpoint, peer);
    // How much longer the peer would have to be silent.
    let short_of = |silence: Duration| silence.checked_sub(watcher.silence()).filter(|left| !left.is_zero());
    while let Some(until_late) = delay.checked_sub(began.elapsed()) {
        let Some(left) = short_of((timeout / 8).clamp(EARLY_SILENCE.start, EARLY_SILENCE.end)) else {
            return;
        };
        sleep(left.min(until_late)).await;
    }
    while !with_policy(endpoint, HedgePolicy::try_spend)
        && let Some(left) = short_of(LATE_SILENCE.min(timeout / 4))
    {
        sleep(if watcher.silence().is_zero() {
            began.elapsed().min(timeout / 8).min(MAX_RECHECK)
        } else {
            left
        })
        .await;
    }
}

fn with_policy<T>(endpoint: &Endpoint, ask: impl FnOnce(&mut HedgePolicy) -> T) -> T {
    ask(&mut endpoint.extension::<Mutex<HedgePolicy>>().lock().unwrap_or_else(PoisonError::into_inner))
}
