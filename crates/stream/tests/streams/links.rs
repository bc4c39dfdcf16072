//! Links that are slow, or that carry only some packets. Each test has a network of its own.

use std::process::Command;
use std::time::Instant;

use lanebreak_test_support::{in_own_network, skip};

use crate::*;

/// Runs a `test` after a shell's `setup`, which may lack its tools.
fn on_link(setup: &str, test: impl Future<Output = ()>) {
    in_own_network(|| {
        if !shell(setup) {
            return skip("it needs tc and nft");
        }
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        runtime.worker_threads(2).enable_all().build().unwrap().block_on(test);
    });
}

fn shell(line: &str) -> bool {
    Command::new("sh").args(["-ec", line]).status().is_ok_and(|status| status.success())
}

const FILTER: &str = "ip link set lo mtu 1500; nft add table ip t; nft 'add chain ip t c { type filter hook input priority 0; }'";

async fn there_and_back(client: Client, length: usize) {
    let item = item(7).slice(..length);
    let answer = timeout(Duration::from_secs(30), client.call(item.clone())).await;
    assert!(answer.expect("the stream neither moved nor ended").unwrap() == item);
}

/// A megabyte takes longer than a call has.
#[test]
fn a_stream_moves_both_ways_on_a_slow_link() {
    on_link(
        "ip link set lo mtu 1500; tc qdisc add dev lo root tbf rate 4mbit burst 16kb limit 100kb",
        async {
            let (_serving, client) = serve(repeat);
            there_and_back(client, 1_050_000).await;
        },
    );
}

#[test]
fn streams_that_share_a_link_all_move() {
    on_link(
        "ip link set lo mtu 1500; tc qdisc add dev lo root tbf rate 100mbit burst 32kb limit 500kb",
        async {
            let (_serving, client) = serve(async |mut stream: Exchange| {
                loop {
                    stream.responses.send(vec![1; 10_000]).await?;
                }
            });
            let until = Instant::now() + Duration::from_secs(4);
            let read = async |nth| {
                sleep(Duration::from_millis(33) * nth).await;
                let mut responses = client.stream("").await.unwrap();
                while Instant::now() < until {
                    let item = timeout(Duration::from_secs(10), responses.recv()).await;
                    item.expect("a stream got no item for 10 s").unwrap();
                }
                // It goes on taking its share of the link.
                responses
            };
            join_all((0..60).map(read)).await;
        },
    );
}

/// As behind a firewall that was opened for one port only, and behind a switch that drops full packets.
#[test]
fn a_stream_moves_by_short_calls_where_long_ones_cannot_travel() {
    on_link(FILTER, async {
        let behind = async |rule: fn(u16) -> String| {
            let (serving, client) = serve(repeat);
            let rule = rule(serving.address().port());
            assert!(shell(&format!("nft add rule ip t c {rule} drop")));
            there_and_back(client, 200_000).await;
        };
        tokio::join!(
            behind(|port| format!("udp dport {}", port + 1)),
            behind(|port| format!("udp dport {port}-{} udp length gt 1300", port + 1)),
        );
    });
}

/// The router has no memory of its flows, so the old address stops working at once.
#[test]
fn streams_go_on_when_a_router_gives_their_client_another_address() {
    let translate_to = |ip| {
        format!(
            "nft 'flush ruleset; add table ip t; add chain ip t c {{ type filter hook prerouting priority -300; }};
             add rule ip t c ip saddr 127.9.0.1 ip saddr set {ip}; add rule ip t c ip daddr {ip} ip daddr set 127.9.0.1'"
        )
    };
    on_link(&translate_to("127.9.0.2"), async {
        let server = Server::new(async |mut stream: Exchange| {
            stream.responses.send(stream.peer.ip().to_string()).await?;
            repeat(stream).await
        });
        let serving = builder().handle("talk", server.handler()).bind("127.0.0.1:0").unwrap();
        let calling = builder().bind("127.9.0.1:0").unwrap();
        let client = Client::new(&calling, serving.address(), "talk");
        let mut streams = Vec::new();
        for ip in ["127.9.0.2", "127.9.0.3", "127.9.0.4"] {
            assert!(shell(&translate_to(ip)));
            for is_new in [false, true] {
                if is_new {
                    let (requests, outgoing) = channel();
                    let mut responses = client.open(outgoing).await.unwrap();
                    assert_eq!(responses.recv().await.unwrap().unwrap(), ip);
                    streams.push((requests, responses));
                }
                for (requests, responses) in &mut streams {
                    for number in 0..8 {
                        let (sent, echoed) = tokio::join!(requests.send(item(number)), responses.recv());
                        assert!(sent.is_ok() && echoed.unwrap() == Some(item(number)));
                    }
                }
            }
        }
    });
}
