//! One task pings for all the streams that an endpoint has opened to one server, over a hundred in a call.
//!
//! Streams need pings when their application is not reading, or when their other calls are late. A call for each would then
//! make those later still. And a task for each would wait its turn behind them all, several times for every ping.

use std::collections::HashMap;
use std::future::pending;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use lanebreak::{Doubt, Failure, Method};
use tokio::runtime::{self, Handle};
use tokio::sync::{Notify, oneshot};
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, sleep_until};

use super::contact::Contact;
use super::{Client, retry_after};
use crate::task::Tied;
use crate::wire::{self, STREAMS_IN_A_PING, StreamId};

/// Between pings for a stream while none is answered.
const PING_AGAIN: Duration = Duration::from_millis(150);
/// The streams are scanned no more often than after this for each, which is some twenty times what that takes.
const REST_FOR_A_STREAM: Duration = Duration::from_micros(2);
/// The longest such rest, by which a ping may be late.
const MAX_REST: Duration = Duration::from_millis(30);

/// A runtime, a server, the role in which it is called, and whether the streams are patient.
type Route = (runtime::Id, Option<SocketAddr>, Method, Option<lanebreak::layers::RoleId>, bool);

/// Those of one endpoint.
type Pingers = Mutex<HashMap<Route, Weak<Pinger>>>;

/// Its streams own it.
struct Pinger {
    streams: Arc<Streams>,
    _task: Tied<()>,
}

#[derive(Default)]
struct Streams {
    roll: Mutex<Roll>,
    /// A ping is due sooner than the task was going to wake.
    wake_sooner: Notify,
}

#[derive(Default)]
struct Roll {
    members: HashMap<StreamId, Member>,
    next_scan: Option<Instant>,
    /// When the last ping that has been answered was made.
    heard_at: Option<Instant>,
}

struct Member {
    contact: Arc<Contact>,
    /// It has no ping before this, so that those which are not answered are spaced.
    rests_until: Instant,
    end: oneshot::Sender<Failure>,
}

/// Pings for a stream whenever its `contact` needs that. Returns once it is clear that none will be answered.
pub async fn ping_for(client: &Client, id: StreamId, contact: &Arc<Contact>) -> Failure {
    struct Joined(Arc<Pinger>, StreamId);

    impl Drop for Joined {
        fn drop(&mut self) {
            self.0.streams.roll().members.remove(&self.1);
        }
    }

    let (joined, (end, ended)) = (Joined(Pinger::of(client), id), oneshot::channel());
    joined.0.streams.add(id, Member { contact: contact.clone(), rests_until: Instant::now(), end });
    ended.await.unwrap_or(Failure::Unknown(Doubt::Closed))
}

impl Pinger {
    fn of(client: &Client) -> Arc<Self> {
        let route = (
            Handle::current().id(),
            client.peer.address(),
            client.method,
            client.endpoint.kept_role(),
            client.is_patient,
        );
        let pingers = client.endpoint.extension::<Pingers>();
        let mut pingers = pingers.lock().unwrap_or_else(PoisonError::into_inner);
        pingers.get(&route).and_then(Weak::upgrade).unwrap_or_else(|| {
            if pingers.len() == pingers.capacity() {
                pingers.retain(|_, pinger| pinger.strong_count() > 0);
            }
            let streams = Arc::<Streams>::default();
            // Otherwise it would go to the back of the queue after every 128 answers.
            let task = Tied::spawn_on(
                &Handle::current(),
                unconstrained(streams.clone().ping_when_due(client.clone())),
            );
            let pinger = Arc::new(Self { streams, _task: task });
            pingers.insert(route, Arc::downgrade(&pinger));
            pinger
        })
    }
}

impl Streams {
    fn add(&self, id: StreamId, member: Member) {
        let (mut roll, due_at) = (self.roll(), member.contact.ping_is_due_at());
        // An `Open` that has waited in an overload is old news of a server that the other streams show to live.
        roll.heard_at.inspect(|&heard_at| member.contact.heard.renew(heard_at));
        roll.members.insert(id, member);
        self.scan_by(&mut roll, due_at);
    }

    fn scan_by(&self, roll: &mut Roll, due_at: Instant) {
        if roll.next_scan.is_none_or(|next_scan| due_at < next_scan) {
            roll.next_scan = Some(due_at);
            self.wake_sooner.notify_one();
        }
    }

    /// In an overload a lost call's retry waits too. So a ping that is not answered is followed by others. Each is left to
    /// end by itself, since behind a long queue the answers to the later ones are what keeps a stream alive.
    async fn ping_when_due(self: Arc<Self>, client: Client) {
        // In an overload at this caller the items wait, or are shed and sent again. A stream's life must not.
        let client = Client { endpoint: client.endpoint.urgent(), ..client };
        let (mut pings, mut rests_until) = (FuturesUnordered::new(), Instant::now());
        loop {
            let next_scan = self.roll().next_scan.map(|due_at| due_at.max(rests_until));
            tokio::select! {
                biased;
                Some(()) = pings.next() => {}
                () = self.wake_sooner.notified() => {}
                () = async { if let Some(at) = next_scan { sleep_until(at).await } else { pending().await } } => {
                    let (due, rest) = self.take_due();
                    pings.extend(due.chunks(STREAMS_IN_A_PING).map(|due| self.ping(&client, due.to_vec())));
                    rests_until = Instant::now() + rest;
                }
            }
        }
    }

    /// The streams that need a ping now, and how long to rest after that.
    fn take_due(&self) -> (Vec<(StreamId, Arc<Contact>)>, Duration) {
        let (roll, now, mut due) = (&mut *self.roll(), Instant::now(), Vec::new());
        let due_times = roll.members.iter_mut().map(|(&id, member)| {
            let due_at = member.rests_until.max(member.contact.ping_is_due_at());
            if due_at <= now {
                member.rests_until = now + PING_AGAIN;
                due.push((id, member.contact.clone()));
            }
            due_at.max(member.rests_until)
        });
        roll.next_scan = due_times.min();
        (due, MAX_REST.min(REST_FOR_A_STREAM * roll.members.len() as u32))
    }

    async fn ping(&self, client: &Client, due: Vec<(StreamId, Arc<Contact>)>) {
        // An answer to any of them shows that both ways worked.
        let Some(news) = due.iter().map(|(_, contact)| contact.tell()).max() else { return };
        let (request, asked_at) = (wire::encode_ping(due.iter().map(|&(id, _)| id)), Instant::now());
        let call = news.on(client, asked_at).call(&client.peer, client.method, request);
        let (answer, mut roll) = (call.await, self.roll());
        let forgotten = match answer.map_err(|error| retry_after(&error.failure)) {
            Ok(answer) => Vec::from_iter(wire::decode_streams(&answer)),
            // The next is due soon in any case.
            Err(Ok(_)) => return,
            Err(Err(failure)) => return due.iter().for_each(|&(id, _)| roll.end(id, failure.clone())),
        };
        roll.heard_at = roll.heard_at.max(Some(asked_at));
        for (id, contact) in due {
            if forgotten.contains(&id) {
                roll.end(id, Failure::Unknown(Doubt::SessionLost));
            } else if let Some(member) = roll.members.get_mut(&id) {
                contact.handle_answer(asked_at, asked_at);
                member.rests_until = asked_at;
                self.scan_by(&mut roll, contact.ping_is_due_at());
            }
        }
    }

    fn roll(&self) -> MutexGuard<'_, Roll> {
        self.roll.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Roll {
    fn end(&mut self, id: StreamId, failure: Failure) {
        self.members.remove(&id).map(|member| member.end.send(failure));
    }
}

#[cfg(test)]
#[path = "pinger_tests.rs"]
mod tests;
