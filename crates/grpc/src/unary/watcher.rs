//! One task pings a peer for all of an endpoint's hedged calls that wait for it. Pings of their own would saturate their thread.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Duration;

use lanebreak::{Endpoint, Failure, Refusal};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{Peer, key_of};

const PING_INTERVAL: Duration = Duration::from_millis(25);
/// Silence is counted in these, and not by the clock, so that a pause of this process is not held against the peer.
const TICK: Duration = Duration::from_millis(5);

type Watchers = Mutex<HashMap<String, Weak<Watcher>>>;

/// Its calls own it.
pub struct Watcher {
    silence: watch::Receiver<Duration>,
    _task: JoinSet<()>,
}

impl Watcher {
    pub fn of(endpoint: &Endpoint, peer: &Peer) -> Arc<Self> {
        let key = key_of(peer);
        let peer: Box<Peer> = match peer.to_peer() {
            lanebreak::Peer::Address(address) => Box::new(address),
            lanebreak::Peer::Name(name) => Box::new(name.to_owned()),
            lanebreak::Peer::Service(member) => Box::new(member.clone()),
        };
        let watchers = endpoint.extension::<Watchers>();
        let mut watchers = watchers.lock().unwrap_or_else(PoisonError::into_inner);
        watchers.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            if watchers.len() == watchers.capacity() {
                watchers.retain(|_, watcher| watcher.strong_count() > 0);
            }
            let ((report, silence), mut task) = (watch::channel(Duration::ZERO), JoinSet::new());
            task.spawn(ping(endpoint.fail_fast(), peer, report));
            let watcher = Arc::new(Self { silence, _task: task });
            watchers.insert(key, Arc::downgrade(&watcher));
            watcher
        })
    }

    /// For how long the peer has answered no ping. That is for ever if it is suspect, or takes no calls.
    pub fn silence(&self) -> Duration {
        *self.silence.borrow()
    }
}

async fn ping(endpoint: Endpoint, peer: Box<Peer>, silence: watch::Sender<Duration>) {
    loop {
        let mut ping = pin!(endpoint.ping(&*peer, ""));
        let answer = loop {
            match timeout(TICK, &mut ping).await {
                Ok(answer) => break answer.map_err(|error| error.failure),
                Err(_) => silence.send_modify(|silence| *silence = silence.saturating_add(TICK)),
            }
        };
        match answer {
            Ok(_) | Err(Failure::NotExecuted(Refusal::Overloaded { .. })) => _ = silence.send(Duration::ZERO),
            Err(Failure::NotExecuted(refusal)) if refusal.shows_peer_away() => {
                _ = silence.send(Duration::MAX)
            }
            Err(_) => {}
        }
        sleep(PING_INTERVAL).await;
    }
}
