//! Keys, wrong addresses, and stopping.

use std::time::Duration;

use futures_util::stream;
use lanebreak::KEY_FILE_VARIABLE;
use lanebreak_grpc_testbed::{Ending, Note, Witness, eventually};
use rustix::process::Signal;
use tokio::sync::mpsc;
use tonic::Code;

use crate::history::outcome;
use crate::support::{Proxies, Side, Upstream, key_file, lanebreak, own_address};

#[tokio::test]
async fn a_proxy_that_is_told_to_stop_refuses_new_calls_and_finishes_its_streams() {
    for side in [Side::In, Side::Out] {
        let (witness, address) = (Witness::default(), own_address());
        let (_upstream, mut proxies) = (Upstream::start(&witness, address), Proxies::start(address));
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let notes = Witness::request(1, stream::poll_fn(move |context| receiver.poll_recv(context)));
        let mut answers = proxies.client().converse(notes).await.unwrap().into_inner();

        proxies.process(side).signal(Signal::TERM);
        let refused = async || {
            proxies
                .client()
                .say(Note::default())
                .await
                .is_err_and(|status| status.code() == Code::Unavailable)
        };
        eventually("new calls are refused", refused).await;
        tokio::time::sleep(Duration::from_millis(500)).await;
        sender.send(Note::new(1, 0, 3_000_000)).unwrap();
        drop(sender);
        assert!(answers.message().await.unwrap().unwrap().is(1, 0));
        assert_eq!((answers.message().await.unwrap(), witness.ending(1).await), (None, Ending::Finished));
        assert!(proxies.process(side).exit().await.success(), "{side:?}");
    }
}

#[tokio::test]
async fn a_client_that_cancels_stops_the_handler_behind_the_proxies() {
    let (witness, address) = (Witness::default(), own_address());
    let (_upstream, proxies) = (Upstream::start(&witness, address), Proxies::start(address));
    let mut client = proxies.client();
    tokio::select! {
        answer = client.say(Witness::request(1, Note::new(1, 0, 1).delayed(1_000_000))) => panic!("{answer:?}"),
        () = eventually("the handler starts", async || !witness.records().is_empty()) => {}
    }
    drop(client.scatter(Witness::request(2, Note::new(2, u64::MAX, 100))).await.unwrap());
    assert_eq!([witness.ending(1).await, witness.ending(2).await], [Ending::Dropped; 2]);
}

#[tokio::test]
async fn streams_that_nobody_reads_hold_back_their_server_and_no_other_call() {
    const NOTE_BYTES: u64 = 10_000;
    /// A pipe in each proxy, two HTTP/2 windows, and the buffers of tonic and hyper.
    const MOST_BUFFERED_BYTES: u64 = 12 << 20;
    let (witness, address) = (Witness::default(), own_address());
    let (_upstream, proxies) = (Upstream::start(&witness, address), Proxies::start(address));
    let (mut client, endless) = (proxies.client(), Note::new(1, u64::MAX, NOTE_BYTES as usize));
    let mut unread = Vec::new();
    for _ in 0..2 {
        unread.push(client.scatter(Witness::request(1, endless.clone())).await.unwrap().into_inner());
    }
    tokio::time::sleep(Duration::from_millis(2_500)).await;
    assert!(witness.records().iter().all(|record| record.notes_given * NOTE_BYTES <= MOST_BUFFERED_BYTES));
    client.say(Note::new(0, 0, 100_000)).await.unwrap();
    for number in 0..2 * MOST_BUFFERED_BYTES / NOTE_BYTES {
        assert!(unread[0].message().await.unwrap().unwrap().is(1, number));
    }
}

#[tokio::test]
async fn proxies_need_the_same_key_or_to_be_told_that_there_is_none() {
    let (witness, address, other_key) = (Witness::default(), own_address(), key_file());
    let _upstream = Upstream::start(&witness, address);
    let strangers = Proxies::start_with(address, |side, command| {
        if side == Side::In {
            command.env(KEY_FILE_VARIABLE, other_key.path());
        }
    });
    let status = strangers.client().say(Note::default()).await.unwrap_err();
    assert_eq!((status.code(), outcome(&status)), (Code::Unavailable, Some("not-executed")));
    assert!(status.message().contains(KEY_FILE_VARIABLE), "{status}");

    let keyless = Proxies::start_with(address, |_, command| {
        _ = command.env_remove(KEY_FILE_VARIABLE).arg("--without-keys")
    });
    keyless.client().say(Note::default()).await.unwrap();
}

#[test]
fn a_wrong_address_is_refused_with_advice() {
    for line in [
        "proxy in --listen 127.0.0.1:0 --peer no-port",
        "proxy in --listen no-port --peer 127.0.0.1:7400",
        "proxy out --listen 127.0.0.1:0 --upstream http://127.0.0.1:50051",
        "proxy out --listen no-port --upstream 127.0.0.1:50051",
    ] {
        let output = lanebreak(&key_file()).args(line.split(' ')).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains("HOST:PORT"), "{line}: {said}");
    }
}
