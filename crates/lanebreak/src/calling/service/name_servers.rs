//! Asks the system's name servers for SRV records in turn, as the C library does. hickory alone believes whichever answers first.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use hickory_resolver::Resolver;
use hickory_resolver::config::ResolverConfig;
use hickory_resolver::lookup::Lookup;
use hickory_resolver::net::runtime::{
    DnsUdpSocket, RuntimeProvider, TokioHandle, TokioRuntimeProvider, TokioTime,
};
use hickory_resolver::net::{DnsError, NetError, NoRecords};
use hickory_resolver::proto::op::ResponseCode;
use hickory_resolver::proto::rr::Name;
use hickory_resolver::system_conf::read_system_conf;
use tokio::net::UdpSocket;

pub(super) struct NameServers(Vec<Resolver<Connecting>>);

impl NameServers {
    /// Those that /etc/resolv.conf has now.
    pub fn of_the_system() -> Result<Self, NetError> {
        let (config, mut options) = read_system_conf()?;
        // A failure goes on to the next name server, or to the next lookup.
        options.attempts = 0;
        let resolver = |server| {
            let config = ResolverConfig::from_parts(None, Vec::new(), vec![server]);
            Resolver::builder_with_config(config, Connecting::default()).with_options(options.clone()).build()
        };
        config.name_servers().iter().cloned().map(resolver).collect::<Result<_, _>>().map(Self)
    }

    /// The word of the first that does not fail.
    pub async fn ask(&self, name: Name) -> Result<Lookup, NetError> {
        let mut failure = NetError::NoConnections;
        for name_server in &self.0 {
            match name_server.srv_lookup(name.clone()).await {
                Err(NetError::Dns(DnsError::NoRecordsFound(reply))) if is_referral(&reply) => {
                    failure = "the name server does not recurse".into();
                }
                Err(error) if !error.is_no_records_found() => failure = error,
                answer => return answer,
            }
        }
        Err(failure)
    }
}

/// Whether a reply only names other name servers, and so does not say that there are no records (RFC 2308, section 2.2).
fn is_referral(reply: &NoRecords) -> bool {
    reply.response_code == ResponseCode::NoError && reply.soa.is_none() && reply.ns.is_some()
}

/// Gives hickory connected sockets. Its own never hear that a name server's port is closed, and wait out their timeout.
#[derive(Clone, Default)]
struct Connecting(TokioRuntimeProvider);

struct Connected(UdpSocket);

type Opening<T> = Pin<Box<dyn Send + Future<Output = io::Result<T>>>>;

impl RuntimeProvider for Connecting {
    type Handle = TokioHandle;
    type Timer = TokioTime;
    type Udp = Connected;
    type Tcp = <TokioRuntimeProvider as RuntimeProvider>::Tcp;

    fn create_handle(&self) -> TokioHandle {
        self.0.create_handle()
    }

    fn connect_tcp(
        &self,
        server: SocketAddr,
        local: Option<SocketAddr>,
        timeout: Option<Duration>,
    ) -> Opening<Self::Tcp> {
        self.0.connect_tcp(server, local, timeout)
    }

    fn bind_udp(&self, local: SocketAddr, server: SocketAddr) -> Opening<Connected> {
        Box::pin(async move {
            let socket = UdpSocket::bind(local).await?;
            socket.connect(server).await.map(|()| Connected(socket))
        })
    }
}

#[async_trait::async_trait]
impl DnsUdpSocket for Connected {
    type Time = TokioTime;

    fn poll_recv_from(
        &self,
        context: &mut Context<'_>,
        room: &mut [u8],
    ) -> Poll<io::Result<(usize, SocketAddr)>> {
        DnsUdpSocket::poll_recv_from(&self.0, context, room)
    }

    /// Unlike a poll, this is woken by an error too.
    async fn recv_from(&self, room: &mut [u8]) -> io::Result<(usize, SocketAddr)> {
        self.0.recv_from(room).await
    }

    fn poll_send_to(
        &self,
        context: &mut Context<'_>,
        query: &[u8],
        _: SocketAddr,
    ) -> Poll<io::Result<usize>> {
        self.0.poll_send(context, query)
    }
}
