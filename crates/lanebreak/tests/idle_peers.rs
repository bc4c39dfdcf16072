//! What an idle peer costs in memory. A file of its own, because it counts the whole process's allocations.

use std::alloc::System;
use std::net::SocketAddr;
use std::time::Duration;

use lanebreak::{Bytes, Key, MAX_TIMEOUT, Method};
use lanebreak_proto::{Answer, Config, Event, Express, MAX_BATCH_BYTES, NewCall, Time};
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const PEERS: u16 = 2_400;

struct Node(Express<()>, SocketAddr);

impl Node {
    fn new(port: u16) -> Self {
        let express = Express::new(Config::default(), Key::from([7; 32]).into(), Key::generate().into());
        Self(express, ([10, 0, 0, 1], port).into())
    }

    fn call(&mut self, peer: &Self) {
        let (body, timeout) = (Bytes::from_static(&[5; 2_048]), MAX_TIMEOUT);
        let call = NewCall {
            peer: peer.1,
            method: Method(1),
            body: body.into(),
            issued: Time(0),
            timeout,
            one_way: false,
            backup: None,
            fail_fast: false,
            movable: false,
            has_standby: false,
            doubts_backup: false,
            needs_member_now: false,
            held_ms: 0,
            idempotent: false,
            urgent: false,
            inner: false,
            into: None,
        };
        self.0.call(Time(0), call, ());
    }

    /// Echoes what it has been asked, and delivers what it has to send.
    fn speak_to(&mut self, peer: &mut Self, buffer: &mut [u8; MAX_BATCH_BYTES]) {
        while let Some(event) = self.0.poll_event() {
            if let Event::Request(request) = event {
                self.0.answer(Time(0), request.id, Answer::Response(request.body.into()));
            }
        }
        while let Some(transmit) = self.0.poll_transmit(Time(0), buffer) {
            let packets = buffer[..transmit.bytes].chunks(transmit.segment_bytes);
            packets.for_each(|packet| peer.0.handle_packet(Time(0), self.1, peer.1, packet));
        }
    }
}

/// All that a lane holds, `idle` after it has called and been called by every peer.
fn held_bytes(peers: u16, idle: Duration) -> usize {
    let (mut node, mut buffer) = (Node::new(1), Box::new([0; MAX_BATCH_BYTES]));
    for mut peer in (0..peers).map(|nth| Node::new(2 + nth)) {
        node.call(&peer);
        peer.call(&node);
        for _ in 0..4 {
            node.speak_to(&mut peer, &mut buffer);
            peer.speak_to(&mut node, &mut buffer);
        }
    }
    while let Some(at) = node.0.poll_timeout().filter(|&at| at <= Time(0) + idle) {
        node.0.handle_timeout(at);
    }
    assert_eq!((node.0.counters().calls_ok, node.0.sessions()), (peers.into(), 2 * usize::from(peers)));
    let region = Region::new(ALLOCATOR);
    drop(node);
    region.change().bytes_deallocated
}

/// What more peers add. That leaves out the lane's pool of buffers, which is full with the first 2,400.
fn bytes_a_peer(idle: Duration) -> usize {
    (held_bytes(2 * PEERS, idle) - held_bytes(PEERS, idle)) / usize::from(PEERS)
}

#[test]
fn an_idle_peer_with_a_session_each_way_costs_under_two_kilobytes() {
    let [active, idle] = [0, 3].map(|seconds| bytes_a_peer(Duration::from_secs(seconds)));
    println!("a peer costs {active} bytes just after a 2 KB call each way, and {idle} bytes 3 s later");
    assert!(idle <= 2_000);
}
