//! Serves the method `shout` until it is stopped: `cargo run --example server [ADDRESS]`.
//!
//! It and its clients need the same key: name a file from `lanebreak keygen` in `LANEBREAK_KEY_FILE`.

use lanebreak::{Endpoint, Handler};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let address = std::env::args().nth(1).unwrap_or("127.0.0.1:7400".into());
    let shout = Handler::tokio(|request| async move { Ok(request.body().to_ascii_uppercase().into()) });
    let server = Endpoint::builder().handle("shout", shout).bind(address)?;
    println!("listening on {}", server.address());
    std::future::pending().await
}
