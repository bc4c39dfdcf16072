//! Does what each call's metadata asks, and prints what became of its handler.

use futures_util::stream::{self, BoxStream, StreamExt};
use lanebreak::Endpoint;
use lanebreak_grpc::{Channel, METHOD, OUTCOME_KEY, ROLE_KEY, Server};
use lanebreak_grpc_testbed::Blob;
use lanebreak_grpc_testbed::cases_client::CasesClient;
use lanebreak_grpc_testbed::cases_server::{Cases, CasesServer};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::SetOnce;
use tonic::metadata::MetadataMap;
use tonic::{Request, Response, Status, Streaming};

const MAX_REQUEST_BYTES: usize = 24 << 20;

static RELEASED: SetOnce<()> = SetOnce::const_new();

pub async fn serve(address: &str, allowed: &[String]) {
    let server = Server::new(CasesServer::new(Actor).max_decoding_message_size(MAX_REQUEST_BYTES));
    let mut builder = Endpoint::builder().handle(METHOD, server.handler());
    if !allowed.is_empty() {
        builder = builder.allow("tester", allowed.iter().map(String::as_str));
    }
    let (endpoint, mut stop) = (builder.bind(address).unwrap(), signal(SignalKind::terminate()).unwrap());
    tokio::spawn(async { crate::input().recv().await.map(|_| RELEASED.set(())) });
    println!("ready");
    stop.recv().await;
    server.drain().await;
    endpoint.drain().await;
}

struct Actor;

#[tonic::async_trait]
impl Cases for Actor {
    type StreamingStream = BoxStream<'static, Result<Blob, Status>>;

    async fn unary(&self, request: Request<Blob>) -> Result<Response<Blob>, Status> {
        let (metadata, _, blob) = request.into_parts();
        let mut run = Run::begin(metadata).await;
        run.finish().await?;
        Ok(Response::from_parts(run.echoes(), blob, Default::default()))
    }

    async fn streaming(
        &self,
        request: Request<Streaming<Blob>>,
    ) -> Result<Response<Self::StreamingStream>, Status> {
        let (metadata, _, requests) = request.into_parts();
        let run = Run::begin(metadata).await;
        let echoes = if run.text("fail").is_none() { run.echoes() } else { MetadataMap::new() };
        let responses = stream::try_unfold((run, requests), async |(mut run, mut requests)| {
            match requests.message().await? {
                Some(blob) => Ok(Some((blob, (run, requests)))),
                None => run.finish().await.map(|()| None),
            }
        });
        Ok(Response::from_parts(echoes, responses.boxed(), Default::default()))
    }
}

/// One run of a handler.
struct Run {
    metadata: MetadataMap,
    last_event: &'static str,
}

impl Run {
    async fn begin(metadata: MetadataMap) -> Self {
        let run = Self { metadata, last_event: "cut" };
        let (call, role, time_left) =
            (run.text("call"), run.text(ROLE_KEY), run.text("grpc-timeout").map(seconds));
        println!(
            "{}",
            json!({"call": call, "event": "began", "role": role.unwrap_or(""), "time_left": time_left})
        );
        if run.text("hold").is_some() {
            RELEASED.wait().await;
        }
        run
    }

    async fn finish(&mut self) -> Result<(), Status> {
        self.last_event = "finished";
        if let Some(address) = self.text("relay") {
            CasesClient::new(Channel::to(address).unwrap()).unary(Blob::default()).await?;
        }
        let Some(code) = self.text("fail") else { return Ok(()) };
        let bytes =
            |name| self.metadata.get_bin(name).map(|value| value.to_bytes().unwrap()).unwrap_or_default();
        let (text, mut trailers) = (String::from_utf8_lossy(&bytes("text-bin")).into_owned(), self.echoes());
        if let Some(outcome) = self.metadata.get("claim") {
            trailers.insert(OUTCOME_KEY, outcome.clone());
        }
        Err(Status::with_details_and_metadata(
            code.parse::<i32>().unwrap().into(),
            text,
            bytes("details-bin"),
            trailers,
        ))
    }

    fn text(&self, name: &str) -> Option<&str> {
        self.metadata.get(name).map(|value| value.to_str().unwrap())
    }

    fn echoes(&self) -> MetadataMap {
        let all = self.metadata.clone().into_headers();
        let echoes = all.iter().filter(|(name, _)| name.as_str().starts_with("echo"));
        MetadataMap::from_headers(echoes.map(|(name, value)| (name.clone(), value.clone())).collect())
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        println!("{}", json!({"call": self.text("call"), "event": self.last_event}));
    }
}

fn seconds(timeout: &str) -> f64 {
    let units = [("n", 1e-9), ("u", 1e-6), ("m", 1e-3), ("S", 1.0), ("M", 60.0), ("H", 3_600.0)];
    units
        .iter()
        .find_map(|(unit, length)| Some(timeout.strip_suffix(unit)?.parse::<f64>().ok()? * length))
        .unwrap()
}
