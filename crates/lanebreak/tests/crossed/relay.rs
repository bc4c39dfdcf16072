//! A host's address, behind which a server can crash, pause or be replaced at a chosen byte.
//!
//! The relay carries one caller's packets and connections. It keeps their ports, so the server sees no translation but of the address.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream, UdpSocket};

use crate::case::{Carrier, Fault};

const PAUSE: Duration = Duration::from_millis(220);
const LOSS: Duration = Duration::from_millis(30);
/// A goodbye fits in this, and no part of a long message does.
const GOODBYE_BYTES: usize = 200;

#[derive(Clone, Copy, PartialEq)]
pub enum Way {
    ToServer,
    ToCaller,
}

pub struct Relay {
    pub address: SocketAddr,
    /// For the express lane and the bulk lane.
    fronts: [UdpSocket; 2],
    carrier: Carrier,
    fault: Fault,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The server, and its successor.
    servers: Vec<SocketAddr>,
    current: usize,
    /// The fault strikes once so many more bytes have gone that way.
    fuse: Option<(Way, usize)>,
    struck_at: Option<Instant>,
    /// By server and by the caller's port.
    backs: HashMap<(usize, u16), Arc<UdpSocket>>,
}

enum Verdict {
    Pass,
    Lose,
    WaitUntil(Instant),
}

impl Relay {
    /// Binds a free pair of ports. Like [`Self::open`], it needs a runtime.
    pub fn bind(carrier: Carrier, fault: Fault) -> (Arc<Self>, TcpListener) {
        loop {
            let express = udp_socket(([127, 0, 0, 1], 0).into()).unwrap();
            let address = express.local_addr().unwrap();
            let bulk = udp_socket(SocketAddr::new(address.ip(), address.port().wrapping_add(1).max(1)));
            if let (Ok(bulk), Ok(listener)) = (bulk, std::net::TcpListener::bind(address)) {
                listener.set_nonblocking(true).unwrap();
                let relay =
                    Self { address, fronts: [express, bulk], carrier, fault, state: Mutex::default() };
                return (Arc::new(relay), TcpListener::from_std(listener).unwrap());
            }
        }
    }

    /// Begins to carry what `caller` sends to the first of `servers`, each of which has an IP address of its own.
    pub fn open(self: &Arc<Self>, listener: TcpListener, caller: SocketAddr, servers: Vec<SocketAddr>) {
        let count = servers.len();
        self.state().servers = servers;
        if self.carrier == Carrier::Tcp {
            tokio::spawn(self.clone().accept(listener));
            return;
        }
        for lane in 0..2 {
            (0..count).for_each(|server| _ = self.back(server, caller.port() + lane as u16));
            tokio::spawn(self.clone().carry_to_server(lane));
        }
    }

    /// Has the fault strike once so many `bytes` have gone this `way`, unless it has been set off before.
    pub fn strike_after(&self, way: Way, bytes: usize) {
        let mut state = self.state();
        if state.struck_at.is_none() {
            state.fuse.get_or_insert((way, bytes));
        }
    }

    pub fn strike(&self) {
        self.state().strike(self.fault);
    }

    pub fn has_struck(&self) -> bool {
        self.state().struck_at.is_some()
    }

    pub fn pass_to_successor(&self) {
        self.state().current = 1;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// What becomes of so many `bytes` that go this `way`, to or from `server`.
    fn judge(&self, server: usize, way: Way, bytes: usize) -> Verdict {
        let mut state = self.state();
        match &mut state.fuse {
            Some((counted, left)) if *counted == way && *left > 0 => *left = left.saturating_sub(bytes),
            Some((counted, _)) if *counted == way => state.strike(self.fault),
            _ => {}
        }
        let Some(struck_at) = state.struck_at else { return Verdict::Pass };
        match self.fault {
            _ if server != state.current => Verdict::Lose,
            Fault::Death => Verdict::Lose,
            Fault::Close if server == 0 && bytes > GOODBYE_BYTES => Verdict::Lose,
            Fault::Pause => Verdict::WaitUntil(struck_at + PAUSE),
            // TCP repairs its own losses, so they are only a delay.
            Fault::Loss if self.carrier == Carrier::Tcp => Verdict::WaitUntil(struck_at + LOSS),
            Fault::Loss if struck_at.elapsed() < LOSS => Verdict::Lose,
            Fault::Restart | Fault::Close | Fault::Loss => Verdict::Pass,
        }
    }

    async fn passes(&self, server: usize, way: Way, bytes: usize) -> bool {
        match self.judge(server, way, bytes) {
            Verdict::Lose => return false,
            Verdict::WaitUntil(end) if Instant::now() < end => tokio::time::sleep_until(end.into()).await,
            _ => {}
        }
        true
    }

    /// The socket that stands for the caller's `port` at this `server`.
    fn back(self: &Arc<Self>, server: usize, port: u16) -> Option<Arc<UdpSocket>> {
        let mut state = self.state();
        if !state.backs.contains_key(&(server, port)) {
            let address = state.servers[server];
            let back = Arc::new(udp_socket(SocketAddr::new(address.ip(), port)).ok()?);
            state.backs.insert((server, port), back.clone());
            tokio::spawn(self.clone().carry_to_caller(back, (server, address), port));
        }
        state.backs.get(&(server, port)).cloned()
    }

    async fn carry_to_server(self: Arc<Self>, lane: usize) {
        let mut packet = vec![0; 1 << 16];
        while let Ok((length, from)) = self.fronts[lane].recv_from(&mut packet).await {
            let server = self.state().current;
            if self.passes(server, Way::ToServer, length).await
                && let Some(back) = self.back(server, from.port())
            {
                let mut to = self.state().servers[server];
                to.set_port(to.port() + lane as u16);
                _ = back.send_to(&packet[..length], to).await;
            }
        }
    }

    async fn carry_to_caller(
        self: Arc<Self>,
        back: Arc<UdpSocket>,
        (server, address): (usize, SocketAddr),
        port: u16,
    ) {
        let mut packet = vec![0; 1 << 16];
        while let Ok((length, from)) = back.recv_from(&mut packet).await {
            if self.passes(server, Way::ToCaller, length).await {
                let front = &self.fronts[usize::from(from != address)];
                _ = front.send_to(&packet[..length], (self.address.ip(), port)).await;
            }
        }
    }

    async fn accept(self: Arc<Self>, listener: TcpListener) {
        while let Ok((front, _)) = listener.accept().await {
            let server = self.state().current;
            let address = self.state().servers[server];
            let Ok(back) = TcpStream::connect(address).await else { continue };
            _ = (front.set_nodelay(true), back.set_nodelay(true));
            let ((from_caller, to_caller), (from_server, to_server)) =
                (front.into_split(), back.into_split());
            let relay = self.clone();
            tokio::spawn(async move {
                tokio::select! {
                    () = relay.copy(server, Way::ToServer, from_caller, to_server) => {}
                    () = relay.copy(server, Way::ToCaller, from_server, to_caller) => {}
                }
            });
        }
    }

    /// Returns when the connection is to be closed. A dead host's stays open and silent.
    async fn copy(&self, server: usize, way: Way, mut from: OwnedReadHalf, mut to: OwnedWriteHalf) {
        let mut bytes = [0; 4_096];
        while let Ok(length @ 1..) = from.read(&mut bytes).await {
            match self.passes(server, way, length).await {
                true if to.write_all(&bytes[..length]).await.is_ok() => {}
                false if self.fault == Fault::Death => {}
                _ => return,
            }
        }
    }
}

impl State {
    fn strike(&mut self, fault: Fault) {
        self.fuse = None;
        self.struck_at.get_or_insert_with(Instant::now);
        if fault == Fault::Restart {
            self.current = 1;
        }
    }
}

fn udp_socket(address: SocketAddr) -> std::io::Result<UdpSocket> {
    let socket = std::net::UdpSocket::bind(address)?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
    socket.set_nonblocking(true)?;
    UdpSocket::from_std(socket)
}
