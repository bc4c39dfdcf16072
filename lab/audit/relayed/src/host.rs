//! A host that both calls and serves. Even hosts run their handlers on Tokio, and odd ones on blocking threads.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use fastrand::Rng;
use lanebreak::{Bytes, Call, CallError, Endpoint, Handler, HandlerError, Method, Outcome, Payload, Request};
use lanebreak_transfer::{BuilderExt, Folder};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::callee::Callee;
use crate::plan::{Class, Plan, next_id, payload};
use crate::record::{digest, note, now};
use crate::tuned::{is_tuned, tune};
use crate::watch::{Lent, watch};
use crate::{real_address, relayed_address, setting, transfers};

const SHORT: usize = 8192;
/// Less than an idle relay carries, and about a third of what a flood needs.
const STATED_GBPS: f64 = 2.0;

pub static CALLING: AtomicBool = AtomicBool::new(true);

pub fn run() -> anyhow::Result<()> {
    let (me, mut rng) =
        (setting::<u8>("HOST"), Rng::with_seed(setting::<u64>("SEED") << 16 | setting::<u64>("PROCESS")));
    let runtime = runtime(me)?;
    let _inside = runtime.enter();
    payload(&mut rng, 0); // Fills the pool before any call waits for it.

    let handler =
        if me % 2 == 0 { Handler::tokio(serve_on_tokio) } else { Handler::blocking(serve_blocking) };
    let builder = Endpoint::builder()
        .alias(relayed_address(me))
        .mtu(1_500) // The relay stands for Ethernet.
        .handle_others(handler)
        .serve(Folder::open(setting::<String>("FOLDER"))?);
    let builder = match (setting::<String>("LAYER").as_str(), me) {
        ("stated-overload", 0) => builder.link_gbps(STATED_GBPS),
        _ if is_tuned() => tune(builder, me),
        _ => builder,
    };
    let endpoint = builder.bind(real_address(me))?.wait_for_ready();
    note("ready", json!({ "link_gbps": endpoint.link_gbps() }));

    for order in std::io::stdin().lines() {
        match order?.as_str() {
            "call" => {
                tokio::spawn(keep_calling(endpoint.clone(), rng.fork()));
                tokio::spawn(transfers::keep_copying(endpoint.clone(), rng.fork()));
            }
            "rest" => CALLING.store(false, Relaxed),
            "flood" => (0..8).for_each(|_| _ = tokio::spawn(call(endpoint.clone(), 0, Class::Shard, None))),
            "rekey" => endpoint.set_keys(lanebreak::read_keys(std::env::var(lanebreak::KEY_FILE_VARIABLE)?)?),
            drain_or_close => {
                CALLING.store(false, Relaxed);
                let drain = endpoint.drain();
                note("draining", json!({}));
                drain.wait();
                if drain_or_close == "close" {
                    endpoint.close();
                    note("closed", json!({}));
                }
                break;
            }
        }
    }
    note("exit", json!({}));
    std::process::exit(0)
}

/// A runtime that can wait for sockets reads the endpoint's. The last two hosts leave that to the endpoint's thread.
fn runtime(host: u8) -> std::io::Result<tokio::runtime::Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if host < 4 { builder.enable_all() } else { builder.enable_time() }.worker_threads(3).build()
}

/// Host 0 gets half of all the calls.
pub fn pick_peer(rng: &mut Rng) -> u8 {
    if rng.bool() { 0 } else { rng.u8(1..setting("HOSTS")) }
}

async fn keep_calling(endpoint: Endpoint, mut rng: Rng) {
    while CALLING.load(Relaxed) {
        let (endpoint, peer) = (endpoint.clone(), pick_peer(&mut rng));
        let soon = Duration::from_micros(1 << rng.u8(..19));
        match rng.u8(..100) {
            0..3 => tokio::spawn(step(endpoint, (0..36).map(|_| pick_peer(&mut rng)).collect())),
            3..10 => tokio::spawn(one_way(endpoint, peer)),
            10..20 => tokio::spawn(call(endpoint, peer, Class::Any, Some(Impatience::Cancel(soon)))),
            20..30 => tokio::spawn(call(endpoint, peer, Class::Any, Some(Impatience::Timeout(soon)))),
            _ => tokio::spawn(call(endpoint, peer, Class::Any, None)),
        };
        if rng.u8(..3) == 0 {
            sleep(Duration::from_millis(rng.u64(..16))).await;
        }
    }
}

#[derive(Debug)]
enum Impatience {
    Cancel(Duration),
    Timeout(Duration),
}

async fn call(mut endpoint: Endpoint, peer: u8, class: Class, impatience: Option<Impatience>) {
    let (id, request) = begin("call", peer, class, impatience.is_some());
    if let Some(Impatience::Timeout(limit)) = impatience {
        endpoint = endpoint.with_timeout(limit);
        note("timeout", json!({ "id": id, "seconds": limit.as_secs_f64() }));
    }
    let (address, rng) = (Callee::of(peer, id), &mut Rng::with_seed(id));
    let room = Plan::of(id).response.len();
    if is_tuned() && room > SHORT && rng.bool() {
        let call = endpoint.call_into(address, Method(id), request, Lent::new(id, room));
        let result = outwait(id, call, impatience).await;
        end(id, now(), result.map(|(buffer, length)| Bytes::copy_from_slice(&buffer.1[..length])));
    } else {
        let call = if is_tuned() && rng.bool() {
            let longest = request.len().min(1 << rng.u8(..18));
            let split = rng.usize(..=longest);
            let pieces = [Bytes::copy_from_slice(&request[..split]), request.slice(split..)];
            endpoint.call(address, Method(id), Payload::from_iter(pieces))
        } else {
            endpoint.call(address, Method(id), request)
        };
        let result = outwait(id, call, impatience).await;
        end(id, now(), result);
    }
}

async fn outwait<T>(id: u64, mut call: Call<T>, impatience: Option<Impatience>) -> Result<T, CallError>
where
    Call<T>: Future<Output = Result<T, CallError>> + Unpin,
{
    if let Some(Impatience::Cancel(after)) = impatience {
        if after.as_millis() > 0
            && let Ok(result) = timeout(after, &mut call).await
        {
            return result;
        }
        call.cancel();
        note("cancel", json!({ "id": id }));
    }
    call.await
}

async fn step(endpoint: Endpoint, peers: Vec<u8>) {
    let calls =
        Vec::from_iter(peers.into_iter().map(|peer| (peer, begin("step", peer, Class::Short, false))));
    let parts =
        calls.iter().map(|(peer, (id, request))| (Callee::of(*peer, *id), Method(*id), request.clone()));
    let results = endpoint.step(parts).await;
    let ended = now();
    calls.iter().zip(results).for_each(|((_, (id, _)), result)| end(*id, ended, result));
}

async fn one_way(endpoint: Endpoint, peer: u8) {
    let (id, request) = begin("one-way", peer, Class::Any, false);
    let result = endpoint.send(Callee::of(peer, id), Method(id), request).await;
    end(id, now(), result.map(|()| Bytes::new()));
}

fn begin(kind: &str, peer: u8, class: Class, impatient: bool) -> (u64, Bytes) {
    let id = next_id(class);
    let Plan { request, response, behaviour, .. } = Plan::of(id);
    let (digest, bytes) = (digest(&request), request.len().max(response.len()));
    let fields = json!({
        "id": id, "kind": kind, "peer": peer, "digest": digest, "bytes": bytes,
        "behaviour": behaviour, "impatient": impatient,
    });
    note("send", fields);
    (id, request)
}

fn end(id: u64, t: f64, result: Result<Bytes, CallError>) {
    let (outcome, detail, value): (_, _, Value) = match result {
        Ok(response) => {
            keep(id, "response", &response);
            ("ok", "digest", digest(&response).into())
        }
        Err(error) => {
            let outcome = match error.outcome() {
                Outcome::NotExecuted => "not_executed",
                Outcome::Executed => "executed",
                Outcome::Unknown => "unknown",
            };
            (outcome, "reason", format!("{:?}", error.failure).into())
        }
    };
    note("end", json!({ "id": id, "t": t, "outcome": outcome, detail: value }));
}

/// A long message may be kept, while its endpoint goes on receiving others.
fn keep(id: u64, what: &'static str, message: &Bytes) {
    if message.len() > 4 * SHORT && is_tuned() {
        watch(id, what, message.clone());
    }
}

/// One run of a handler, recorded from its first instruction to its last.
pub struct Execution(u64, Plan);

impl Execution {
    pub fn begin(request: &Request) -> Self {
        let Method(id) = request.method();
        note("run", json!({ "id": id, "digest": digest(request.body()) }));
        keep(id, "request", request.body());
        Self(id, Plan::of(id))
    }

    pub fn service(&self) -> Duration {
        self.1.service
    }

    pub fn panics(&self) -> bool {
        self.1.behaviour == "panic"
    }

    pub fn finish(self) -> Result<Bytes, HandlerError> {
        match self.1.behaviour {
            "answer" => note("reply", json!({ "id": self.0, "digest": digest(&self.1.response) })),
            "panic" => std::panic::resume_unwind(Box::new("as planned")),
            _ => return Err("as planned".into()),
        }
        Ok(self.1.response.clone())
    }
}

impl Drop for Execution {
    fn drop(&mut self) {
        if self.1.behaviour == "hang" {
            note("stopped", json!({ "id": self.0 }));
        }
    }
}

async fn serve_on_tokio(request: Request) -> Result<Bytes, HandlerError> {
    let execution = Execution::begin(&request);
    if !execution.1.service.is_zero() {
        sleep(execution.1.service).await;
    }
    execution.finish()
}

fn serve_blocking(request: Request) -> Result<Bytes, HandlerError> {
    let (execution, began) = (Execution::begin(&request), Instant::now());
    while began.elapsed() < execution.1.service && !request.is_cancelled() {
        std::thread::sleep(Duration::from_millis(2));
    }
    execution.finish()
}
