//! A tonic server, over Lanebreak: `greeter-server HOST:PORT`.

use lanebreak_grpc_testbed::greeter_server::{Greeter, GreeterServer};
use lanebreak_grpc_testbed::{Greeting, Name};
use tonic::{Request, Response, Status};

struct Polite;

#[tonic::async_trait]
impl Greeter for Polite {
    async fn greet(&self, request: Request<Name>) -> Result<Response<Greeting>, Status> {
        Ok(Response::new(Greeting { text: format!("Hello, {}!", request.get_ref().name) }))
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let address = std::env::args().nth(1).ok_or("give HOST:PORT")?;
    // Was: tonic::transport::Server::builder().serve(address, GreeterServer::new(Polite)).await?;
    lanebreak_grpc::Server::new(GreeterServer::new(Polite)).serve(address).await?;
    Ok(())
}
