//! What can go wrong. Each error says what happened, to which peer, and what to do.
//!
//! `Debug` says the same, since that is what `unwrap` and a `main` that returns an error print.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::{fmt, io};

use lanebreak_proto::{ConfigError, Doubt, Failure, Fault, MAX_TIMEOUT, Outcome, Refusal, Status};
use lanebreak_udp::SendError;

/// The environment variable that names the file of cluster keys.
pub const KEY_FILE_VARIABLE: &str = "LANEBREAK_KEY_FILE";

/// A call that has no response. Lanebreak never sends it again: that is the caller's choice.
#[derive(Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "call{}: {failure}{}",
    peer.map(|peer| format!(" to {peer}")).unwrap_or_default(),
    send_error.map(|error| format!("; {error}")).unwrap_or_default()
)]
pub struct CallError {
    /// Whom it was for. `None` if its name could not be resolved.
    pub peer: Option<SocketAddr>,
    /// What happened.
    pub failure: Failure,
    /// If the peer fell silent: why this host's kernel has lately refused packets for it, if it has.
    pub send_error: Option<SendError>,
}

impl CallError {
    /// An error of which the kernel has said nothing.
    pub const fn new(peer: Option<SocketAddr>, failure: Failure) -> Self {
        Self { peer, failure, send_error: None }
    }

    /// The error of a call that has just ended.
    pub(crate) fn with_send_error(self) -> Self {
        let is_silence = matches!(
            self.failure,
            Failure::NotExecuted(Refusal::Unreachable | Refusal::Blocked { .. })
                | Failure::Executed(Fault::ResponseBlocked { .. })
                | Failure::Unknown(Doubt::TimedOut)
        );
        let silent_peer = self.peer.filter(|_| is_silence);
        Self { send_error: silent_peer.and_then(|peer| SendError::toward(peer.ip(), MAX_TIMEOUT)), ..self }
    }

    /// Whether the handler ran. Only after [`Outcome::NotExecuted`] is it always safe to call again.
    pub fn outcome(&self) -> Outcome {
        self.failure.outcome()
    }

    /// The handler's own error, if that is why the call failed.
    pub fn status(&self) -> Option<&Status> {
        if let Failure::Executed(Fault::Handler(status)) = &self.failure { Some(status) } else { None }
    }
}

impl fmt::Debug for CallError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// So many calls of a step have failed that its [quorum](crate::Step::quorum) cannot be reached. The calls that are not
/// listed here have succeeded or been cancelled, so any of them may have run.
#[derive(Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "no quorum: {needed} of {calls} calls had to succeed, and {} failed{}",
    errors.len(),
    errors.first().map(|(_, error)| format!("; the first was the {error}")).unwrap_or_default()
)]
pub struct NoQuorum {
    /// How many calls had to succeed.
    pub needed: usize,
    /// How many the step had.
    pub calls: usize,
    /// Those that failed, each with its index.
    pub errors: Vec<(usize, CallError)>,
}

impl fmt::Debug for NoQuorum {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// A handler's own error. The caller gets a [`Status`]: this one if it is one, or else its text with no code.
pub type HandlerError = Box<dyn std::error::Error + Send + Sync>;

/// An endpoint that could not be made.
#[derive(thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum BindError {
    #[error(
        "no cluster key: name a file from `lanebreak keygen` in {KEY_FILE_VARIABLE}, give a `certificate`, or ask for `without_keys`"
    )]
    NoKey,
    #[error("cannot use the key file {}: {reason}", path.display())]
    KeyFile { path: PathBuf, reason: String },
    #[error("cannot use the {what} file {}: {reason}", path.display())]
    CertificateFile { what: &'static str, path: PathBuf, reason: String },
    #[error(
        "cannot bind TCP {address}: {reason}; an endpoint with a certificate or `tcp` needs its port on TCP too"
    )]
    Tcp { address: SocketAddr, reason: io::Error },
    #[error("cannot resolve the address to bind ({0}); give HOST:PORT, such as 0.0.0.0:7400")]
    Address(io::Error),
    #[error(
        "cannot bind UDP {address}: {reason}; an endpoint needs its port and the next, on an address of this host"
    )]
    Socket { address: SocketAddr, reason: io::Error },
    #[error("cannot serve metrics and probes on TCP {address}: {reason}")]
    Admin { address: SocketAddr, reason: io::Error },
    #[error(
        "this endpoint has no key named {0}; add the line from `lanebreak keygen --role {0}` to its keys"
    )]
    NoSuchRole(String),
    #[error("{0}")]
    Setting(String),
    #[error("cannot start the endpoint's threads: {0}")]
    Threads(io::Error),
}

impl fmt::Debug for BindError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl From<ConfigError> for BindError {
    fn from(error: ConfigError) -> Self {
        Self::Setting(error.to_string())
    }
}

/// For a `peer` at an address that an endpoint bound to `ours` cannot call.
pub(crate) fn out_of_reach(peer: &str, theirs: SocketAddr, ours: SocketAddr) -> Failure {
    let advice = match (theirs.is_ipv6(), ours.is_ipv6()) {
        (true, false) => "bind 0.0.0.0:0 or [::] to call IPv6 peers, on a host that has IPv6",
        (false, true) => "bind [::] or an IPv4 address to call IPv4 peers",
        _ => "give HOST:PORT",
    };
    unresolved(peer, &format!("it cannot be called from {ours}; {advice}"))
}

pub(crate) fn unresolved(peer: &str, why: &str) -> Failure {
    Failure::NotExecuted(Refusal::Unresolved(format!("{peer}: {why}")))
}
