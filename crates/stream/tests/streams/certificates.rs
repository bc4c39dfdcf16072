//! A stream lasts for as long as both ends have certificates.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use lanebreak::{Builder, Doubt, Endpoint, Failure, Handler, Service};
use lanebreak_stream::{Client, Exchange, Server, channel};
use lanebreak_test_support::certificates::{Authority, Folder};
use tokio::sync::mpsc::unbounded_channel;
use tokio::time::{sleep, timeout};

use crate::forged;

const NAMES: [&str; 2] = ["localhost", "spiffe://example.org/worker"];

fn builder(files: &Folder) -> Builder {
    let builder = Endpoint::builder().certificate(files.path("tls.crt")).private_key(files.path("tls.key"));
    builder.ca(files.path("ca.crt")).crl(files.path("ca.crl"))
}

/// A server that answers each item with its client's identity, a client of it by name, and both endpoints.
fn start([of_server, of_client]: &[Folder; 2]) -> (Client, [Endpoint; 2]) {
    let who = Server::new(async |Exchange { mut requests, mut responses, access, .. }| {
        while requests.recv().await?.is_some() {
            responses.send(access.identity().unwrap_or_default().to_owned()).await?;
        }
        Ok(())
    });
    let server = builder(of_server).handle("who", who.handler()).bind("127.0.0.1:0").unwrap();
    let caller = builder(of_client).bind("127.0.0.1:0").unwrap();
    let client = Client::new(&caller, format!("localhost:{}", server.address().port()), "who");
    // No test waits for so long, so silence ends no stream.
    (client.with_silence(Duration::from_secs(60)), [server, caller])
}

#[tokio::test]
async fn an_idle_stream_outlasts_the_certificates_that_it_began_with() {
    let (ca, soon) = (Authority::new("root"), SystemTime::now() + Duration::from_secs(5));
    let files = NAMES.map(|name| ca.folder(&ca.issue_until(&[name], soon)));
    let ((client, _endpoints), (mut requests, receiver)) = (start(&files), channel());
    let mut responses = client.open(receiver).await.unwrap();
    files.iter().zip(NAMES).for_each(|(folder, name)| folder.renew(&ca.issue(&[name])));
    sleep(Duration::from_secs(10)).await;
    requests.send("item").await.unwrap();
    assert_eq!(responses.recv().await, Ok(Some(NAMES[1].into())));
}

#[tokio::test]
async fn a_stream_ends_when_either_certificate_is_revoked_or_expires() {
    let case = async |end: usize, is_revoked: bool| {
        let (ca, life) = (Authority::new("root"), Duration::from_secs(if is_revoked { 3_600 } else { 5 }));
        let (files, doomed) =
            (NAMES.map(|name| ca.folder_for(name)), ca.issue_until(&[NAMES[end]], SystemTime::now() + life));
        files[end].renew(&doomed);
        let ((client, _endpoints), (mut requests, receiver)) = (start(&files), channel());
        let mut responses = client.open(receiver).await.unwrap();
        requests.send("item").await.unwrap();
        assert_eq!(responses.recv().await, Ok(Some(NAMES[1].into())));
        if is_revoked {
            files[1 - end].write("ca.crl", ca.crl(&[&doomed.serial]));
        }
        timeout(Duration::from_secs(30), responses.recv()).await.expect("the stream goes on").unwrap_err();
    };
    tokio::join!(case(0, true), case(1, true), case(0, false), case(1, false));
}

/// The first server dies without a word, with or without answering the `Open`. Its successor serves any call.
#[tokio::test]
async fn the_later_calls_of_a_stream_reach_only_a_server_with_the_name_that_its_first_demanded() {
    // It is below those that the kernel hands out, so it stays free for the successor.
    let next_port = std::cell::Cell::new(18_400);
    let case = async |way: &str, is_answered: bool, successor: &str| {
        let ca = Authority::new("root");
        let [first, second, own] = [NAMES[0], successor, NAMES[1]].map(|name| ca.folder_for(name));
        let serve = |files: &Folder, address: SocketAddr| {
            let (calls, made) = unbounded_channel();
            let handler = Handler::deferred(move |_, responder| drop(calls.send(responder))).for_streams();
            (builder(files).handle_others(handler).bind(address).unwrap(), made)
        };
        let (server, mut calls) =
            serve(&first, (Ipv4Addr::LOCALHOST, next_port.replace(next_port.get() + 32)).into());
        let (address, caller) = (server.address(), builder(&own));
        let name = format!("localhost:{}", address.port());
        let caller = if way == "identity" { caller.server_identity(NAMES[0]) } else { caller };
        let caller = caller.bind("127.0.0.1:0").unwrap();
        let client = match way {
            "name" => Client::new(&caller, &name, "talk"),
            "service" => Client::new(&caller, Service::new([name]).unwrap().any(), "talk"),
            _ => Client::new(&caller, address, "talk"),
        };
        let stream = tokio::spawn(async move { client.with_silence(Duration::from_secs(60)).call("").await });
        let open = calls.recv().await.unwrap();
        if is_answered {
            open.respond(Ok(forged::frame(0, &[]).into()));
        }
        // The stream's first call on a trunk.
        let _unanswered = calls.recv().await;
        server.close();
        let (_successor, mut calls) = serve(&second, address);
        tokio::select! {
            biased;
            _ = calls.recv() => None,
            ended = stream => Some(ended.unwrap().unwrap_err().failure),
        }
    };
    let cases = ["name", "service", "identity"].into_iter().flat_map(|way| [(way, true), (way, false)]);
    join_all(cases.map(async |(way, is_answered)| {
        assert_eq!(case(way, is_answered, NAMES[0]).await, None, "{way}");
        assert_eq!(
            case(way, is_answered, "other.example.org").await,
            Some(Failure::Unknown(Doubt::Untrusted)),
            "{way}"
        );
    }))
    .await;
}
