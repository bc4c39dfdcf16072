//! The TCP port and the fallback to TCP: their ties to the lanes. `lanebreak-tcp` does the rest.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use lanebreak_proto::Keys;
pub(crate) use lanebreak_tcp::{Carrier, Frame, Frames, Inlet};
use lanebreak_tcp::{Host, Listener, Port};

use crate::base::thread_group::ThreadGroup;
use crate::base::threads::Hook;
use crate::lanes::express::{Command, Lanes};
use crate::{BindError, Role};

/// The settings as they were given.
#[derive(Clone, Copy, Default)]
pub(crate) struct Given {
    pub listens: Option<bool>,
    pub falls_back: Option<bool>,
    pub has_certificate: bool,
}

fn or_from_environment(given: Option<bool>, variable: &str) -> Result<Option<bool>, BindError> {
    let text = std::env::var_os(variable).filter(|_| given.is_none()).unwrap_or_default();
    match text.to_string_lossy().trim().to_ascii_lowercase().as_str() {
        "" => Ok(given),
        "1" | "true" | "yes" | "on" => Ok(Some(true)),
        "0" | "false" | "no" | "off" => Ok(Some(false)),
        _ => Err(BindError::Setting(format!("{variable} is {text:?}: use `true` or `false`"))),
    }
}

/// An endpoint's use of TCP, once its port is bound.
pub(crate) struct Tcp {
    /// Whether callers may send their packets to the port.
    pub carries: bool,
    falls_back: bool,
    /// With a certificate, it waits here for TLS's threads.
    listener: Mutex<Option<Listener>>,
}

impl Tcp {
    pub fn bind(address: SocketAddr, given: Given) -> Result<Self, BindError> {
        let carries = or_from_environment(given.listens, "LANEBREAK_TCP")?.unwrap_or(given.has_certificate);
        let falls_back = or_from_environment(given.falls_back, "LANEBREAK_TCP_FALLBACK")?.unwrap_or(true);
        let listener = (carries || given.has_certificate).then(|| Listener::bind(address)).transpose();
        let listener = listener.map_err(|reason| BindError::Tcp { address, reason })?.into();
        Ok(Self { carries, falls_back, listener })
    }

    pub fn start(&self, lanes: &Arc<Lanes>) -> std::io::Result<()> {
        let (carrier, hook) = (&lanes.settings.carrier, lanes.settings.on_thread_start.clone());
        carrier.start(
            Arc::new(Ties { lanes: Arc::downgrade(lanes), hook, thread_group: lanes.thread_group }),
            lanes.address,
            self.falls_back,
        );
        if self.carries || self.falls_back {
            let carrier = carrier.clone();
            lanes.keyring.report_keys_gone(move |keys| carrier.on_keys_changed(keys));
        }
        if self.falls_back {
            let carrier = carrier.clone();
            lanes.express.monitor.report_silence(move |peer| carrier.on_silence(peer));
        }
        let own = (!lanes.settings.tcp.has_certificate).then(|| self.take_listener()).flatten();
        own.map_or(Ok(()), |listener| carrier.serve(listener))
    }

    pub fn take_listener(&self) -> Option<Listener> {
        self.listener.lock().unwrap_or_else(PoisonError::into_inner).take()
    }
}

/// It makes no pass, so the carrier's thread never runs a waker or a handler.
struct Ties {
    lanes: Weak<Lanes>,
    hook: Hook<Role>,
    thread_group: ThreadGroup,
}

impl Host for Ties {
    fn on_thread_start(&self) {
        self.thread_group.enlist_this_thread();
        (self.hook)(Role::Worker);
    }

    fn keys(&self) -> Option<Keys> {
        Some(self.lanes.upgrade()?.keyring.calling_keys())
    }

    fn inlet(&self, port: Port, slot: usize, serves: bool) -> Option<Arc<Inlet>> {
        let lanes = self.lanes.upgrade()?;
        match (port, serves) {
            (Port::Express, true) => lanes.servers().next().map(|first| first.inlet()),
            (Port::Express, false) => lanes.callers().next().map(|first| first.inlet()),
            (Port::Bulk, _) => Some(lanes.bulk.inlet_for(slot)),
        }
    }

    fn send_by_udp(&self, port: Port, to: SocketAddr, packet: &[u8]) {
        let Some(lanes) = self.lanes.upgrade() else { return };
        let socket =
            if port == Port::Bulk { lanes.bulk.control_socket() } else { lanes.express.hello_socket() };
        socket.inspect(|socket| lanebreak_tcp::send_echo(socket, (None, to), packet));
    }

    fn post(&self, from: SocketAddr, packet: &[u8]) {
        self.lanes.upgrade().inspect(|lanes| lanes.post_packet(from, packet));
    }

    fn on_reached(&self, peer: SocketAddr) {
        if let Some(lanes) = self.lanes.upgrade() {
            lanes.callers_in_use().for_each(|caller| caller.queue(Command::PairKey(peer)));
        }
    }
}
