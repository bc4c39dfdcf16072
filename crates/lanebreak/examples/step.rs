//! Three servers and a client that fans a step out over them: `cargo run --example step`.

use lanebreak::{Endpoint, Handler, Key};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    // Across processes, leave `keys` out and name a file from `lanebreak keygen` in LANEBREAK_KEY_FILE.
    // Across machines, also bind both ends to 0.0.0.0, and call a server as "HOST:PORT".
    let key = Key::generate();
    let shout = Handler::tokio(|request| async move { Ok(request.body().to_ascii_uppercase().into()) });
    let serve = || Endpoint::builder().keys(key.clone()).handle("shout", shout.clone()).bind("127.0.0.1:0");
    let servers = [serve()?, serve()?, serve()?];

    let client = Endpoint::builder().keys(key).bind("127.0.0.1:0")?;
    let step = client.step(servers.iter().map(|server| (server.address(), "shout", "hello")));
    for response in step.await {
        assert_eq!(response?, "HELLO");
    }
    Ok(())
}
