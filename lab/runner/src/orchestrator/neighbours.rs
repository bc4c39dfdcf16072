//! The fault `neighbour`: the kernel's own CUBIC streams into a host, from the hosts that the trace uses least.
//!
//! The streams are connected before any host starts. So they have the kernel's stock settings, whatever a transport
//! later makes of its namespace's, and are the same opponent for all. Neither end copies a byte, so that the
//! network alone limits them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use lanebreak_switch::Namespace;
use lanebreak_workload::{Action, History, Host, MS, Workload};
use rustix::net::{RecvFlags, recv};
use socket2::{Domain, Socket, Type};

use crate::Network;
use crate::clock::monotonic_ns;
use crate::ledger::anonymous_file;

/// What a stream hands its socket at a time, and lets wait there unsent: little, so that it ends soon after its fault.
const CHUNK_BYTES: usize = 256 << 10;
const CONNECT_LIMIT: Duration = Duration::from_secs(10);

/// How many bytes arrived in each millisecond of the monotonic clock.
type Arrivals = BTreeMap<u64, u64>;

/// The streams toward each host that a fault will hit. They are idle until they are [set](Self::set) going.
#[derive(Default)]
pub struct Neighbours(BTreeMap<usize, Vec<Stream>>);

impl Neighbours {
    /// The rack must be carrying packets, and no host have started.
    pub fn connect(workload: &Workload, network: &Network, namespaces: &[Namespace]) -> io::Result<Self> {
        let (mut neighbours, senders) = (Self::default(), idlest_first(workload));
        for fault in workload.faults.iter().filter(|fault| fault.action == Action::Neighbour) {
            for host in fault.target.hosts(fault.action, &workload.topology) {
                // The process rack relays this port with its threads for bulk. The host may listen on it afterwards.
                let mut address = network.bind_address(host);
                address.set_port(address.port() + 1);
                let listener = namespaces[host.index()].within(|| TcpListener::bind(address))?;
                let streams = neighbours.0.entry(host.index()).or_default();
                let machine = workload.topology.machine_of(host);
                let others = senders.iter().filter(|sender| !machine.contains(&sender.0)).cycle();
                for sender in others.take(fault.value as usize).skip(streams.len()) {
                    let sending = namespaces[sender.index()].within(|| connect_with_cubic(address))?;
                    streams.push(Stream::start(sending, listener.accept()?.0)?);
                }
            }
        }
        Ok(neighbours)
    }

    /// Has so many streams run toward each of these hosts.
    pub fn set(&self, counts: &[(usize, f64)]) {
        for (host, count) in counts {
            for (nth, stream) in self.0[host].iter().enumerate() {
                stream.ends.running.store(nth < *count as usize, Relaxed);
                stream.sender.thread().unpark();
            }
        }
    }

    /// Ends the streams, and returns what they got.
    pub fn finish(self) -> Received {
        let streams = self.0.into_values().flatten();
        Received(streams.map(Stream::finish).collect())
    }
}

/// What each stream got, and when.
pub struct Received(Vec<Arrivals>);

impl Received {
    /// The streams' goodput together, while a `neighbour` fault was in force and some long call was under way.
    pub fn gbps(&self, workload: &Workload, history: &History, zero_ns: u64) -> Option<f64> {
        let in_ms = |span: Range<u64>| (zero_ns + span.start).div_ceil(MS)..(zero_ns + span.end) / MS;
        let faults = history.events.iter().filter(|event| event.action == Action::Neighbour);
        let faults = Vec::from_iter(faults.map(|event| in_ms(event.began_ns..event.ended_ns)));
        let long_calls = workload.trace.iter().zip(&history.calls).filter(|(row, _)| !row.is_short());
        let mut counted = Vec::from_iter(
            long_calls
                .filter_map(|(_, call)| Some(in_ms(call.issued_ns?..call.ended_ns?)))
                .flatten()
                .filter(|ms| faults.iter().any(|fault| fault.contains(ms))),
        );
        counted.sort_unstable();
        counted.dedup();
        let bytes: u64 =
            self.0.iter().flat_map(|stream| counted.iter().filter_map(|ms| stream.get(ms))).sum();
        (!counted.is_empty()).then(|| 8.0 * bytes as f64 / (counted.len() as u64 * MS) as f64)
    }
}

/// One connection, with a thread at each end.
struct Stream {
    ends: Arc<Ends>,
    sender: JoinHandle<()>,
    receiver: Option<JoinHandle<Arrivals>>,
}

struct Ends {
    sending: TcpStream,
    receiving: TcpStream,
    running: AtomicBool,
}

impl Stream {
    fn start(sending: TcpStream, receiving: TcpStream) -> io::Result<Self> {
        let ends = Arc::new(Ends { sending, receiving, running: false.into() });
        let (sender, receiver, zeros) = (Arc::clone(&ends), Arc::clone(&ends), anonymous_file()?);
        zeros.set_len(CHUNK_BYTES as u64)?;
        let named = || thread::Builder::new().name("neighbour".into());
        Ok(Self {
            ends,
            sender: named().spawn(move || sender.send(&zeros))?,
            receiver: Some(named().spawn(move || receiver.receive())?),
        })
    }

    fn finish(mut self) -> Arrivals {
        let receiver = self.receiver.take().expect("a stream is finished once");
        drop(self);
        receiver.join().expect("receiving does not panic")
    }
}

impl Drop for Stream {
    /// Each thread ends when it finds its socket shut.
    fn drop(&mut self) {
        let _ = [&self.ends.sending, &self.ends.receiving].map(|end| end.shutdown(Shutdown::Both));
        self.ends.running.store(true, Relaxed);
        self.sender.thread().unpark();
    }
}

impl Ends {
    fn send(&self, zeros: &File) {
        loop {
            if !self.running.load(Relaxed) {
                thread::park();
            } else if rustix::fs::sendfile(&self.sending, zeros, Some(&mut 0), CHUNK_BYTES).is_err() {
                return;
            }
        }
    }

    fn receive(&self) -> Arrivals {
        let (mut arrivals, mut untouched) = (Arrivals::new(), vec![0_u8; CHUNK_BYTES]);
        while let Ok((_, bytes @ 1..)) = recv(&self.receiving, &mut untouched[..], RecvFlags::TRUNC) {
            *arrivals.entry(monotonic_ns() / MS).or_default() += bytes as u64;
        }
        arrivals
    }
}

fn connect_with_cubic(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_tcp_congestion(b"cubic").map_err(|error| {
        io::Error::new(error.kind(), format!("`neighbour` needs a kernel with TCP CUBIC: {error}"))
    })?;
    socket.set_tcp_notsent_lowat(CHUNK_BYTES as u32)?;
    // Closing resets the connection, which would otherwise keep its namespace for a minute.
    socket.set_linger(Some(Duration::ZERO))?;
    socket.connect_timeout(&address.into(), CONNECT_LIMIT)?;
    Ok(socket.into())
}

/// The hosts, by the bytes that the trace has each send.
fn idlest_first(workload: &Workload) -> Vec<Host> {
    let mut bytes = vec![0; workload.topology.hosts() as usize];
    for row in &workload.trace {
        bytes[row.src.index()] += u64::from(row.request_bytes);
        bytes[row.dst.index()] += u64::from(row.response_bytes);
    }
    let mut hosts = Vec::from_iter((0..workload.topology.hosts()).map(Host));
    hosts.sort_by_key(|host| bytes[host.index()]);
    hosts
}
