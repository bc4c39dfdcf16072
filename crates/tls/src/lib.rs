//! Lanebreak's certificates. Applications use them through `lanebreak::Builder::certificate`.
//!
//! Mutual TLS 1.3, on TCP at the endpoint's own port, agrees a **pair key** for one caller and one server. The connection then
//! ends, and the usual hello goes on under that key. The express lane knows only [`PairKeys`], and never waits for this crate.
//!
//! A caller with no pair key sends its hello under a key that nobody holds. A live server rejects that, as a restarted one rejects
//! its predecessor's key. **A reject is what starts TLS**, so a dead host draws no TLS.
//!
//! | Module | Owns |
//! |---|---|
//! | `pem`, `source`, `files` | Reading the files, and which version of each is in use |
//! | `certificate`, `signature`, `der` | What one certificate says, and who has signed it |
//! | `trust`, `constraints`, `revocations` | Whether a chain is accepted |
//! | `demands` | What a call asks of its server's certificate |
//! | `exchange`, `verifier` | One connection, at either end |
//! | `servers`, `callers` | The pair keys with which we call, and those that we accept |
//! | `listener` | Which of the TCP port's connections are for TLS |
//! | `tasks` | The threads |

mod callers;
mod certificate;
mod constraints;
mod demands;
mod der;
mod exchange;
mod files;
mod listener;
mod pem;
mod revocations;
mod servers;
mod signature;
mod source;
mod tasks;
mod trust;
mod verifier;

use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::SystemTime;

use lanebreak_proto::{Credential, KeyId, PairKeys, Refusal, RoleId};

use self::callers::Callers;
pub use self::demands::{BadIdentity, check_identity};
use self::demands::{Demand, Demands};
pub use self::files::Paths;
use self::files::{Files, InUse};
use self::servers::Servers;
pub use self::source::{FileError, FileSystem};
pub use self::tasks::{Host, Threads};

/// One endpoint's certificates and pair keys.
pub struct Tls {
    files: Files,
    demands: Demands,
    servers: Servers,
    callers: Callers,
    /// As a caller and as a server, the handshakes that succeeded and those that failed.
    handshakes: [[AtomicU64; 2]; 2],
}

/// What [`Tls`] holds and has done.
#[derive(Clone, Debug)]
pub struct Summary {
    /// This endpoint's own, if its certificate has one.
    pub identity: Option<String>,
    /// The end of its certificate.
    pub expires_at: SystemTime,
    /// Why peers with the same files would refuse that certificate, or why newer files are not in use.
    pub complaint: Option<String>,
    /// How many pair keys it has as a caller, and as a server.
    pub pair_keys: [usize; 2],
    /// As a caller and as a server, how many handshakes have succeeded and how many have failed.
    pub handshakes: [[u64; 2]; 2],
}

impl Tls {
    /// Reads the files. Calls with no demand of their own ask for `server_identity`, if there is one.
    pub fn new(
        paths: Paths,
        system: FileSystem,
        server_identity: Option<&str>,
    ) -> Result<Arc<Self>, FileError> {
        Ok(Arc::new(Self {
            files: Files::open(paths, system)?,
            demands: Demands::new(server_identity.map_or(Demand::Any, Demand::of)),
            servers: Servers::default(),
            callers: Callers::default(),
            handshakes: Default::default(),
        }))
    }

    /// Its state now.
    pub fn summary(&self) -> Summary {
        let InUse { own, expires_at, complaint, .. } = &*self.files.in_use();
        Summary {
            identity: own.names.first().map(|name| name.to_string()),
            expires_at: *expires_at,
            complaint: complaint.clone(),
            pair_keys: [self.servers.len(), self.callers.len()],
            handshakes: self.handshakes.each_ref().map(|end| end.each_ref().map(|it| it.load(Relaxed))),
        }
    }

    /// The end of its own certificate, or of an issuer's.
    pub fn expires_at(&self) -> SystemTime {
        self.files.in_use().expires_at
    }

    /// The names and the end of the certificate with which `server` has agreed a key.
    pub fn certificate_of(&self, server: SocketAddr) -> Option<(Vec<String>, SystemTime)> {
        let chain = self.servers.chain_of(server)?;
        Some((chain.names.iter().map(|name| name.to_string()).collect(), chain.expires_at))
    }

    /// Whether it has agreed keys at each end.
    fn ends_used(&self) -> [bool; 2] {
        self.handshakes.each_ref().map(|[agreed, _]| agreed.load(Relaxed) > 0)
    }

    fn count(&self, end: trust::End, has_failed: bool) {
        self.handshakes[end as usize][usize::from(has_failed)].fetch_add(1, Relaxed);
    }
}

impl PairKeys for Tls {
    fn of_caller(&self, on_the_wire: u32) -> Option<Arc<Credential>> {
        self.callers.find(on_the_wire)
    }

    fn of_server(&self, role: Option<RoleId>, peer: SocketAddr) -> Option<Arc<Credential>> {
        self.servers.find(peer, &self.demands.of(role)?)
    }

    fn on_reject(&self, role: Option<RoleId>, peer: SocketAddr, key: KeyId) -> Refusal {
        match self.demands.of(role) {
            Some(demand) => self.servers.on_reject(peer, &demand, key),
            None => {
                Refusal::Untrusted("this endpoint has called too many names since; call again by name".into())
            }
        }
    }

    fn role_for_host(&self, host: &str) -> Option<RoleId> {
        self.demands.role_for_host(host)
    }

    fn role_for_identity(&self, identity: Option<&str>) -> RoleId {
        self.demands.role_for_identity(identity)
    }
}

impl std::fmt::Debug for Tls {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Tls").finish_non_exhaustive()
    }
}

fn read<T>(lock: &RwLock<T>) -> RwLockReadGuard<'_, T> {
    lock.read().unwrap_or_else(PoisonError::into_inner)
}

fn write<T>(lock: &RwLock<T>) -> RwLockWriteGuard<'_, T> {
    lock.write().unwrap_or_else(PoisonError::into_inner)
}

/// Parses `bytes` as each kind of file, and as a stranger's certificate.
#[cfg(fuzzing)]
pub fn parse_anything(bytes: &[u8]) {
    _ = (pem::private_key(bytes), revocations::Crls::new(bytes));
    let chain = pem::certificates(bytes).unwrap_or_else(|_| vec![bytes.to_vec().into()]);
    let authorities = chain.iter().filter_map(|der| trust::Authority::new(der.clone()).ok()).collect();
    _ = trust::Trust::new(authorities, Arc::default()).verify(&chain, trust::End::Caller);
}
