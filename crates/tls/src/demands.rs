//! What a call asks of its server's certificate. The express lane carries that as a role, which is a number from here.
//!
//! What must stay true: a number never stands for two demands. A call whose number has been forgotten is refused.

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, RwLock};

use lanebreak_proto::RoleId;
use rustls::pki_types::DnsName;

use crate::trust::Verified;
use crate::{read, write};

pub const SPIFFE: &str = "spiffe://";
/// The SPIFFE standard's limit.
const MAX_SPIFFE_BYTES: usize = 2_048;
/// Host names may come from strangers. After so many new ones, those that were not used meanwhile are forgotten.
const HOSTS_PER_SWEEP: u32 = 65_536;
/// The number of [`Demand::Any`].
const ANY: u32 = 0;
/// A number that is never given out, so its calls are refused.
const NONE: u32 = RoleId::MAX_DEMANDS - 1;

/// Text that no certificate could have as its identity.
#[derive(Debug, thiserror::Error)]
#[error(
    "an identity is a DNS name, or a SPIFFE ID such as spiffe://example.org/trainer, with no wildcard or port"
)]
pub struct BadIdentity;

/// Whether `text` is a SPIFFE ID or a DNS name. Neither has a character that needs escaping in a log or a header.
pub fn check_identity(text: &str) -> Result<(), BadIdentity> {
    let is_plain = |part: &str| {
        !["", ".", ".."].contains(&part)
            && part.bytes().all(|it| it.is_ascii_alphanumeric() || b".-_".contains(&it))
    };
    let is_good = match text.strip_prefix(SPIFFE) {
        Some(rest) => text.len() <= MAX_SPIFFE_BYTES && rest.split('/').all(is_plain),
        None => DnsName::try_from(text).is_ok(),
    };
    is_good.then_some(()).ok_or(BadIdentity)
}

#[derive(Clone, Debug, PartialEq)]
pub enum Demand {
    /// Whatever the CA has issued.
    Any,
    SpiffeId(Arc<str>),
    Host(Arc<str>),
}

impl Demand {
    pub fn of(identity: &str) -> Self {
        if identity.starts_with(SPIFFE) { Self::SpiffeId(identity.into()) } else { Self::host(identity) }
    }

    fn host(name: &str) -> Self {
        Self::Host(name.strip_suffix('.').unwrap_or(name).into())
    }

    pub fn is_met_by(&self, server: &Verified) -> bool {
        match self {
            Self::Any => true,
            Self::SpiffeId(id) => *server.names[0] == **id,
            // webpki's own check wants two labels after a wildcard, and a pod's short name in Kubernetes has one.
            Self::Host(host) => {
                let domain = host.split_once('.').map(|(_, domain)| domain);
                let fits = |name: &str| match name.strip_prefix("*.") {
                    Some(rest) => domain.is_some_and(|domain| rest.eq_ignore_ascii_case(domain)),
                    None => name.eq_ignore_ascii_case(host),
                };
                DnsName::try_from(&**host).is_ok() && server.names.iter().any(|name| fits(name))
            }
        }
    }

    /// What to tell a call if `server` does not meet it.
    pub fn complaint(&self, server: &Verified) -> String {
        let (Self::SpiffeId(wanted) | Self::Host(wanted)) = self else { return String::new() };
        let names = server.names[..server.names.len().min(4)].join(", ");
        format!(
            "the peer's certificate is for {names}, and not for {wanted}; check the address, or set `server_identity`"
        )
    }
}

pub struct Demands {
    /// For a call that has none of its own.
    default: Demand,
    table: RwLock<Table>,
}

#[derive(Default)]
struct Table {
    /// By whether the application gave it as an identity, and then by its text. Those that it gave are never forgotten.
    numbers: [HashMap<Box<str>, Arc<Entry>>; 2],
    by_number: HashMap<u32, Arc<Entry>>,
    latest: u32,
}

struct Entry {
    number: u32,
    demand: Demand,
    is_used: AtomicBool,
}

impl Entry {
    fn note_use(&self) -> &Self {
        if !self.is_used.load(Relaxed) {
            self.is_used.store(true, Relaxed);
        }
        self
    }
}

impl Demands {
    pub fn new(default: Demand) -> Self {
        Self { default, table: RwLock::default() }
    }

    pub fn of(&self, role: Option<RoleId>) -> Option<Demand> {
        match role.and_then(RoleId::as_demand) {
            None => Some(self.default.clone()),
            Some(ANY) => Some(Demand::Any),
            Some(number) => Some(read(&self.table).by_number.get(&number)?.note_use().demand.clone()),
        }
    }

    /// `None` if the endpoint demands one identity of all servers.
    pub fn role_for_host(&self, host: &str) -> Option<RoleId> {
        (self.default == Demand::Any).then(|| role(self.number(host, false)))
    }

    pub fn role_for_identity(&self, identity: Option<&str>) -> RoleId {
        role(identity.map_or(ANY, |identity| self.number(identity, true)))
    }

    fn number(&self, text: &str, is_identity: bool) -> u32 {
        let find = |table: &Table| Some(table.numbers[usize::from(is_identity)].get(text)?.note_use().number);
        if let Some(number) = find(&read(&self.table)) {
            return number;
        }
        let mut table = write(&self.table);
        find(&table).unwrap_or_else(|| table.add(text, is_identity))
    }
}

impl Table {
    fn add(&mut self, text: &str, is_identity: bool) -> u32 {
        let number = self.latest + 1;
        if number == NONE {
            return NONE;
        }
        if number.is_multiple_of(HOSTS_PER_SWEEP) {
            for (_, entry) in self.numbers[0].extract_if(|_, entry| !entry.is_used.swap(false, Relaxed)) {
                self.by_number.remove(&entry.number);
            }
        }
        let demand = if is_identity { Demand::of(text) } else { Demand::host(text) };
        let entry = Arc::new(Entry { number, demand, is_used: true.into() });
        self.numbers[usize::from(is_identity)].insert(text.into(), entry.clone());
        self.by_number.insert(number, entry);
        self.latest = number;
        number
    }
}

fn role(number: u32) -> RoleId {
    RoleId::of_demand(number).expect("no number passes `NONE`")
}

#[cfg(test)]
#[path = "demands_tests.rs"]
mod tests;
