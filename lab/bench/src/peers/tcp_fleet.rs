//! The fleet's callers and server over kernel TCP, as the control.
//!
//! A caller does the best that runs no call twice: it writes only to a connection that is still open, and dials again for
//! as long as the call has time.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use lanebreak::MAX_TIMEOUT;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Mutex;

use super::fleet::{Callers, Outcome, PEERS};
use super::town::SLOW;
use crate::draws::Arrivals;
use crate::{CALL_BYTES, cores, pattern};

/// gRPC's callers wait a second. With much less, dialling takes all the cores.
const REDIAL_AFTER: Duration = Duration::from_millis(200);

type Connection = Mutex<Option<TcpStream>>;

pub struct TcpCallers {
    runtime: Runtime,
    connections: Arc<[Connection]>,
}

/// Echoes at the address that it returns, for as long as the runtime lasts.
pub fn serve(address: SocketAddr) -> io::Result<(SocketAddr, Runtime)> {
    let (runtime, socket) = (Runtime::new()?, TcpSocket::new_v4()?);
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    let listener = runtime.block_on(async { socket.listen(PEERS as u32) })?;
    let address = listener.local_addr()?;
    runtime.spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut request = [0; CALL_BYTES];
                while stream.read_exact(&mut request).await.is_ok()
                    && stream.write_all(&request).await.is_ok()
                {}
            });
        }
    });
    Ok((address, runtime))
}

impl TcpCallers {
    pub fn new() -> anyhow::Result<Self> {
        let most = rustix::process::getrlimit(rustix::process::Resource::Nofile).maximum;
        anyhow::ensure!(
            most.is_none_or(|most| most > PEERS as u64 + 100),
            "raise `ulimit -Hn` above {PEERS}"
        );
        rustix::process::setrlimit(
            rustix::process::Resource::Nofile,
            rustix::process::Rlimit { current: most, maximum: most },
        )?;
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(cores::count().div_ceil(2)).on_thread_start(|| cores::Seat::FarHalf.take());
        let runtime = builder.enable_all().build()?;
        Ok(Self { runtime, connections: (0..PEERS).map(|_| Mutex::default()).collect() })
    }
}

impl Callers for TcpCallers {
    fn call(&mut self, server: SocketAddr, rate: f64, span: Duration) -> anyhow::Result<Outcome> {
        let calls = Vec::from_iter(Arrivals::new(rate, span).map(|due| {
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let (connections, peer) = (Arc::clone(&self.connections), fastrand::usize(..PEERS));
            self.runtime.spawn(async move {
                let call = echo(peer, &connections[peer], server);
                (tokio::time::timeout_at((due + MAX_TIMEOUT).into(), call).await, due, Instant::now())
            })
        }));
        let mut outcome = Outcome::default();
        for call in calls {
            let (response, due, ended_at) = self.runtime.block_on(call)?;
            let response = response.ok().and_then(Result::ok);
            anyhow::ensure!(
                response.is_none_or(|response| pattern(CALL_BYTES) == response),
                "a response was wrong"
            );
            if response.is_none() || ended_at - due > SLOW {
                outcome.troubled_at = outcome.troubled_at.max(Some(ended_at));
            }
            outcome.calls.add(ended_at - due, response.is_none().into());
        }
        Ok(outcome)
    }
}

async fn echo(peer: usize, connection: &Connection, server: SocketAddr) -> io::Result<[u8; CALL_BYTES]> {
    let (mut connection, mut response) = (connection.lock().await, [0; CALL_BYTES]);
    let is_open = |stream: &TcpStream| {
        stream.try_read(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    };
    let mut stream = match connection.take().filter(is_open) {
        Some(stream) => stream,
        None => dial(peer, server).await?,
    };
    stream.write_all(&pattern(CALL_BYTES)).await?;
    stream.read_exact(&mut response).await?;
    *connection = Some(stream);
    Ok(response)
}

async fn dial(peer: usize, server: SocketAddr) -> io::Result<TcpStream> {
    let [high, low] = (peer as u16).to_be_bytes();
    loop {
        let socket = TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::new(127, 1, high, low), 0).into())?;
        if let Ok(stream) = socket.connect(server).await {
            return Ok(stream);
        }
        tokio::time::sleep(REDIAL_AFTER).await;
    }
}
