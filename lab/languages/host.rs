//! The host in Rust: see README.md. Like the README's program, it calls and serves on Tokio.

use std::net::SocketAddr;
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};
use std::{env, fs, io, thread};

use anyhow::{Context, Result, bail};
use http_body_util::BodyExt;
use lanebreak::{Bytes, CallError, Endpoint, Handler, HandlerError, Status};
use lanebreak_completion::Kind;
use lanebreak_stream::{Client, Exchange, Receiver};
use tokio::runtime::Runtime;
use tonic::body::Body;

static PATTERN: LazyLock<Bytes> = LazyLock::new(|| (0..251).cycle().take(17 << 20).collect());

fn main() -> Result<()> {
    let (runtime, _) = (Runtime::new()?, LazyLock::force(&PATTERN));
    let _in_runtime = runtime.enter();
    let get = Handler::tokio(|request| async move {
        Ok(PATTERN.slice(..u32::from_le_bytes(request.body()[..4].try_into()?) as usize))
    });
    let hang = Handler::tokio(|_| {
        println!("started");
        std::future::pending()
    });
    let rules = env::var("HOST_ALLOW").unwrap_or_default();
    let rules = rules.split(' ').filter_map(|rule| rule.split_once('='));
    let grpc = lanebreak_grpc::Server::new(tower::service_fn(serve_grpc));
    let items = lanebreak_stream::Server::new(send_items);
    let endpoint = rules
        .fold(Endpoint::builder(), |builder, (role, method)| builder.allow(role, [method]))
        .handle(lanebreak_grpc::METHOD, grpc.handler())
        .handle("echo", Handler::tokio(|request| async { Ok(request.into_body()) }))
        .handle("get", get)
        .handle("fail", Handler::tokio(|_| async { Err(Status::new(7, "on purpose").into()) }))
        .handle("hang", hang)
        .handle("items", items.handler())
        .handle("items-fail", items.handler())
        .handle("items-hang", items.handler())
        .handle("sink", lanebreak_stream::Server::new(sink).handler())
        .bind(env::args().nth(1).context("give HOST:PORT")?)?;
    println!("ready");
    for line in io::stdin().lines() {
        let line = line?;
        let answer = match line.strip_prefix("play ") {
            Some(file) => play(&runtime, &endpoint, &fs::read_to_string(file)?),
            None => runtime.block_on(runtime.spawn(call(endpoint.clone(), line)))?,
        };
        println!("{}", answer?);
    }
    Ok(())
}

async fn send_items(mut stream: Exchange) -> Result<(), HandlerError> {
    struct Hanging;
    impl Drop for Hanging {
        fn drop(&mut self) {
            println!("ended");
        }
    }
    let request = stream.requests.recv().await?.ok_or("no request came")?;
    let [length, count] =
        [0, 4].map(|at| u32::from_le_bytes([0, 1, 2, 3].map(|nth| request[at + nth])) as usize);
    for nth in 0..count {
        stream.responses.send(PATTERN.slice(nth..nth + length)).await?;
    }
    if stream.method == "items-hang".into() {
        let _hanging = Hanging;
        println!("started");
        std::future::pending::<()>().await;
    }
    if stream.method == "items-fail".into() { Err(Status::new(7, "on purpose").into()) } else { Ok(()) }
}

async fn read_items(client: Client, length: usize, count: usize) -> Result<&'static str, CallError> {
    let request = [length, count].map(|it| (it as u32).to_le_bytes()).concat();
    let (mut items, mut nth) = (client.stream(request).await?, 0);
    while let Some(item) = items.recv().await? {
        if nth >= count || item != PATTERN[nth..nth + length] {
            return Ok("wrong");
        }
        nth += 1;
        if nth == count {
            println!("all came");
        }
    }
    Ok("ok")
}

async fn sink(Exchange { mut requests, mut responses, .. }: Exchange) -> Result<(), HandlerError> {
    // A task outlives the handler, so it reports every end.
    let reading = tokio::spawn(async move {
        while let Ok(Some(item)) = requests.recv().await {
            let _ = responses.send(item).await;
        }
        println!("{}", if requests.recv().await.is_ok() { "whole" } else { "cut" });
    });
    Ok(reading.await?)
}

async fn upload(peer: &str, way: &str) -> Result<String> {
    let endpoint = Endpoint::builder().bind("127.0.0.1:0")?;
    let client = Client::new(&endpoint, peer, "sink");
    let client = if way == "timeout" { client.with_timeout(Duration::from_millis(2_500)) } else { client };
    let (mut sender, requests) = lanebreak_stream::channel();
    sender.send("first").await?;
    let mut responses = client.open(requests).await?;
    responses.recv().await?;
    println!("began");
    sender.send("second").await?;
    let mut responses = Some(responses);
    match way {
        "cancel" => responses = None,
        "close" => endpoint.close(),
        "timeout" | "death" => read_to_the_end(&mut responses).await,
        _ => {}
    }
    if way == "leave" {
        drop(sender)
    } else {
        sender.finish()
    }
    read_to_the_end(&mut responses).await;
    Ok("ended".into())
}

async fn read_to_the_end(responses: &mut Option<Receiver>) {
    while let Some(responses) = responses
        && let Ok(Some(_)) = responses.recv().await
    {}
}

async fn serve_grpc(request: http::Request<Body>) -> Result<http::Response<Body>> {
    if request.uri().path().ends_with("/hang") {
        println!("started");
        std::future::pending::<()>().await;
    }
    let mut trailers = http::HeaderMap::new();
    tonic::Status::ok("").add_header(&mut trailers)?;
    let echo = request.into_body().with_trailers(async { Some(Ok(trailers)) });
    Ok(http::Response::builder().header("content-type", "application/grpc").body(Body::new(echo))?)
}

fn request(request_bytes: usize, response_bytes: usize) -> Bytes {
    [&(response_bytes as u32).to_le_bytes(), &PATTERN[4..request_bytes]].concat().into()
}

async fn call(endpoint: Endpoint, line: String) -> Result<String> {
    let words = Vec::from_iter(line.split(' '));
    if let ["upload", peer, way] = words[..] {
        return upload(peer, way).await;
    }
    let [verb, peer, method, request_bytes, response_bytes, times] = words[..] else {
        bail!("cannot read {line:?}")
    };
    let response_bytes = response_bytes.parse()?;
    if verb == "stream" {
        let client = Client::new(&endpoint, peer, method).with_silence(Duration::from_millis(times.parse()?));
        let end = read_items(client, request_bytes.parse()?, response_bytes).await;
        return Ok(end.map_or_else(|error| describe(&error), String::from));
    }
    let request = request(request_bytes.parse()?, response_bytes);
    let wanted = if method == "echo" { &request } else { &PATTERN[..response_bytes] };
    let (mut room, mut took) = (vec![0; response_bytes], Vec::new());
    for _ in 0..times.parse()? {
        let began = Instant::now();
        let result = if verb == "into" {
            let call = endpoint.call_into(peer, method, request.clone(), std::mem::take(&mut room));
            call.await.map(|(filled, length)| {
                room = filled;
                (began.elapsed(), room[..length] == *wanted)
            })
        } else {
            endpoint
                .call(peer, method, request.clone())
                .await
                .map(|response| (began.elapsed(), response == wanted))
        };
        match result {
            Ok((time, true)) => took.push(time),
            Ok(_) => return Ok("wrong".into()),
            Err(error) => return Ok(describe(&error)),
        }
    }
    took.sort();
    Ok(format!("ok {}", took[took.len() / 2].as_nanos()))
}

fn describe(error: &CallError) -> String {
    let (code, text) = error.status().map_or((0, ""), |status| (status.code, &status.message));
    format!("{} {} {code} {text}", error.outcome() as u32 + 1, Kind::from(&error.failure) as u32)
}

/// A call's peer, its request, and the length of its response.
fn parse(call: &str) -> Result<(SocketAddr, Bytes, usize)> {
    let [peer, request_bytes, response_bytes] = Vec::from_iter(call.split(','))[..] else {
        bail!("cannot read {call:?}")
    };
    Ok((peer.parse()?, request(request_bytes.parse()?, response_bytes.parse()?), response_bytes.parse()?))
}

fn play(runtime: &Runtime, endpoint: &Endpoint, trace: &str) -> Result<String> {
    let mut steps = Vec::new();
    for (start, calls) in trace.lines().filter_map(|line| line.split_once(' ')) {
        steps.push((
            Duration::from_nanos(start.parse()?),
            calls.split(' ').map(parse).collect::<Result<Vec<_>>>()?,
        ));
    }
    let check =
        |(response, bytes): (Bytes, usize)| assert!(response == PATTERN[..bytes], "a response is wrong");
    let (long, responses) = mpsc::channel();
    let checker = thread::spawn(move || responses.into_iter().for_each(check));
    let (zero, mut tasks) = (Instant::now(), Vec::with_capacity(steps.len()));
    for (start, calls) in steps {
        thread::sleep(start.saturating_sub(zero.elapsed()));
        let (endpoint, long, issued) = (endpoint.clone(), long.clone(), Instant::now());
        tasks.push(runtime.spawn(async move {
            let results =
                endpoint.step(calls.iter().map(|(peer, request, _)| (*peer, "get", request.clone()))).await;
            let took = issued.elapsed();
            for (result, (.., bytes)) in results.into_iter().zip(calls) {
                let response = (result.ok()?, bytes);
                if bytes > 8_192 { long.send(response).ok()? } else { check(response) }
            }
            Some(took)
        }));
    }
    drop(long);
    let mut answer = String::from("ok");
    for task in tasks {
        answer += &format!(" {}", runtime.block_on(task)?.unwrap_or_default().as_nanos());
    }
    Ok(if checker.join().is_ok() { answer } else { "wrong".into() })
}
