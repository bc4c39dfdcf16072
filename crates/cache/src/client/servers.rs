//! The servers that a client's service has just now, and which of them holds a key.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use elsa::sync::FrozenMap;
use lanebreak::Service;

use super::remote::Remote;
use super::transport::Transport;
use crate::lock;
use crate::ownership::Origin;

/// At least one, sorted by name. An empty service gets one with no name, whose calls fail with the reason why it is empty.
/// It is the same `Arc` for as long as the members stay.
pub(super) type Remotes = Arc<[Arc<Remote>]>;

pub(super) struct Servers {
    service: Service,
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
}

impl Servers {
    pub fn new(service: Service, may_change: bool, transport: Arc<Transport>) -> Self {
        Self { service, may_change, transport, known: Mutex::default(), lent_names: FrozenMap::new() }
    }

    pub fn name_of(&self, remote: &Remote) -> &str {
        let name = &*remote.name;
        self.lent_names.get(name).unwrap_or_else(|| self.lent_names.insert(name.into(), name.into()))
    }

    pub fn origin(&self) -> Origin {
        match self.service.members().iter().all(|name| name.parse::<SocketAddr>().is_ok()) {
            _ if self.may_change => Origin::Service,
            true => Origin::Addresses,
            false => Origin::Names,
        }
    }

    /// Whether the member's name may come to lead to another server.
    pub fn is_replaceable(&self, remote: &Remote) -> bool {
        self.may_change || remote.name.parse::<SocketAddr>().is_err()
    }

    pub fn now(&self) -> Remotes {
        let (mut known, members) = (lock(&self.known), self.service.members());
        if known.members.as_ref().is_none_or(|known| !Arc::ptr_eq(known, &members)) {
            let remote = |name: &str| match known.remotes.binary_search_by_key(&name, |remote| &remote.name) {
                Ok(index) => known.remotes[index].clone(),
                Err(_) => Arc::new(Remote::new(&self.service, name, self.transport.clone())),
            };
            let names = members.iter().map(String::as_str).chain(members.is_empty().then_some(""));
            (known.remotes, known.members) = (names.map(remote).collect(), Some(members));
        }
        known.remotes.clone()
    }
}

/// The index of the server that owns `key`.
pub(super) fn place(remotes: &[Arc<Remote>], key: &[u8]) -> usize {
    (0..remotes.len()).max_by_key(|&index| remotes[index].member.bid(key)).unwrap_or_default()
}
