//! What the far end can be: a bare socket, as fast as we know how to make one, or an endpoint.

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use lanebreak::{Builder, Endpoint, Handler, Keys, Lane, Method, Polling, Role};
use lanebreak_udp::{Inbox, Options, Socket};
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;

use crate::cores::{self, Seat};
use crate::store;

pub const ECHO: Method = Method::named("echo");

/// How an endpoint is run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Style {
    /// This lane polls for ever on cores of its own, and handlers run inline.
    PollingExpress,
    /// The default settings, with inline handlers.
    Sleeping,
    /// The default settings, with `async` handlers.
    Tokio,
}

impl Style {
    pub fn builder(self, keys: Keys, seat: impl Fn(usize) -> Seat + Send + Sync + 'static) -> Builder {
        let polling = if cores::are_plenty() { Polling::Forever } else { Polling::Yielding };
        let builder = Endpoint::builder().keys(keys).on_thread_start(move |role| match (self, role) {
            (Self::PollingExpress, Role::Express(index)) => seat(index).take(),
            _ => Seat::Anywhere.take(),
        });
        match self {
            Self::PollingExpress => builder.polling(Lane::Express, polling),
            Self::Sleeping | Self::Tokio => builder,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Subject {
    /// Echoes one packet at a time: the fastest round trip.
    BareEcho,
    /// The same, but it sleeps in the kernel until the packet comes. On one machine the kernel may wake it on its
    /// caller's core, which is far quicker than any two hosts can be, unless it is kept `apart`.
    SleepingEcho { apart: bool },
    /// Echoes what one `recvmmsg` brings: the highest rate.
    BareBatchEcho,
    /// The bulk benchmark's store, over TCP.
    Store { connections: usize, has_tls: bool },
    Endpoint {
        style: Style,
        /// Of the lane that the style names, if it names one.
        threads: usize,
    },
}

#[derive(Default)]
struct Counts {
    stop: AtomicBool,
}

/// A subject that is up. It is taken down when this is dropped.
pub struct Running {
    pub port: u16,
    counts: Arc<Counts>,
    bare: Option<JoinHandle<()>>,
    _endpoint: Option<(Endpoint, Option<Runtime>)>,
}

impl Subject {
    pub fn start(self, ip: IpAddr, keys: Keys) -> anyhow::Result<Running> {
        let (address, counts) = (SocketAddr::new(ip, 0), Arc::<Counts>::default());
        if let Self::Store { connections, has_tls } = self {
            return Ok(Running {
                port: store::listen(address, connections, has_tls)?,
                counts,
                bare: None,
                _endpoint: None,
            });
        }
        if let Self::Endpoint { style, threads } = self {
            let builder = match (style, style.builder(keys, Seat::Far)) {
                (Style::PollingExpress, builder) => builder.threads(Lane::Express, threads),
                (Style::Sleeping | Style::Tokio, defaults) => defaults,
            };
            let (endpoint, runtime) = start_endpoint(builder, style, address)?;
            return Ok(Running {
                port: endpoint.address().port(),
                counts,
                bare: None,
                _endpoint: Some((endpoint, runtime)),
            });
        }
        let socket = Socket::bind(address, &Options::default())?;
        let (port, counted) = (socket.local_addr().port(), counts.clone());
        let plain = UdpSocket::from(socket.as_fd().try_clone_to_owned()?);
        let bare = thread::spawn(move || match self {
            Self::SleepingEcho { apart } => {
                if apart { Seat::Far(0) } else { Seat::Anywhere }.take();
                let _ = echo_sleeping(&plain, &counted);
            }
            _ => self.serve_bare(&socket, &plain, &counted),
        });
        Ok(Running { port, counts, bare: Some(bare), _endpoint: None })
    }

    fn serve_bare(self, socket: &Socket, plain: &UdpSocket, counts: &Counts) {
        Seat::Far(0).take();
        let (mut inbox, mut packet) = (Inbox::new(16), [0; 2_048]);
        while !counts.stop.load(Relaxed) {
            if let Self::BareEcho = self {
                match plain.recv_from(&mut packet) {
                    Ok((bytes, from)) => _ = plain.send_to(&packet[..bytes], from),
                    Err(_) => cores::pause(),
                }
                continue;
            }
            if socket.receive(&mut inbox).unwrap_or(0) == 0 {
                cores::pause();
            }
            for batch in inbox.iter_mut() {
                _ = plain.send_to(batch.bytes, batch.from);
            }
        }
    }
}

fn echo_sleeping(socket: &UdpSocket, counts: &Counts) -> std::io::Result<()> {
    socket.set_nonblocking(false)?;
    // Only so that it can be stopped.
    socket.set_read_timeout(Some(Duration::from_millis(50)))?;
    let mut packet = [0; 2_048];
    while !counts.stop.load(Relaxed) {
        if let Ok((bytes, from)) = socket.recv_from(&mut packet) {
            socket.send_to(&packet[..bytes], from)?;
        }
    }
    Ok(())
}

pub fn start_endpoint(
    builder: Builder,
    style: Style,
    address: SocketAddr,
) -> anyhow::Result<(Endpoint, Option<Runtime>)> {
    let runtime = (style == Style::Tokio).then(Runtime::new).transpose()?;
    let echo = match &runtime {
        Some(runtime) => {
            runtime.block_on(async { Handler::tokio(|request| async { Ok(request.into_body()) }) })
        }
        None => Handler::inline(|request| Ok(request.into_body())),
    };
    Ok((
        builder
            .handle(ECHO, echo)
            .handle(store::GET, store::handler())
            .handle(store::PUT, store::put_handler())
            .bind(address)?,
        runtime,
    ))
}

impl Drop for Running {
    fn drop(&mut self) {
        self.counts.stop.store(true, Relaxed);
        self.bare.take().map(JoinHandle::join);
    }
}
