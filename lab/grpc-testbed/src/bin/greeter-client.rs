//! A tonic client, over Lanebreak: `greeter-client HOST:PORT`.

use lanebreak_grpc_testbed::Name;
use lanebreak_grpc_testbed::greeter_client::GreeterClient;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let address = std::env::args().nth(1).ok_or("give HOST:PORT")?;
    // Was: let mut client = GreeterClient::connect(address).await?;
    let mut client = GreeterClient::new(lanebreak_grpc::Channel::to(address)?);
    let greeting = client.greet(Name { name: "Ada".into() }).await?;
    println!("{}", greeting.get_ref().text);
    Ok(())
}
