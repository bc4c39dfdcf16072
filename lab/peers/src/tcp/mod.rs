//! Framed calls over kernel TCP, with one connection for short calls and one for bulk to each peer.
//!
//! The issuer writes a short request to the socket itself, and the server's polling thread reads it, runs the
//! handler and writes the response. The calls of a step that go to one peer share a write.

mod frames;

use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};

use anyhow::ensure;
use bytes::Bytes;
use lanebreak_runner::{HostPlan, Request, Server, Transport};
use rustc_hash::FxHashMap;
use tokio::net::TcpListener;
use tokio::sync::oneshot;

use crate::call::Call;
use crate::lanes::{Lane, Lanes};
use crate::sockets::{TcpSettings, tune_kernel};
use frames::Outbox;

/// Kernel TCP as most services run it: in one priority.
pub type Tcp = FramedTcp<false>;
/// Kernel TCP as an expert would try it first: short calls in the top priority.
pub type TcpDscp = FramedTcp<true>;

const TOP_PRIORITY_DSCP: u8 = 7 << 3;

/// A connection that this host opened, and the calls that wait on it.
struct Connection {
    outbox: Outbox,
    /// By row. `None` once the connection has ended.
    waiting: Mutex<Option<FxHashMap<usize, oneshot::Sender<Bytes>>>>,
}

impl Connection {
    fn with_waiting<T>(
        &self,
        change: impl FnOnce(&mut FxHashMap<usize, oneshot::Sender<Bytes>>) -> T,
    ) -> Option<T> {
        self.waiting.lock().expect("a panic ends the process").as_mut().map(change)
    }
}

/// See [`Tcp`] and [`TcpDscp`].
pub struct FramedTcp<const PRIORITIES: bool> {
    lanes: Lanes,
    /// For short calls. They then write a step between them, sooner than its issuer could.
    has_several_threads: bool,
    own_ip: IpAddr,
    connections: Mutex<FxHashMap<SocketAddr, Arc<Connection>>>,
}

impl<const PRIORITIES: bool> FramedTcp<PRIORITIES> {
    fn settings(lane: Lane) -> TcpSettings {
        match lane {
            _ if !PRIORITIES => TcpSettings::PLAIN,
            Lane::Express => TcpSettings { dscp: TOP_PRIORITY_DSCP, ..TcpSettings::PLAIN },
            Lane::Bulk => TcpSettings { dscp: 0, congestion_controls: &["dctcp", "cubic"] },
        }
    }

    /// The connection to this lane of this host. `connected` is told when a new one is up.
    fn connection(
        &self,
        host: SocketAddr,
        lane: Lane,
        connected: Option<oneshot::Sender<()>>,
    ) -> Arc<Connection> {
        let (own_ip, address) = (self.own_ip, lane.at(host));
        let mut connections = self.connections.lock().expect("a panic ends the process");
        if let Some(open) = connections.get(&address).filter(|known| known.with_waiting(|_| ()).is_some()) {
            return Arc::clone(open);
        }
        let connection =
            Arc::new(Connection { outbox: Outbox::default(), waiting: Some(FxHashMap::default()).into() });
        connections.insert(address, Arc::clone(&connection));
        let shared = Arc::clone(&connection);
        self.lanes.toward(host, lane).spawn(async move {
            if let Ok(stream) = Self::settings(lane).connect(own_ip, address).await {
                connected.map(|connected| connected.send(()));
                let deliver = |row, response| {
                    shared
                        .with_waiting(|waiting| waiting.remove(&row))
                        .flatten()
                        .map(|call| call.send(response));
                };
                let _ = shared.outbox.carry(stream, deliver).await;
            }
            // This fails every call that was waiting.
            shared.waiting.lock().expect("a panic ends the process").take();
        });
        connection
    }

    fn queue(&self, request: Request) -> (Arc<Connection>, Call) {
        let connection = self.connection(request.address, Lane::of(&request), None);
        let (respond, call) = Call::new(&self.lanes);
        connection.with_waiting(|waiting| waiting.insert(request.row, respond));
        connection.outbox.push(request.row, request.body);
        (connection, call)
    }
}

impl<const PRIORITIES: bool> Transport for FramedTcp<PRIORITIES> {
    type Call = Call;

    fn start(plan: &HostPlan, server: &'static Server) -> anyhow::Result<Self> {
        tune_kernel(plan)?;
        let lanes = Lanes::start(plan, server)?;
        for (lane, runtime) in lanes.all() {
            let _in_runtime = runtime.enter();
            tokio::spawn(serve(Self::settings(lane).listen(lane.at(plan.address()))?, server));
        }
        let has_several_threads = plan.express.len() > 1;
        Ok(Self { lanes, has_several_threads, own_ip: plan.address().ip(), connections: Mutex::default() })
    }

    fn connect(&self, peers: &[SocketAddr]) -> anyhow::Result<()> {
        for (&peer, lane) in peers.iter().flat_map(|peer| Lane::ALL.map(|lane| (peer, lane))) {
            let (connected, wait) = oneshot::channel();
            self.connection(peer, lane, Some(connected));
            ensure!(wait.blocking_recv().is_ok(), "cannot connect to {}", lane.at(peer));
        }
        Ok(())
    }

    fn call(&self, request: Request) -> Call {
        let (connection, call) = self.queue(request);
        connection.outbox.flush();
        call
    }

    fn step(&self, requests: Vec<Request>) -> Vec<Call> {
        let (connections, calls): (Vec<_>, _) =
            requests.into_iter().map(|request| self.queue(request)).unzip();
        let send = if self.has_several_threads { Outbox::hand_over } else { Outbox::flush };
        connections.iter().for_each(|connection| send(&connection.outbox));
        calls
    }
}

async fn serve(listener: TcpListener, server: &'static Server) {
    loop {
        let (stream, _) = listener.accept().await.expect("a host can accept connections");
        tokio::spawn(async move {
            let outbox = Arc::new(Outbox::default());
            let deliver = |row, request| {
                if server.answers_at_once() {
                    return outbox.push(row, server.answer(row, request));
                }
                let outbox = Arc::clone(&outbox);
                server.answer_in_time(row, request, move |response| {
                    outbox.push(row, response);
                    outbox.flush();
                });
            };
            outbox.carry(stream, deliver).await
        });
    }
}
