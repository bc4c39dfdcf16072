//! The steps of `lab/languages/bench_grpc.py`, by tonic over HTTP/2 or over Lanebreak.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use futures_util::stream::Empty;
use lanebreak::{Bytes, Endpoint};
use lanebreak_grpc_testbed::Blob;
use lanebreak_grpc_testbed::cases_client::CasesClient;
use lanebreak_grpc_testbed::cases_server::{Cases, CasesServer};
use tonic::client::GrpcService;
use tonic::codegen::{Body, StdError};
use tonic::transport::server::TcpIncoming;
use tonic::{Request, Response, Status, Streaming};

const CALLS: usize = 36;
const KEYS: f64 = 100_000.0;

fn value_of(key: usize) -> Vec<u8> {
    vec![key as u8; 100 + key * 7919 % 1900]
}

struct Table;

#[tonic::async_trait]
impl Cases for Table {
    type StreamingStream = Empty<Result<Blob, Status>>;

    async fn unary(&self, request: Request<Blob>) -> Result<Response<Blob>, Status> {
        let key = String::from_utf8_lossy(&request.get_ref().value).parse();
        Ok(Response::new(Blob { value: value_of(key.map_err(|_| Status::invalid_argument("no key"))?) }))
    }

    async fn streaming(
        &self,
        _: Request<Streaming<Blob>>,
    ) -> Result<Response<Self::StreamingStream>, Status> {
        Err(Status::unimplemented("a table has only lookups"))
    }
}

async fn drive<C>(channels: Vec<C>) -> Result<(), StdError>
where
    C: GrpcService<tonic::body::Body, Future: Send> + Clone + Send + Sync + 'static,
    C::ResponseBody: Body<Data = Bytes, Error: Into<StdError> + Send> + Send + 'static,
{
    let look_up = |channels: &[C]| {
        let key = KEYS.powf(fastrand::f64()) as usize;
        let mut client = CasesClient::new(channels[key % channels.len()].clone());
        async move {
            let answer = client.unary(Blob { value: key.to_string().into() }).await;
            assert!(answer.expect("a call failed").get_ref().value == value_of(key), "a response is wrong");
        }
    };
    println!("ready");
    for line in std::io::stdin().lines() {
        let line = line?;
        let (width, milliseconds) = line.split_once(' ').ok_or("give WIDTH MILLISECONDS")?;
        let end = Instant::now() + Duration::from_millis(milliseconds.parse()?);
        let lanes = (0..width.parse()?).map(|_: u32| {
            let (channels, mut took) = (channels.clone(), String::new());
            tokio::spawn(async move {
                while Instant::now() < end {
                    let began = Instant::now();
                    join_all((0..CALLS).map(|_| look_up(&channels))).await;
                    took += &format!("{} ", began.elapsed().as_micros());
                }
                took
            })
        });
        println!("{}", join_all(lanes).await.into_iter().collect::<Result<String, _>>()?);
    }
    Ok(())
}

#[tokio::main]
async fn main() -> Result<(), StdError> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["stock", "serve", address] => {
            let listener = TcpIncoming::bind(address.parse()?)?.with_nodelay(Some(true));
            println!("ready");
            Ok(tonic::transport::Server::builder()
                .serve_with_incoming(CasesServer::new(Table), listener)
                .await?)
        }
        [_, "serve", address] => {
            println!("ready");
            Ok(lanebreak_grpc::Server::new(CasesServer::new(Table)).serve(address).await?)
        }
        ["stock", "drive", ref addresses @ ..] => {
            let connect = |to| Ok(tonic::transport::Endpoint::new(format!("http://{to}"))?.connect_lazy());
            drive(addresses.iter().map(connect).collect::<Result<_, StdError>>()?).await
        }
        [_, "drive", ref addresses @ ..] => {
            let endpoint = Endpoint::builder().bind("127.0.0.1:0")?;
            drive(addresses.iter().map(|&to| lanebreak_grpc::Channel::new(&endpoint, to)).collect()).await
        }
        _ => Err("usage: steps-tonic stock|lanebreak serve|drive ADDRESS...".into()),
    }
}
