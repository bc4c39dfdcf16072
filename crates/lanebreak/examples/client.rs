//! Makes one step of three calls to the example `server`: `cargo run --example client [HOST:PORT]`.

use lanebreak::Endpoint;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let server = std::env::args().nth(1).unwrap_or("127.0.0.1:7400".into());
    let client = Endpoint::builder().bind("0.0.0.0:0")?;
    for result in client.step(["one", "two", "three"].map(|word| (server.as_str(), "shout", word))).await {
        match result {
            Ok(response) => println!("{}", String::from_utf8_lossy(&response)),
            Err(error) => eprintln!("{error}"),
        }
    }
    Ok(())
}
