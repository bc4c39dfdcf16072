//! grpc-go's stock interop client and server, which `scripts/build-grpc-interop` builds, through both proxies.

use std::io::Write;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;

use lanebreak_grpc_testbed::eventually;
use rustix::process::Signal;

use crate::support::{Process, Proxies};

const PROGRAMS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/grpc-interop");
const CASES: [&str; 14] = [
    "empty_unary",
    "large_unary",
    "client_streaming",
    "server_streaming",
    "ping_pong",
    "empty_stream",
    "timeout_on_sleeping_server",
    "cancel_after_begin",
    "cancel_after_first_response",
    "status_code_and_message",
    "special_status_message",
    "custom_metadata",
    "unimplemented_method",
    "unimplemented_service",
];

/// What the client said, if the case failed.
async fn run(case: &str, inlet: SocketAddr) -> Result<(), String> {
    let flags = format!("--server_host={} --server_port={} --test_case={case}", inlet.ip(), inlet.port());
    let mut client = Command::new(Path::new(PROGRAMS).join("client"));
    let mut client =
        Process(client.args(flags.split(' ')).stderr(std::process::Stdio::piped()).spawn().unwrap());
    if client.exit().await.success() {
        return Ok(());
    }
    Err(format!("{case}: {}", std::io::read_to_string(client.0.stderr.take().unwrap()).unwrap()))
}

#[tokio::test]
async fn grpc_go_passes_its_interop_cases_through_the_proxies() {
    if !Path::new(PROGRAMS).exists() {
        // Not `eprintln`, which the test harness would hide.
        return writeln!(std::io::stderr(), "SKIPPED: grpc-go's cases. Run scripts/build-grpc-interop.")
            .unwrap();
    }
    let upstream = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let server =
        Command::new(Path::new(PROGRAMS).join("server")).arg(format!("--port={}", upstream.port())).spawn();
    let mut server = Process(server.unwrap());
    eventually("the server listens", async || TcpStream::connect(upstream).is_ok()).await;
    let proxies = Proxies::start(upstream);
    for case in CASES {
        // That case cancels and then ends its requests. It fails if the answer to those comes before the client has
        // noticed its own cancellation.
        let must_not_be_answered = case == "cancel_after_begin";
        server.signal(if must_not_be_answered { Signal::STOP } else { Signal::CONT });
        assert_eq!(run(case, proxies.inlet).await, Ok(()));
    }

    server.kill();
    assert!(run(CASES[0], proxies.inlet).await.is_err(), "a case passed with no server");
}
