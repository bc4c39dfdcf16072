use std::sync::mpsc;

use lanebreak::{Failure, Fault, MAX_MESSAGE_BYTES, Refusal};

use crate::*;

const LENGTHS: [usize; 8] = [0, 1, 100, 2_048, 8_192, 8_193, 300_000, 5_000_000];

pub fn echoes_every_length(client: &Endpoint, server: impl lanebreak::ToPeer) {
    for length in LENGTHS {
        assert!(client.call(&server, "echo", payload(length)).wait().unwrap() == payload(length), "{length}");
    }
}

#[test]
fn messages_of_any_length_come_back_whole() {
    let server = bind(echo_builder());
    echoes_every_length(&bind(builder()), server.address());
    echoes_every_length(&server, server.address());
}

#[test]
fn messages_are_whole_in_buffers_that_are_used_again_and_outlive_their_endpoint() {
    let (server, client) = (bind(echo_builder()), bind(builder()));
    let echo = |length| client.call(server.address(), "echo", payload(length)).wait().unwrap();
    let kept = [LENGTHS.map(echo), LENGTHS.map(echo)];
    drop(client);
    assert!(kept.iter().all(|responses| *responses == LENGTHS.map(payload)));
}

#[test]
fn calls_work_without_offloads_or_keys_and_between_different_mtus() {
    let server = bind(echo_builder().without_keys().without_offloads().mtu(9_000));
    for client in [builder().mtu(576), builder().mtu(9_000), builder().without_offloads()] {
        echoes_every_length(&bind(client.without_keys()), server.address());
    }
}

#[test]
fn a_dual_stack_server_serves_both_ip_versions() {
    let Ok(v6_client) = builder().bind("[::1]:0") else { return eprintln!("skipped: this host has no IPv6") };
    let server = echo_builder().bind("[::]:0").unwrap();
    let port = server.address().port();
    echoes_every_length(&v6_client, format!("[::1]:{port}"));
    echoes_every_length(&bind(builder()), format!("127.0.0.1:{port}"));
}

#[test]
fn several_lane_threads_serve_and_call_many_peers() {
    serves_and_calls_many_peers(&bind(echo_builder().lane_threads(4)));
}

#[test]
fn express_threads_can_share_bulk_threads() {
    serves_and_calls_many_peers(&bind(echo_builder().lane_threads(2).threads(lanebreak::Lane::Express, 6)));
}

fn serves_and_calls_many_peers(hub: &lanebreak::Endpoint) {
    let peers: Vec<_> = (0..8).map(|_| bind(echo_builder())).collect();
    for length in [100, 400_000] {
        let outward = hub.step(peers.iter().map(|peer| (peer.address(), "echo", payload(length))));
        let inward: lanebreak::Step =
            peers.iter().map(|peer| peer.call(hub.address(), "echo", payload(length))).collect();
        assert!(outward.wait().into_iter().chain(inward.wait()).all(|result| result == Ok(payload(length))));
    }
}

#[tokio::test]
async fn a_step_gives_every_result_in_order_even_if_some_fail() {
    let (server, client) = (bind(echo_builder()), bind(builder()));
    let method = |i| if i == 5 { "absent" } else { "echo" };
    let results = client.step((0..2_000).map(|i| (server.address(), method(i), payload(i)))).await;
    for (i, result) in results.into_iter().enumerate() {
        let expected =
            if i == 5 { Err(Failure::NotExecuted(Refusal::UnknownMethod)) } else { Ok(payload(i)) };
        assert_eq!(result.map_err(|error| error.failure), expected);
    }
}

#[test]
fn waiting_for_a_result_that_was_taken_panics_rather_than_hangs() {
    let (server, client) = (bind(echo_builder()), bind(builder()));
    let ways_to_wait: [fn(lanebreak::Call); 3] = [
        |call| _ = call.wait(),
        |call| _ = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap().block_on(call),
        |call| _ = lanebreak::Step::from_iter([call]).wait(),
    ];
    for wait in ways_to_wait {
        let mut call = client.call(server.address(), "echo", "");
        while call.try_result().is_none() {
            std::thread::yield_now();
        }
        let waiter = std::thread::spawn(move || wait(call));
        eventually("the wait ends", || waiter.is_finished());
        assert!(waiter.join().is_err());
    }
}

#[test]
fn the_calls_of_a_step_to_a_resolved_name_leave_together() {
    let (server, client) = (bind(echo_builder()), bind(builder()));
    let name = format!("localhost:{}", server.address().port());
    client.call(&name, "echo", "").wait().unwrap();
    let dispatched = || server.stats().counters.requests_dispatched;
    eventually("the first call is counted", || dispatched() == 1);

    let calls = (0..3).map(|_| {
        std::thread::sleep(Duration::from_millis(20));
        assert_eq!(dispatched(), 1, "a call left before its step was complete");
        (&name, "echo", "")
    });
    assert!(client.step(calls).wait().iter().all(Result::is_ok));
}

#[test]
fn a_peer_can_be_called_by_name() {
    let (server, client) = (bind(echo_builder()), bind(builder()));
    let name = format!("localhost:{}", server.address().port());
    echoes_every_length(&client, &name);
    assert_eq!(client.resolve(&name).unwrap(), [server.address()]);
    assert_eq!(client.call(&name, "echo", "").peer(), Some(server.address()));
}

#[test]
fn calls_to_more_new_names_than_there_are_workers_all_end() {
    let (server, client) = (bind(echo_builder()), bind(builder()));
    let port = server.address().port();
    // Leading zeros make any number of names for one address.
    let names: Vec<_> = (5..2_000).map(|width| format!("localhost:{port:0>width$}")).collect();
    let step = client.step(names.iter().map(|name| (name, "echo", "")));
    let waiter = std::thread::spawn(move || step.wait());
    eventually("the step ends", || waiter.is_finished());
    assert_eq!(client.call(&names[0], "echo", "again").wait().unwrap(), "again");
}

#[test]
fn a_name_is_looked_up_while_blocking_handlers_hold_every_worker() {
    let gate = std::sync::Arc::new(std::sync::RwLock::new(()));
    let (shut, for_handlers) = (gate.write().unwrap(), gate.clone());
    let block = Handler::blocking(move |_| {
        drop(for_handlers.read());
        Ok(Bytes::new())
    });
    let (server, proxy) = (bind(echo_builder()), bind(builder().handle("block", block)));
    let _blocked = server.step((0..600).map(|_| (proxy.address(), "block", "")));
    eventually("the requests arrive", || proxy.stats().counters.requests_dispatched == 600);

    let call = proxy.call(format!("localhost:{}", server.address().port()), "echo", "through");
    let waiter = std::thread::spawn(move || call.wait());
    eventually("the call ends", || waiter.is_finished());
    assert_eq!(waiter.join().unwrap().unwrap(), "through");
    drop(shut);
}

#[test]
fn bad_calls_get_clear_errors_and_harm_no_other() {
    let (server, client) = (bind(echo_builder()), bind(builder()));
    let good = client.call(server.address(), "echo", payload(3_000_000));
    for peer in ["no-port", "no-such-host.invalid:7400", "[::1]:7400", "127.0.0.1:0"] {
        let error = client.call(peer, "echo", "").wait().unwrap_err();
        assert!(matches!(error.failure, Failure::NotExecuted(Refusal::Unresolved(_))), "{error}");
        assert!(error.to_string().contains(peer), "{error}");
    }
    let oversized = client.call(server.address(), "echo", vec![0; MAX_MESSAGE_BYTES + 1]).wait().unwrap_err();
    assert_eq!(oversized.failure, Failure::NotExecuted(Refusal::TooLarge));
    let unknown = client.call(server.address(), "absent", payload(3_000_000)).wait().unwrap_err();
    assert_eq!(
        (unknown.peer, unknown.failure),
        (Some(server.address()), Failure::NotExecuted(Refusal::UnknownMethod))
    );
    assert!(good.wait().is_ok());
}

#[test]
fn a_response_can_go_into_the_callers_own_buffer() {
    let (server, client) = (bind(echo_builder()), bind(builder()));
    let mut buffer = vec![0; 5_000_000];
    let place = buffer.as_ptr();
    for length in LENGTHS {
        let filled;
        (buffer, filled) =
            client.call_into(server.address(), "echo", payload(length), buffer).wait().unwrap();
        assert!(buffer[..filled] == payload(length) && buffer.as_ptr() == place);
    }
    let error = client.call_into(server.address(), "echo", payload(11), [0; 10]).wait().unwrap_err();
    assert_eq!(
        error.failure,
        Failure::Executed(Fault::BufferTooSmall { response_bytes: 11, buffer_bytes: 10 })
    );
}

#[test]
fn a_one_way_message_is_delivered_without_waiting_for_its_handler() {
    let (sender, received) = mpsc::sync_channel(0);
    let handler =
        Handler::blocking(move |request| Ok(sender.send(request.into_body()).map(|()| "ignored".into())?));
    let (server, client) = (bind(builder().handle("note", handler)), bind(builder()));
    client.send(server.address(), "note", "waited for").wait().unwrap();
    assert_eq!(received.recv().unwrap(), "waited for");
    client.send(server.address(), "note", "dropped");
    assert_eq!(received.recv().unwrap(), "dropped");
}

#[test]
fn a_cancelled_call_lets_go_of_its_buffers_without_waiting_for_a_verdict() {
    struct Counted(Vec<u8>, #[expect(dead_code, reason = "it counts owners")] std::sync::Arc<()>);
    impl AsMut<[u8]> for Counted {
        fn as_mut(&mut self) -> &mut [u8] {
            &mut self.0
        }
    }
    let (held, responder) = std::sync::mpsc::channel();
    let server = bind(builder().handle_others(Handler::deferred(move |_, duty| held.send(duty).unwrap())));
    let (client, owners) = (bind(builder()), std::sync::Arc::new(()));
    let mut call = client.call_into(server.address(), "hold", "", Counted(vec![0; 10], owners.clone()));
    let responder = responder.recv().unwrap();
    call.cancel();
    eventually("the buffer is dropped", || std::sync::Arc::strong_count(&owners) == 1);
    assert!(call.try_result().is_none());
    responder.respond(Ok("too late".into()));
    assert_eq!(
        call.wait().err().unwrap().failure,
        lanebreak::Failure::Executed(lanebreak::Fault::Interrupted)
    );
}
