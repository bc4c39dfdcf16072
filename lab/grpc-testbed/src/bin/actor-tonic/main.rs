//! tonic on Lanebreak, as an actor in the table of gRPC's cases. `lab/languages/README.md` says what an actor does.

mod client;
mod server;

use tokio::sync::mpsc;

#[tokio::main]
async fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    match &arguments[..] {
        [part, address] if part == "call" => client::call(address).await,
        [part, address, allowed @ ..] if part == "serve" => server::serve(address, allowed).await,
        _ => panic!("usage: actor-tonic call ADDRESS | serve ADDRESS [METHOD...]"),
    }
}

/// The lines of the standard input.
fn input() -> mpsc::UnboundedReceiver<String> {
    let (sender, lines) = mpsc::unbounded_channel();
    std::thread::spawn(move || std::io::stdin().lines().try_for_each(|line| sender.send(line.unwrap())));
    lines
}
