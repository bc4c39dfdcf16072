//! A stream lasts for as long as both ends have certificates.

use std::time::{Duration, SystemTime};

use lanebreak::{Builder, Endpoint};
use lanebreak_stream::{Client, Exchange, Server, channel};
use lanebreak_test_support::certificates::{Authority, Folder};
use tokio::time::{sleep, timeout};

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
