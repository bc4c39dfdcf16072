//! An endpoint's certificate: its settings, and its ties to the lanes. `lanebreak-tls` does the rest.

use std::env;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Instant, SystemTime};

use lanebreak_proto::{Key, Keys, SharedKeys};
use lanebreak_tls::{FileSystem, Host, Paths, Summary, Tls, check_identity};

use crate::base::key_paths;
use crate::base::paths;
use crate::base::threads::Hook;
use crate::calling::found::KeptRole;
use crate::lanes::express::{Command, Lanes};
use crate::lanes::roles::certified::Certified;
use crate::{BindError, Builder, Endpoint, Role};

/// The settings as they were given.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Given {
    certificate: Option<PathBuf>,
    private_key: Option<PathBuf>,
    ca: Option<PathBuf>,
    crl: Option<PathBuf>,
    server_identity: Option<String>,
    shared_keys: Option<SharedKeys>,
}

/// Each of these settings that is not given is taken from the environment, as `LANEBREAK_CERTIFICATE` and so on, unless the builder
/// is given keys and none of these.
impl Builder {
    /// Proves who this endpoint is by the certificate in this PEM file, which also has any intermediate ones. It needs
    /// [`private_key`](Self::private_key) and [`ca`](Self::ca) too. All of these files are followed as they are renewed.
    ///
    /// The endpoint then also listens on TCP at its port, and takes no shared key unless [`shared_keys`](Self::shared_keys) says so.
    pub fn certificate(mut self, path: impl Into<PathBuf>) -> Self {
        self.certificates.certificate = Some(path.into());
        self
    }

    /// The PEM file with the [certificate](Self::certificate)'s key, which may be the same file.
    pub fn private_key(mut self, path: impl Into<PathBuf>) -> Self {
        self.certificates.private_key = Some(path.into());
        self
    }

    /// The PEM file with the CAs whose certificates are accepted, from callers and from servers.
    pub fn ca(mut self, path: impl Into<PathBuf>) -> Self {
        self.certificates.ca = Some(path.into());
        self
    }

    /// A file of revocation lists. A certificate that one lists stops working within seconds, in open sessions too.
    pub fn crl(mut self, path: impl Into<PathBuf>) -> Self {
        self.certificates.crl = Some(path.into());
        self
    }

    /// What [`Endpoint::with_server_identity`] does, for every call that has no other demand.
    pub fn server_identity(mut self, identity: impl Into<String>) -> Self {
        self.certificates.server_identity = Some(identity.into());
        self
    }

    /// Keeps shared keys in use beside the [certificate](Self::certificate), while a running fleet moves from them.
    pub fn shared_keys(mut self, stage: SharedKeys) -> Self {
        self.certificates.shared_keys = Some(stage);
        self
    }

    /// For a command, which should fail before it has done anything: takes these settings from the environment now, reads their files,
    /// and has `give_keys` run if the endpoint will need shared keys.
    #[doc(hidden)]
    pub fn with_keys_if_needed(
        mut self,
        give_keys: fn(Self) -> Result<Self, BindError>,
    ) -> Result<Self, BindError> {
        self.certificates = self.certificates.or_from_environment()?;
        let needs_keys = self.certificates.clone().prepare(false)?.is_none_or(|it| it.keys().is_none());
        if needs_keys { give_keys(self) } else { Ok(self) }
    }
}

impl Given {
    /// Reads the files, if the endpoint is to have a certificate.
    pub fn prepare(self, has_keys: bool) -> Result<Option<Prepared>, BindError> {
        let given = if has_keys && self == Self::default() { self } else { self.or_from_environment()? };
        let refuse = |complaint: &str| Err(BindError::Setting(complaint.into()));
        let shared_keys = given.shared_keys.unwrap_or_default();
        let lasting = |path: &PathBuf| paths::lasting_path(path).unwrap_or_else(|_| path.clone());
        let (Some(certificate), Some(private_key), Some(ca)) =
            (&given.certificate, &given.private_key, &given.ca)
        else {
            return match given == Self::default() {
                true => Ok(None),
                false => refuse(
                    "certificates need all three of `certificate`, `private_key` and `ca`, or of LANEBREAK_CERTIFICATE, \
                     LANEBREAK_PRIVATE_KEY and LANEBREAK_CA",
                ),
            };
        };
        if [certificate, private_key, ca]
            .into_iter()
            .chain(&given.crl)
            .any(|path| path.to_string_lossy().contains("-----"))
        {
            // An error about a missing file would print the key.
            return refuse(
                "`certificate`, `private_key`, `ca` and `crl` are the paths of PEM files, and not their text",
            );
        }
        if has_keys && shared_keys == SharedKeys::Refuse {
            return refuse(
                "an endpoint with a certificate takes no keys, unless `shared_keys` is `call` or `accept`",
            );
        }
        if given.server_identity.is_some() && shared_keys == SharedKeys::Call {
            return refuse(
                "a shared key proves no `server_identity`, so `shared_keys` cannot be `call` beside that",
            );
        }
        given.server_identity.as_deref().map(check).transpose()?;
        let [certificate, private_key, ca] = [certificate, private_key, ca].map(lasting);
        let paths = Paths { certificate, private_key, ca, crl: given.crl.as_ref().map(lasting) };
        let tls = Tls::new(paths, FILE_SYSTEM, given.server_identity.as_deref());
        let tls =
            tls.map_err(|it| BindError::CertificateFile { what: it.what, path: it.path, reason: it.reason })?;
        Ok(Some(Prepared { tls, shared_keys, has_demand: given.server_identity.is_some() }))
    }

    /// A variable that is empty counts as unset.
    fn or_from_environment(self) -> Result<Self, BindError> {
        let variable = |name: &str| env::var_os(name).filter(|value| !value.is_empty());
        let path = |given: Option<PathBuf>, name| given.or_else(|| variable(name).map(PathBuf::from));
        let text = |name| variable(name).map(|value| value.to_string_lossy().into_owned());
        let stage = || text("LANEBREAK_SHARED_KEYS").map(|text| text.parse());
        let shared_keys = self.shared_keys.map(Ok).or_else(stage).transpose();
        Ok(Self {
            certificate: path(self.certificate, "LANEBREAK_CERTIFICATE"),
            private_key: path(self.private_key, "LANEBREAK_PRIVATE_KEY"),
            ca: path(self.ca, "LANEBREAK_CA"),
            crl: path(self.crl, "LANEBREAK_CRL"),
            server_identity: self.server_identity.or_else(|| text("LANEBREAK_SERVER_IDENTITY")),
            shared_keys: shared_keys.map_err(|complaint: &str| BindError::Setting(complaint.into()))?,
        })
    }
}

fn check(identity: &str) -> Result<(), BindError> {
    check_identity(identity)
        .map_err(|error| BindError::Setting(format!("cannot demand {identity:?} of a server: {error}")))
}

const FILE_SYSTEM: FileSystem = FileSystem {
    read: |path| paths::read_afresh(noted(path)),
    metadata: |path| paths::metadata_afresh(noted(path)),
};

/// A file server neither serves nor replaces these files, as it does not a key file.
fn noted(path: &Path) -> &Path {
    key_paths::note(path);
    path
}

/// A certificate whose endpoint has yet to start.
pub(crate) struct Prepared {
    tls: Arc<Tls>,
    pub shared_keys: SharedKeys,
    has_demand: bool,
}

impl Prepared {
    /// What stands in for the endpoint's shared keys, if it is to have none.
    pub fn keys(&self) -> Option<Keys> {
        (self.shared_keys == SharedKeys::Refuse).then(|| Key::generate().into())
    }

    /// Has `start` make the endpoint, and serves its TCP port.
    pub fn start(
        &self,
        keys: &Keys,
        start: impl Fn(&Keys) -> Result<Endpoint, BindError>,
    ) -> Result<Endpoint, BindError> {
        let keys = keys.clone().with_pairs(Some((self.tls.clone(), self.shared_keys)));
        let endpoint = start(&keys)?;
        let lanes = endpoint.lanes();
        let listener = lanes.tcp.take_listener().expect("an endpoint with a certificate has bound one");
        let carrier = lanes.tcp.carries.then(|| lanes.settings.carrier.clone());
        let host =
            Arc::new(Ties { lanes: Arc::downgrade(lanes), hook: lanes.settings.on_thread_start.clone() });
        let threads = self.tls.start((listener, carrier), lanes.address.ip(), lanes.settings.cores, host);
        let threads = threads.map_err(BindError::Threads)?;
        lanes.keyring.certified.get_or_init(|| Certified {
            tls: self.tls.clone(),
            threads,
            shared_keys: self.shared_keys,
            has_demand: self.has_demand,
        });
        Ok(endpoint)
    }
}

/// It only queues commands, so that TLS's threads never make a pass, and so never run a waker or a handler.
struct Ties {
    lanes: Weak<Lanes>,
    hook: Hook<Role>,
}

impl Host for Ties {
    fn on_thread_start(&self) {
        (self.hook)(Role::Worker);
    }

    fn on_tls_ended(&self, peer: SocketAddr) {
        if let Some(lanes) = self.lanes.upgrade() {
            lanes.callers_in_use().for_each(|caller| caller.queue(Command::PairKey(peer)));
        }
    }

    fn on_keys_gone(&self) {
        if let Some(lanes) = self.lanes.upgrade() {
            let keys = lanes.keyring.forget_lost_pairs();
            lanes.servers().for_each(|server| server.queue(Command::SetKeys(Box::new(keys.clone()))));
        }
    }

    fn on_reviewed(&self, as_of: Instant) {
        if let Some(lanes) = self.lanes.upgrade() {
            lanes.keyring.trust_freshness.confirm(lanes.clock.time(as_of));
        }
    }

    fn on_catching_up(&self) {
        self.lanes.upgrade().inspect(|lanes| lanes.keyring.trust_freshness.hold());
    }

    fn has_shared_key(&self, id: u32) -> bool {
        self.lanes.upgrade().is_some_and(|lanes| lanes.keyring.has_shared_key(id))
    }
}

impl Endpoint {
    /// The same endpoint, with calls that run only at a server whose [certificate](Builder::certificate) has this SPIFFE ID or DNS name.
    /// At any other they end "not executed". That covers streams and transfers too.
    ///
    /// Without this, a call by a DNS name demands that name, and a call by an address takes any certificate from the CAs.
    pub fn with_server_identity(&self, identity: &str) -> Result<Self, BindError> {
        check(identity)?;
        let no_certificate = || {
            BindError::Setting("only an endpoint with a `certificate` can demand a server's identity".into())
        };
        let role = self.lanes().keyring.role_for_identity(Some(identity)).ok_or_else(no_certificate)?;
        let mut endpoint = self.clone();
        endpoint.role = KeptRole::Role(role);
        Ok(endpoint)
    }

    /// What its own certificate says and how its handshakes have gone, if it has one.
    #[doc(hidden)]
    pub fn certificate_summary(&self) -> Option<Summary> {
        self.lanes().keyring.certified.get().map(|it| it.tls.summary())
    }

    /// The names in the certificate of a server that it has called, and when that expires.
    #[doc(hidden)]
    pub fn certificate_of(&self, server: SocketAddr) -> Option<(Vec<String>, SystemTime)> {
        self.lanes().keyring.certified.get()?.tls.certificate_of(crate::lanes::express::dialled(server))
    }
}
