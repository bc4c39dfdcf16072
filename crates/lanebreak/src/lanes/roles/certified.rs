//! What the keyring holds of an endpoint's certificate.

use std::sync::Arc;
use std::time::SystemTime;

use lanebreak_proto::SharedKeys;
use lanebreak_tls::{Threads, Tls};

use crate::lanes::health::Unready;

/// The certificate of an endpoint that runs.
pub(crate) struct Certified {
    pub tls: Arc<Tls>,
    pub threads: Threads,
    pub shared_keys: SharedKeys,
    /// Whether it demands one identity of every server.
    pub has_demand: bool,
}

impl Certified {
    #[cfg_attr(not(feature = "admin"), expect(dead_code))]
    pub fn readiness(&self) -> Result<(), Unready> {
        // From the second stage of a move on, callers come with certificates.
        let is_useless = self.shared_keys != SharedKeys::Call && SystemTime::now() >= self.tls.expires_at();
        if is_useless { Err(Unready::CertificateExpired) } else { Ok(()) }
    }
}
