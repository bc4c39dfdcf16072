//! The servers that a client's service has just now, and which of them holds a key.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use elsa::sync::FrozenMap;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, OptionFuture, Shared};
use lanebreak::Service;

use super::agreement::Agreement;
use super::remote::Remote;
use super::transport::Transport;
use crate::epoch::{Epoch, LEASE};
use crate::lock;

/// At least one, sorted by name. An empty service gets one with no name, whose calls fail with the reason why it is empty.
type Remotes = Arc<[Arc<Remote>]>;

pub(super) struct Servers {
    service: Service,
    /// A fixed list needs no agreement.
    may_change: bool,
    transport: Arc<Transport>,
    known: Mutex<Known>,
    /// The names that have been lent to the application, which may keep them after their servers have left.
    lent_names: FrozenMap<String, Box<str>>,
}

#[derive(Default)]
struct Known {
    members: Option<Arc<[String]>>,
    remotes: Remotes,
    epoch: Arc<Epoch>,
    /// With the time at which it was asked for.
    agreement: Option<(Instant, Shared<BoxFuture<'static, Arc<Agreement>>>)>,
}

impl Servers {
    pub fn new(service: Service, may_change: bool, transport: Arc<Transport>) -> Self {
        Self { service, may_change, transport, known: Mutex::default(), lent_names: FrozenMap::new() }
    }

    pub fn name_of(&self, remote: &Remote) -> &str {
        let name = &*remote.name;
        self.lent_names.get(name).unwrap_or_else(|| self.lent_names.insert(name.into(), name.into()))
    }

    pub fn now(&self) -> Remotes {
        self.known().remotes.clone()
    }

    /// The servers, with an agreement whose lease was running when this was called.
    pub async fn agreed(&self) -> (Remotes, Option<Arc<Agreement>>) {
        let (remotes, agreement, lapsed) = {
            let known = &mut *self.known();
            let lapsed = known.agreement.take_if(|(asked_at, _)| asked_at.elapsed() >= LEASE);
            let ask = || {
                (
                    Instant::now(),
                    Agreement::reach(known.remotes.clone(), known.epoch.clone()).boxed().shared(),
                )
            };
            (
                known.remotes.clone(),
                self.may_change.then(|| known.agreement.get_or_insert_with(ask).1.clone()),
                lapsed,
            )
        };
        drop(lapsed);
        let agreement = OptionFuture::from(agreement).await;
        if let Some(agreement) = &agreement {
            let epoch = &mut lock(&self.known).epoch;
            *epoch = std::cmp::max_by_key(epoch.clone(), agreement.epoch.clone(), |epoch| epoch.number);
        }
        (remotes, agreement)
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        loop {
            let (mut known, members) = (lock(&self.known), self.service.members());
            if known.members.as_ref().is_some_and(|known| Arc::ptr_eq(known, &members)) {
                return known;
            }
            let remote = |name: &str| match known.remotes.binary_search_by_key(&name, |remote| &remote.name) {
                Ok(index) => known.remotes[index].clone(),
                Err(_) => Arc::new(Remote::new(&self.service, name, self.transport.clone())),
            };
            let names = members.iter().map(String::as_str).chain(members.is_empty().then_some(""));
            (known.remotes, known.members) = (names.map(remote).collect(), Some(members));
            // Dropping a call can run any waker, so the lock goes first.
            let _outdated = known.agreement.take();
            drop(known);
        }
    }
}

/// The index of the server that owns `key`.
pub(super) fn place(remotes: &[Arc<Remote>], key: &[u8]) -> usize {
    (0..remotes.len()).max_by_key(|&index| remotes[index].member.bid(key)).unwrap_or_default()
}
