//! The TCP port, which has the number of the endpoint's first UDP port, and the way to a peer's.
//!
//! What must stay true: at most [`MAX_OPEN`] connections have yet to finish a handshake, and those that only
//! keep a place cannot keep another address out.

use std::collections::{BTreeMap, HashMap};
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::time::{Duration, Instant};

use lanebreak_udp::Unshared;
use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};
use socket2::{Domain, Socket, TcpKeepalive, Type};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::strangers::Strangers;

/// A quarter of the usual limit on a process's descriptors. Further connections wait in the kernel.
const MAX_OPEN: usize = 256;
const BACKLOG: i32 = 1 << 16;
const HANDSHAKE_WITHIN: Duration = Duration::from_secs(5);
/// When all places are taken, a connection that has had one for so long may lose it.
const DISPLACE_AFTER: Duration = Duration::from_millis(250);
/// What it costs an address to have lost a place so, or to have run out of time. Ten such a second use up its allowance.
const COST_OF_LINGERING: Duration = Duration::from_millis(10);
/// The rest after `accept` has failed, as for want of descriptors.
const RETRY_AFTER: Duration = Duration::from_millis(20);

/// A host that is replaced in mid-handshake resets the connection only when it is sent something.
const KEEPALIVE: Duration = Duration::from_secs(1);
/// TCP backs off through an outage, and would stay silent for seconds after it. A new connection does not.
const UNACKNOWLEDGED_FOR: Duration = Duration::from_millis(900);

/// A connection that no child of `fork` keeps, even during its handshake. The child's kernel would acknowledge for a dead parent.
pub type Stream = Unshared<TcpStream>;

/// Connects to `peer` from our address `local`. A limit on `segment_bytes` holds for both ends.
pub async fn connect(local: IpAddr, peer: SocketAddr, segment_bytes: Option<u32>) -> io::Result<Stream> {
    let socket = Unshared::new(Socket::new(Domain::for_address(peer), Type::STREAM.nonblocking(), None)?);
    // A sandbox may refuse any of these. Without the first, our port is closed for a minute to a server of this host that is given it.
    _ = socket.set_reuse_address(true);
    _ = socket.set_tcp_nodelay(true);
    _ = socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE));
    _ = socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_FOR));
    _ = segment_bytes.map(|bytes| socket.set_tcp_mss(bytes));
    if !local.is_unspecified() {
        socket.bind(&SocketAddr::new(local, 0).into())?;
    }
    match socket.connect(&peer.into()) {
        Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => return Err(error),
        _ => {}
    }
    let stream = Unshared::new(TcpStream::from_std(socket.try_clone()?.into())?);
    drop(socket);
    stream.writable().await?;
    stream.take_error()?.map_or(Ok(stream), Err)
}

/// A bound port. Connections wait in the kernel until [`listen`] is given it.
#[derive(Debug)]
pub struct Listener(Unshared<Socket>);

impl Listener {
    /// `[::]` takes both IP versions, as the lanes' sockets do.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket =
            Unshared::new(Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?);
        _ = socket.set_reuse_address(true);
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        Ok(Self(socket))
    }

    /// Gives it to the current runtime.
    pub fn register(self) -> io::Result<Unshared<TcpListener>> {
        TcpListener::from_std(self.0.try_clone()?.into()).map(Unshared::new)
    }
}

/// A connection that has a place. Dropping this ends it.
struct Place {
    from: IpAddr,
    since: Instant,
    _keeps: oneshot::Sender<()>,
}

struct Ended<E> {
    number: u64,
    from: SocketAddr,
    cost: Duration,
    result: Option<Result<(), E>>,
}

/// Has `serve` make each connection's handshake, and tells `on_failure` of those that fail. One that has run out of time has no error.
pub async fn listen<E: Send + 'static, F: Future<Output = Result<(), E>> + Send + 'static>(
    listener: Unshared<TcpListener>,
    serve: impl Fn(Stream) -> F,
    on_failure: impl Fn(SocketAddr, Option<E>),
) {
    let (mut tasks, mut places) = (JoinSet::<Ended<E>>::new(), BTreeMap::<u64, Place>::new());
    let (mut strangers, mut numbers) = (Strangers::new(Instant::now()), 0..);
    loop {
        let is_full = tasks.len() >= MAX_OPEN;
        let victim = (is_full && places.len() >= MAX_OPEN).then(|| to_displace(&places)).flatten();
        let displace_at = victim.map_or_else(Instant::now, |number| places[&number].since + DISPLACE_AFTER);
        tokio::select! {
            biased;
            Some(ended) = tasks.join_next() => {
                let Ok(Ended { number, from, cost, result }) = ended else { continue };
                places.remove(&number);
                if let Some(Ok(())) = result {
                    strangers.on_success(from.ip());
                } else {
                    strangers.on_failure(Instant::now(), from.ip(), cost);
                    on_failure(from, result.and_then(Result::err));
                }
            }
            accepted = listener.accept(), if !is_full => match accepted.map(|(stream, from)| (Stream::new(stream), from)) {
                Ok((stream, from)) if strangers.admit(Instant::now(), from.ip()) => {
                    let (number, (keeps, displaced)) = (numbers.next().unwrap_or_default(), oneshot::channel());
                    places.insert(number, Place { from: from.ip(), since: Instant::now(), _keeps: keeps });
                    let work = serve(stream);
                    tasks.spawn(async move {
                        let (cost, result) = attend(work, displaced).await;
                        Ended { number, from, cost, result }
                    });
                }
                Ok(_) => {}
                Err(_) => sleep(RETRY_AFTER).await,
            },
            () = tokio::time::sleep_until(displace_at.into()), if victim.is_some() => {
                places.retain(|&number, _| Some(number) != victim);
            }
        }
    }
}

/// The oldest connection of the address that has the most.
fn to_displace(places: &BTreeMap<u64, Place>) -> Option<u64> {
    let mut counts = HashMap::<_, usize>::new();
    places.values().for_each(|place| *counts.entry(place.from).or_default() += 1);
    places.iter().rev().max_by_key(|(_, place)| counts[&place.from]).map(|(&number, _)| number)
}

/// Runs `work` until it ends, runs out of time or is `displaced`. Returns what it has cost too.
async fn attend<T>(work: impl Future<Output = T>, displaced: oneshot::Receiver<()>) -> (Duration, Option<T>) {
    let thread_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let (mut work, mut cost) = (pin!(work), Duration::ZERO);
    let timed = poll_fn(|context| {
        let (before, poll) = (thread_time(), work.as_mut().poll(context));
        cost += thread_time().saturating_sub(before);
        poll
    });
    let result = tokio::select! {
        biased;
        result = timeout(HANDSHAKE_WITHIN, timed) => result.ok(),
        _ = displaced => None,
    };
    (if result.is_some() { cost } else { cost + COST_OF_LINGERING }, result)
}
