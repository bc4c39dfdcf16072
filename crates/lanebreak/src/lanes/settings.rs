//! What a [`Builder`](crate::Builder) has chosen, for the lanes to read.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use lanebreak_proto::{Config, Method, Priority};

use crate::base::threads::{Hook, Polling, Role};
use crate::base::watch::Watch;
use crate::lanes::roles::Policy;

/// Everything but keys and handlers.
#[derive(Clone)]
pub(crate) struct Settings {
    pub config: Config,
    /// The IP address that the application gave. A caller that gave 0.0.0.0 has its sockets on `[::]`.
    pub given_ip: IpAddr,
    pub dscp: [u8; Priority::COUNT],
    pub express_polling: Polling,
    pub bulk_polling: Polling,
    /// How many cores the process may use, a container's quota included.
    pub cores: usize,
    pub express_threads: usize,
    pub bulk_threads: usize,
    pub offloads: bool,
    pub handler_queue: usize,
    pub tokio_has_io: bool,
    pub on_thread_start: Hook<Role>,
    pub watch: Arc<Watch>,
    pub tcp: crate::lanes::tcp::Given,
    pub carrier: Arc<crate::lanes::tcp::Carrier>,
    pub policy: Policy,
    /// The methods whose calls may run twice.
    pub idempotent: BTreeSet<Method>,
    pub admin: Option<SocketAddr>,
}
