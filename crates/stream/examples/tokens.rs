//! Rust's part of `crates/python/bench/streams.py`, which describes the load and runs this.
//!
//! ```text
//! tokens serve                                    prints its port
//! tokens read STREAMS KIND SILENCE SHARDS PEER...     prints "begin", and after five seconds its results
//! ```

use std::cell::RefCell;
use std::error::Error;
use std::time::{Duration, SystemTime};

use futures_util::future::{join_all, try_join_all};
use lanebreak::{Bytes, Endpoint, Handler, Key};
use lanebreak_stream::{Client, Exchange, Server};
use tokio::sync::{mpsc, watch};
use tokio::time::{interval, sleep};

const TICK: Duration = Duration::from_millis(20);
const SHARD_BYTES: usize = 16_000_000;
const MEASURED: Duration = Duration::from_secs(5);

fn now_ns() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_nanos() as u64)
}

async fn serve(endpoint: Endpoint) {
    let (engine, ticks) = watch::channel(0);
    let server = Server::new(move |mut stream: Exchange| {
        let mut ticks = ticks.clone();
        async move {
            let is_idle = stream.requests.recv().await? == Some("idle".into());
            ticks.mark_unchanged();
            for number in 0_u64.. {
                if is_idle && number > 0 {
                    std::future::pending().await
                } else if !is_idle {
                    ticks.changed().await?;
                }
                let words = [number, *ticks.borrow(), 0, 0];
                stream.responses.send(words.map(u64::to_le_bytes).concat()).await?;
            }
            Ok(())
        }
    });
    endpoint.handle("tokens", server.handler());
    let shard = Bytes::from(vec![7; SHARD_BYTES]);
    endpoint.handle("shard", Handler::inline(move |_| Ok(shard.clone())));
    println!("{}", endpoint.address().port());
    let mut clock = interval(TICK);
    loop {
        clock.tick().await;
        engine.send_replace(now_ns());
    }
}

async fn read(endpoint: Endpoint, arguments: &[String]) -> Result<(), Box<dyn Error>> {
    let [streams, kind, silence, shards, peers @ ..] = arguments else {
        return Err("too few arguments".into());
    };
    let (streams, silence, shards) =
        (streams.parse()?, Duration::from_secs_f64(silence.parse()?), shards.parse()?);
    let (delays, shard_bytes, (begin, mut begun)) =
        (RefCell::new(Vec::new()), RefCell::new(0), mpsc::unbounded_channel());
    let (record, mut recorded) = mpsc::unbounded_channel();
    let follow = (0..streams).zip(peers.iter().cycle()).map(|(nth, peer)| {
        let client = Client::new(&endpoint, peer, "tokens");
        let client = if silence.is_zero() { client } else { client.with_silence(silence) };
        let (kind, begin, record) = (kind.clone(), begin.clone(), record.clone());
        tokio::spawn(async move {
            sleep(Duration::from_millis(nth / 4)).await;
            let mut tokens = client.stream(kind).await.expect("the stream opens");
            for number in 0_u64.. {
                let token = tokens.recv().await.expect("the stream lives").expect("it has no end");
                assert_eq!(token[..8], number.to_le_bytes());
                let _ = record.send(now_ns() - u64::from_le_bytes(token[8..16].try_into().expect("8 bytes")));
                _ = (number == 0).then(|| begin.send(()));
            }
        })
    });
    let pull = async |peer: &String| {
        let mut buffer = vec![0; SHARD_BYTES];
        loop {
            buffer = match endpoint.call_into(peer, "shard", "", buffer).await {
                Ok((buffer, length)) => (*shard_bytes.borrow_mut() += length, buffer).1,
                Err(_) => vec![0; SHARD_BYTES],
            };
        }
    };
    let measure = async {
        for _ in 0..streams {
            begun.recv().await;
        }
        sleep(Duration::from_secs(2)).await;
        while recorded.try_recv().is_ok() {}
        shard_bytes.replace(0);
        println!("begin");
        sleep(MEASURED).await;
        delays.borrow_mut().extend(std::iter::from_fn(|| recorded.try_recv().ok()));
    };
    tokio::select! {
        Err(lost) = try_join_all(follow) => return Err(lost.into()),
        _ = join_all(peers.iter().cycle().take(shards).map(pull)), if shards > 0 => {}
        () = measure => println!("end"),
    }
    let mut delays = delays.take();
    delays.sort_unstable();
    let [median, tail] = [50, 99].map(|part| delays.get(delays.len() * part / 100).copied().unwrap_or(0));
    println!("{} {median} {tail} {}", delays.len(), shard_bytes.take());
    std::process::exit(0)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let endpoint = Endpoint::builder().keys(std::env::var("BENCH_KEY")?.parse::<Key>()?).bind("0.0.0.0:0")?;
    match &Vec::from_iter(std::env::args().skip(1))[..] {
        [role] if role == "serve" => serve(endpoint).await,
        [_, arguments @ ..] => read(endpoint, arguments).await?,
        [] => return Err("give `serve` or `read`".into()),
    }
    Ok(())
}
