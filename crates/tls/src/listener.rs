//! The TCP port, which has the number of the endpoint's first UDP port.
//!
//! A connection's first byte says what it is for. What must stay true: at most [`MAX_OPEN`] connections are open, and those that only
//! keep a place cannot keep another address out.

use std::collections::{BTreeMap, HashMap};
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lanebreak_udp::Unshared;
use rustix::time::{ClockId, clock_gettime};
use socket2::{Domain, Socket, Type};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::exchange::{self, Failure};
use crate::strangers::Strangers;
use crate::trust::End;
use crate::{Host, Tls};

/// TLS's own first byte, that of a handshake record.
const FOR_A_PAIR_KEY: u8 = 22;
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
const LOG_EVERY: Duration = Duration::from_secs(1);

/// A bound port. Connections wait in the kernel until [`Tls::start`] is given it.
#[derive(Debug)]
pub struct Listener(Unshared<Socket>);

impl Listener {
    /// `[::]` takes both IP versions, as the lanes' sockets do.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket =
            Unshared::new(Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?);
        socket.set_reuse_address(true)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        Ok(Self(socket))
    }

    /// Gives it to the current runtime.
    pub(crate) fn register(self) -> io::Result<Unshared<TcpListener>> {
        TcpListener::from_std(self.0.try_clone()?.into()).map(Unshared::new)
    }
}

/// A connection that has a place. Dropping this ends it.
struct Place {
    from: IpAddr,
    since: Instant,
    _keeps: oneshot::Sender<()>,
}

struct Ended {
    number: u64,
    from: SocketAddr,
    cost: Duration,
    result: Result<(), Failure>,
}

pub async fn listen(listener: Unshared<TcpListener>, tls: Arc<Tls>, host: Arc<dyn Host>) {
    let (mut tasks, mut places) = (JoinSet::<Ended>::new(), BTreeMap::<u64, Place>::new());
    let (mut strangers, mut logged_at, mut numbers) = (Strangers::new(Instant::now()), None, 0..);
    loop {
        let is_full = tasks.len() >= MAX_OPEN;
        let victim = (is_full && places.len() >= MAX_OPEN).then(|| to_displace(&places)).flatten();
        let displace_at = victim.map_or_else(Instant::now, |number| places[&number].since + DISPLACE_AFTER);
        tokio::select! {
            biased;
            Some(ended) = tasks.join_next() => {
                let Ok(Ended { number, from, cost, result }) = ended else { continue };
                places.remove(&number);
                tls.count(End::Server, result.is_err());
                let now = Instant::now();
                match &result {
                    Ok(()) => strangers.on_success(from.ip()),
                    Err(_) => strangers.on_failure(now, from.ip(), cost),
                }
                // A probe that only connects, as a load balancer's does, is no news.
                if let Err(failure @ (Failure::Theirs(_) | Failure::Ours(_))) = result
                    && logged_at.is_none_or(|at| now >= at + LOG_EVERY)
                {
                    logged_at = Some(now);
                    tracing::warn!(caller = %from, "TLS with a caller has failed: {failure}");
                }
            }
            accepted = listener.accept(), if !is_full => match accepted {
                Ok((stream, from)) if strangers.admit(Instant::now(), from.ip()) => {
                    let (number, (keeps, displaced)) = (numbers.next().unwrap_or_default(), oneshot::channel());
                    places.insert(number, Place { from: from.ip(), since: Instant::now(), _keeps: keeps });
                    let (tls, host) = (tls.clone(), host.clone());
                    tasks.spawn(async move {
                        let (cost, result) = attend(serve(stream, &tls, &*host), displaced).await;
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

async fn serve(stream: TcpStream, tls: &Tls, host: &dyn Host) -> Result<(), Failure> {
    let mut purpose = [0];
    stream.peek(&mut purpose).await.map_err(Failure::BrokenOff)?;
    match purpose {
        [FOR_A_PAIR_KEY] => {
            let keep = |key, caller| tls.callers.add(key, caller, |id| host.has_shared_key(id));
            exchange::serve(&tls.files.in_use(), stream, keep).await
        }
        _ => Err(Failure::Foreign("its first byte has no meaning".into())),
    }
}

/// Runs `work` until it ends, runs out of time or is `displaced`. Returns what it has cost too.
async fn attend(
    work: impl Future<Output = Result<(), Failure>>,
    displaced: oneshot::Receiver<()>,
) -> (Duration, Result<(), Failure>) {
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
    match result {
        Some(result) => (cost, result),
        None => (cost + COST_OF_LINGERING, Err(Failure::BrokenOff(io::ErrorKind::TimedOut.into()))),
    }
}
