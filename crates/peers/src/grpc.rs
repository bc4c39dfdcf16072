//! gRPC by tonic: one unary method, whose messages are plain bytes. It is what generated code would do, without
//! the cost of protobuf. Each peer gets a channel for short calls and another for bulk, so that a short call
//! never waits behind a shard in one TCP stream.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Mutex;
use std::task::{Context, Poll};

use anyhow::Context as _;
use bytes::{Buf, BufMut, Bytes};
use lanebreak_lab::{HostPlan, Request, Server, Transport};
use rustc_hash::FxHashMap;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};
use tonic::codegen::{BoxFuture, Service, http};
use tonic::server::UnaryService;
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Channel, Endpoint};
use tonic::{Response, Status, body::Body};

use crate::call::Call;
use crate::lanes::{Lane, Lanes, answer};
use crate::sockets::{TcpSettings, tune_kernel};

const METHOD: &str = "/lab.Host/Call";
const ROW_HEADER: &str = "row";
/// HTTP/2's defaults suit the web. These never hold back a rack's link.
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
const FRAME_BYTES: u32 = 1 << 20;

/// gRPC over HTTP/2 over kernel TCP, in the clear.
pub struct Grpc {
    lanes: Lanes,
    own: SocketAddr,
    channels: Mutex<FxHashMap<SocketAddr, Channel>>,
}

impl Grpc {
    fn endpoint(&self, address: SocketAddr) -> Endpoint {
        Endpoint::from_shared(format!("http://{address}"))
            .expect("an address makes a valid URI")
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(FRAME_BYTES)
    }

    fn connector(&self, address: SocketAddr) -> Connector {
        Connector { from: self.own, to: address }
    }

    fn channels(&self) -> std::sync::MutexGuard<'_, FxHashMap<SocketAddr, Channel>> {
        self.channels.lock().expect("a panic ends the process")
    }
}

impl Transport for Grpc {
    type Call = Call;

    fn start(plan: &HostPlan, server: &'static Server) -> anyhow::Result<Self> {
        tune_kernel(plan)?;
        let lanes = Lanes::start_wide(plan)?;
        for lane in Lane::ALL {
            let _in_runtime = lanes[lane].enter();
            let incoming = TcpIncoming::from(TcpSettings::PLAIN.listen(lane.at(plan.address()))?);
            let builder = tonic::transport::Server::builder()
                .initial_stream_window_size(STREAM_WINDOW_BYTES)
                .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
                .max_frame_size(FRAME_BYTES);
            tokio::spawn(builder.serve_with_incoming(Handler(server), incoming));
        }
        Ok(Self { lanes, own: plan.address(), channels: Mutex::default() })
    }

    fn connect(&self, peers: &[SocketAddr]) -> anyhow::Result<()> {
        for (lane, address) in peers.iter().flat_map(|&peer| Lane::ALL.map(|lane| (lane, lane.at(peer)))) {
            let (endpoint, connector) = (self.endpoint(address), self.connector(address));
            let channel = self.lanes[lane].block_on(endpoint.connect_with_connector(connector));
            self.channels().insert(address, channel.with_context(|| format!("cannot connect to {address}"))?);
        }
        Ok(())
    }

    fn call(&self, request: Request) -> Call {
        let lane = Lane::of(&request);
        let address = lane.at(request.address);
        let open = || {
            let _in_runtime = self.lanes[lane].enter();
            self.endpoint(address).connect_with_connector_lazy(self.connector(address))
        };
        let channel = self.channels().entry(address).or_insert_with(open).clone();
        Call::spawn(&self.lanes, lane, async move {
            let mut client = tonic::client::Grpc::new(channel).max_decoding_message_size(usize::MAX);
            let mut message = tonic::Request::new(request.body);
            message.metadata_mut().insert(ROW_HEADER, request.row.into());
            client.ready().await?;
            Ok(client.unary(message, http::uri::PathAndQuery::from_static(METHOD), Raw).await?.into_inner())
        })
    }
}

/// Opens a channel's connections, with the same socket settings as `tcp`.
struct Connector {
    from: SocketAddr,
    to: SocketAddr,
}

impl Service<http::Uri> for Connector {
    type Response = hyper_util::rt::TokioIo<tokio::net::TcpStream>;
    type Error = std::io::Error;
    type Future = BoxFuture<Self::Response, Self::Error>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), Self::Error>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, _: http::Uri) -> Self::Future {
        let connecting = TcpSettings::PLAIN.connect(self.from.ip(), self.to);
        Box::pin(async { connecting.await.map(Self::Response::new) })
    }
}

#[derive(Clone, Copy)]
struct Handler(&'static Server);

impl Service<http::Request<Body>> for Handler {
    type Response = http::Response<Body>;
    type Error = Infallible;
    type Future = BoxFuture<Self::Response, Infallible>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        let (handler, mut grpc) =
            (*self, tonic::server::Grpc::new(Raw).max_decoding_message_size(usize::MAX));
        Box::pin(async move { Ok(grpc.unary(handler, request).await) })
    }
}

impl UnaryService<Bytes> for Handler {
    type Response = Bytes;
    type Future = BoxFuture<Response<Bytes>, Status>;

    fn call(&mut self, request: tonic::Request<Bytes>) -> Self::Future {
        let server = self.0;
        Box::pin(async move {
            let row = request.metadata().get(ROW_HEADER).and_then(|row| row.to_str().ok()?.parse().ok());
            let row = row.ok_or_else(|| Status::invalid_argument("no row"))?;
            Ok(Response::new(answer(server, row, request.into_inner()).await))
        })
    }
}

/// Messages are their bytes.
struct Raw;

impl Codec for Raw {
    type Encode = Bytes;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for Raw {
    type Item = Bytes;
    type Error = Status;

    fn encode(&mut self, message: Bytes, buffer: &mut EncodeBuf) -> Result<(), Status> {
        buffer.put(message);
        Ok(())
    }
}

impl Decoder for Raw {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf) -> Result<Option<Bytes>, Status> {
        Ok(Some(buffer.copy_to_bytes(buffer.remaining())))
    }
}
