//! Certificates, between real endpoints on loopback.

mod files;
mod identities;
mod lifetimes;
mod moving;
mod restarts;
mod strangers;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;
use std::time::{Duration, Instant};

use lanebreak::{Builder, Bytes, CallError, Endpoint, Failure, Handler, Refusal};
use lanebreak_test_support::certificates::{Authority, Folder};

const TRAINER: &str = "spiffe://example.org/trainer";
const WORKER: &str = "spiffe://example.org/worker";
/// Far longer than anything here should take, since the machine may be busy.
const PATIENCE: Duration = Duration::from_secs(30);

fn builder(folder: &Folder) -> Builder {
    let who = Handler::inline(|request| {
        let (identity, role) = (request.identity(), request.role());
        Ok(identity.map_or_else(|| format!("key {}", role.unwrap_or("without role")), String::from).into())
    });
    Endpoint::builder()
        .certificate(folder.path("tls.crt"))
        .private_key(folder.path("tls.key"))
        .ca(folder.path("ca.crt"))
        .crl(folder.path("ca.crl"))
        .handle("who", who)
}

fn endpoint(folder: &Folder) -> Endpoint {
    builder(folder).bind("127.0.0.1:0").unwrap()
}

/// A trainer that serves and a worker that calls, with their files.
struct Pair {
    ca: Authority,
    files: [Folder; 2],
    server: Endpoint,
    client: Endpoint,
}

impl Pair {
    fn new() -> Self {
        let ca = Authority::new("root");
        let files = [TRAINER, WORKER].map(|name| ca.folder_for(name));
        let [server, client] = files.each_ref().map(endpoint);
        Self { ca, files, server, client }
    }

    fn who(&self) -> Result<Bytes, CallError> {
        who(&self.client, &self.server)
    }
}

fn who(client: &Endpoint, server: &Endpoint) -> Result<Bytes, CallError> {
    client.call(server.address(), "who", "").wait()
}

#[track_caller]
fn assert_untrusted(result: Result<Bytes, CallError>, words: &str) {
    let failure = result.unwrap_err().failure;
    assert!(
        matches!(&failure, Failure::NotExecuted(Refusal::Untrusted(why)) if why.contains(words)),
        "{failure}"
    );
}

#[track_caller]
fn eventually(mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "it never came to hold");
        thread::sleep(Duration::from_millis(10));
    }
}

fn is_untrusted(result: Result<Bytes, CallError>, words: &str) -> bool {
    result.is_err_and(
        |it| matches!(it.failure, Failure::NotExecuted(Refusal::Untrusted(why)) if why.contains(words)),
    )
}

/// How many pair keys it has agreed as a caller.
fn agreed(endpoint: &Endpoint) -> u64 {
    endpoint.certificate_summary().unwrap().handshakes[0][0]
}

fn complaint(endpoint: &Endpoint) -> String {
    endpoint.certificate_summary().unwrap().complaint.unwrap_or_default()
}

/// Runs `work` while short and long calls go to `server` without a pause. None may fail.
fn under_load(client: &Endpoint, server: SocketAddr, work: impl FnOnce()) {
    struct Stop(Arc<AtomicBool>);
    impl Drop for Stop {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let (is_over, calls) = (Arc::<AtomicBool>::default(), AtomicU64::new(0));
    thread::scope(|scope| {
        for bytes in [100, 300_000] {
            let (is_over, calls, body) = (&is_over, &calls, Bytes::from(vec![7; bytes]));
            scope.spawn(move || {
                while !is_over.load(Relaxed) {
                    assert_eq!(client.ping(server, body.clone()).wait().unwrap(), body);
                    calls.fetch_add(1, Relaxed);
                    thread::sleep(Duration::from_millis(1));
                }
            });
        }
        let _stop = Stop(is_over.clone());
        eventually(|| calls.load(Relaxed) > 0);
        work();
        let before = calls.load(Relaxed);
        eventually(|| calls.load(Relaxed) > before + 10);
    });
}
