//! QUIC by quinn, with a stream for each call. Each lane has an endpoint of its own, so that a short call shares
//! no socket, congestion window or thread with a shard, and its packets have the top priority.

mod marked;

use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use lanebreak_runner::{HostPlan, Request, Server, Transport};
use quinn::rustls::RootCertStore;
use quinn::rustls::pki_types::PrivatePkcs8KeyDer;
use quinn::{
    AckFrequencyConfig, ClientConfig, Connection, Endpoint, EndpointConfig, RecvStream, SendStream,
    ServerConfig, TransportConfig,
};
use rustc_hash::FxHashMap;
use socket2::SockRef;

use crate::call::Call;
use crate::header::Header;
use crate::lanes::{Lane, Lanes, Needs};

const SERVER_NAME: &str = "lab";
/// What PKCS #8 puts before the 32 bytes of an Ed25519 key (RFC 8410).
const ED25519_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const ETHERNET_MTU: u32 = 1_500;
const IP_AND_UDP_HEADER_BYTES: u32 = 28;
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// quinn's defaults suit the internet: 333 ms, 25 ms, 100 streams and a window of 1.25 MB.
const INITIAL_RTT: Duration = Duration::from_micros(500);
const ACK_DELAY: Duration = Duration::from_millis(1);
const STREAMS: u32 = 4096;
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
/// How many packets may go unacknowledged, by lane. Few acks spare the express thread; many steady bulk's window.
const UNACKED_PACKETS: [u32; 2] = [10, 1];

/// The connection to one lane of one peer, once there is one. Calls queue at the lock while it is opened.
type Slot = Arc<tokio::sync::Mutex<Option<Connection>>>;

/// QUIC, encrypted as it always is.
pub struct Quic {
    lanes: Lanes,
    endpoints: Vec<Endpoint>,
    slots: Mutex<FxHashMap<SocketAddr, Slot>>,
}

impl Quic {
    fn connection(
        &self,
        host: SocketAddr,
        lane: Lane,
    ) -> impl Future<Output = anyhow::Result<Connection>> + use<> {
        let (endpoint, address) = (self.endpoints[lane as usize].clone(), lane.at(host));
        let slot =
            Arc::clone(self.slots.lock().expect("a panic ends the process").entry(address).or_default());
        async move {
            let mut slot = slot.lock().await;
            match slot.as_ref().filter(|connection| connection.close_reason().is_none()) {
                Some(open) => Ok(open.clone()),
                None => Ok(slot.insert(endpoint.connect(address, SERVER_NAME)?.await?).clone()),
            }
        }
    }
}

impl Transport for Quic {
    type Call = Call;

    fn start(plan: &HostPlan, server: &'static Server) -> anyhow::Result<Self> {
        let lanes = Lanes::start(plan, Needs::USUAL)?;
        let endpoints = Lane::ALL.into_iter().map(|lane| {
            let _in_runtime = lanes[lane].enter();
            let endpoint = bind(plan, lane)?;
            tokio::spawn(serve(endpoint.clone(), lanes.clone(), lane, server));
            Ok(endpoint)
        });
        Ok(Self { endpoints: endpoints.collect::<anyhow::Result<_>>()?, lanes, slots: Mutex::default() })
    }

    fn connect(&self, peers: &[SocketAddr]) -> anyhow::Result<()> {
        let mut all = peers.iter().flat_map(|&peer| Lane::ALL.map(|lane| (peer, lane)));
        all.try_for_each(|(peer, lane)| {
            self.lanes.toward(peer, lane).block_on(self.connection(peer, lane)).map(drop)
        })
    }

    fn call(&self, request: Request) -> Call {
        let lane = Lane::of(&request);
        let connection = self.connection(request.address, lane);
        Call::spawn(&self.lanes, (request.address, lane), async move {
            let (sending, receiving) = connection.await?.open_bi().await?;
            send(sending, request.row, request.body).await?;
            Ok(receive(receiving).await?.1)
        })
    }
}

/// Every host makes the same certificate from the run's secret, and trusts that one alone.
fn bind(plan: &HostPlan, lane: Lane) -> anyhow::Result<Endpoint> {
    let key = PrivatePkcs8KeyDer::from([ED25519_PREFIX, &plan.secret].concat());
    let signer = rcgen::KeyPair::from_pkcs8_der_and_sign_algo(&key, &rcgen::PKCS_ED25519)?;
    let certificate =
        rcgen::CertificateParams::new([SERVER_NAME.to_owned()])?.self_signed(&signer)?.der().clone();
    let mut trusted = RootCertStore::empty();
    trusted.add(certificate.clone())?;

    let mtu = plan.network.fabric().map_or(ETHERNET_MTU, |fabric| fabric.mtu);
    let payload_bytes = u16::try_from(mtu - IP_AND_UDP_HEADER_BYTES)?;
    let mut transport = TransportConfig::default();
    transport
        .initial_mtu(payload_bytes)
        .min_mtu(payload_bytes)
        .mtu_discovery_config(None)
        .max_idle_timeout(None);
    transport.initial_rtt(INITIAL_RTT).max_concurrent_bidi_streams(STREAMS.into());
    transport.stream_receive_window(STREAM_WINDOW_BYTES.into());
    let mut acks = AckFrequencyConfig::default();
    acks.max_ack_delay(Some(ACK_DELAY)).ack_eliciting_threshold(UNACKED_PACKETS[lane as usize].into());
    transport.ack_frequency_config(Some(acks));
    let transport = Arc::new(transport);
    let mut as_server = ServerConfig::with_single_cert(vec![certificate], key.into())?;
    as_server.transport_config(Arc::clone(&transport));
    let mut as_client = ClientConfig::with_root_certificates(Arc::new(trusted))?;
    as_client.transport_config(transport);

    let socket = UdpSocket::bind(lane.at(plan.address()))?;
    SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    let mut config = EndpointConfig::default();
    config.max_udp_payload_size(payload_bytes)?;
    let socket = marked::wrap(socket, lane.dscp())?;
    let mut endpoint =
        Endpoint::new_with_abstract_socket(config, Some(as_server), socket, Arc::new(quinn::TokioRuntime))?;
    endpoint.set_default_client_config(as_client);
    Ok(endpoint)
}

async fn serve(endpoint: Endpoint, lanes: Lanes, lane: Lane, server: &'static Server) {
    while let Some(incoming) = endpoint.accept().await {
        lanes.toward(incoming.remote_address(), lane).spawn(async move {
            let Ok(connection) = incoming.await else { return };
            while let Ok((sending, receiving)) = connection.accept_bi().await {
                tokio::spawn(async move {
                    let (row, request) = receive(receiving).await?;
                    send(sending, row, server.answer_in_task(row, request).await).await
                });
            }
        });
    }
}

async fn send(mut stream: SendStream, row: usize, body: Bytes) -> anyhow::Result<()> {
    stream.write_all_chunks(&mut [Header::encode(row, &body), body]).await?;
    Ok(stream.finish()?)
}

async fn receive(mut stream: RecvStream) -> anyhow::Result<(usize, Bytes)> {
    let mut header = [0; Header::BYTES];
    stream.read_exact(&mut header).await?;
    let Header { row, body_bytes } = Header::decode(&header);
    let (mut body, mut chunks) = (BytesMut::with_capacity(body_bytes), [const { Bytes::new() }; 64]);
    while let Some(count) = stream.read_chunks(&mut chunks).await? {
        chunks[..count].iter().for_each(|chunk| body.extend_from_slice(chunk));
    }
    // A sender that gives up closes its stream as if it had finished.
    anyhow::ensure!(body.len() == body_bytes, "the stream ended early");
    Ok((row, body.freeze()))
}
