use std::sync::{Arc, mpsc};
use std::thread;

use lanebreak::{BindError, Doubt, Failure, Refusal, Responder};

use crate::address::own_address;
use crate::*;

/// A server whose `hold` calls are answered by whoever takes their responders.
fn holding_server() -> (Endpoint, mpsc::Receiver<Responder>) {
    let (sender, responders) = mpsc::channel();
    let hold = Handler::deferred(move |_, responder| sender.send(responder).unwrap());
    (echo_builder().handle("hold", hold).bind(own_address()).unwrap(), responders)
}

#[test]
fn bad_settings_and_taken_ports_get_clear_errors() {
    for bad in [
        builder().mtu(100),
        builder().lane_threads(0),
        builder().threads(lanebreak::Lane::Bulk, 0),
        builder().dscp([64; 8]),
        builder().link_gbps(-1.0),
    ] {
        assert!(matches!(bad.bind("127.0.0.1:0"), Err(BindError::Setting(_))));
    }
    assert!(matches!(builder().bind("nonsense"), Err(BindError::Address(_))));
    assert!(matches!(lanebreak::read_keys("/no/such/file"), Err(BindError::KeyFile { .. })));
    let taken = bind(builder());
    let error = builder().bind(taken.address()).unwrap_err();
    assert!(error.to_string().contains(&taken.address().to_string()), "{error}");
    if std::env::var_os(lanebreak::KEY_FILE_VARIABLE).is_none() {
        assert!(matches!(Endpoint::builder().bind("127.0.0.1:0"), Err(BindError::NoKey)));
    }
}

#[test]
fn closing_an_endpoint_ends_its_calls_and_refuses_new_ones() {
    let ((server, responders), client) = (holding_server(), bind(builder()));
    let call = client.call(server.address(), "hold", "");
    let responder = responders.recv().unwrap();
    client.close();
    assert_eq!(call.wait().unwrap_err().failure, Failure::Unknown(Doubt::Closed));
    assert_eq!(
        client.call(server.address(), "echo", "").wait().unwrap_err().failure,
        Failure::NotExecuted(Refusal::Closed)
    );
    eventually("the handler is told", || responder.is_cancelled());
}

#[test]
fn a_restart_ends_the_calls_it_cut_off_as_unknown_and_the_next_succeeds() {
    let ((server, responders), client) = (holding_server(), bind(builder()));
    let address = server.address();
    let call = client.call(address, "hold", "");
    let _responder = responders.recv().unwrap();
    drop(server);
    let _server = echo_builder().bind(address).unwrap();
    assert_eq!(call.wait().unwrap_err().failure, Failure::Unknown(Doubt::SessionLost));
    assert_eq!(client.call(address, "echo", "again").wait().unwrap(), "again");
}

#[test]
fn a_server_that_closes_in_good_order_costs_its_successor_no_call() {
    let (server, client) = (echo_builder().bind(own_address()).unwrap(), bind(echo_builder()));
    let address = server.address();
    client.call(address, "echo", "").wait().unwrap();
    drop(server);
    let _successor = echo_builder().bind(address).unwrap();
    // By the end of this, the client has read all that the old server sent.
    client.call(client.address(), "echo", "").wait().unwrap();
    assert_eq!(client.call(address, "echo", "again").wait().unwrap(), "again");
}

#[test]
fn a_draining_server_finishes_what_it_has_begun() {
    let ((server, responders), client) = (holding_server(), bind(builder()));
    let begun = client.call(server.address(), "hold", "");
    let responder = responders.recv().unwrap();
    let mut drains = server.drain().into_calls();
    assert_eq!(
        client.call(server.address(), "echo", "").wait().unwrap_err().failure,
        Failure::NotExecuted(Refusal::Draining)
    );
    assert!(drains[0].try_result().is_none());
    responder.respond(Ok(payload(2_000_000)));
    drains.remove(0).wait().unwrap();
    drop(server);
    assert!(begun.wait() == Ok(payload(2_000_000)));
}

/// Calls through a relay that loses the answer for 300 ms. If `drains`, the server drains once it has the request, and closes.
fn call_whose_answer_is_lost_for_a_while(drains: bool) -> Result<Bytes, Failure> {
    let ((socket, relay), (sender, responders)) = (silent_peer(), mpsc::channel());
    let hold = Handler::deferred(move |_, responder| sender.send(responder).unwrap());
    let (server, client) = (bind(builder().alias(relay).handle("hold", hold)), bind(builder()));
    let (servers, clients) = (server.address(), client.address());
    socket.set_read_timeout(Some(Duration::from_secs(3))).unwrap();
    std::thread::spawn(move || {
        let (mut packet, mut first_loss) = ([0; 2_048], None);
        while let Ok((length, from)) = lanebreak_test_support::receive(&socket, &mut packet) {
            if from != servers
                || length < 400
                || first_loss.get_or_insert_with(Instant::now).elapsed().as_millis() > 300
            {
                let _ = socket.send_to(&packet[..length], if from == servers { clients } else { servers });
            }
        }
    });
    let call = client.call(relay, "hold", "");
    responders.recv().unwrap().respond(Ok(payload(1_000)));
    if drains {
        server.drain().wait();
        server.close();
    }
    call.wait().map_err(|error| error.failure)
}

#[test]
fn a_drain_outlasts_an_answer_that_is_lost_for_a_while() {
    assert_eq!(call_whose_answer_is_lost_for_a_while(false).err(), None, "CONTROL: with no drain");
    assert_eq!(call_whose_answer_is_lost_for_a_while(true).err(), None);
}

#[test]
fn a_drain_waits_for_the_handler_of_a_one_way_message() {
    let ((server, responders), client) = (holding_server(), bind(builder()));
    client.send(server.address(), "hold", "").wait().unwrap();
    let (running, began) = (responders.recv().unwrap(), std::time::Instant::now());
    let mut drains = server.drain().into_calls();
    std::thread::sleep(Duration::from_millis(300));
    let early = drains[0].try_result();
    assert!(early.is_none() || began.elapsed() >= lanebreak::MAX_TIMEOUT);
    drop(running);
    early.unwrap_or_else(|| drains.remove(0).wait()).unwrap();
}

#[test]
fn a_one_way_handler_that_waits_for_a_drain_does_not_wait_for_ever() {
    let (server, client, (drained, drains)) = (bind(builder()), bind(builder()), mpsc::channel());
    let own = server.clone();
    let stop = Handler::blocking(move |_| {
        drained.send(own.drain().wait()).unwrap();
        Ok("".into())
    });
    server.handle("stop", stop);
    client.send(server.address(), "stop", "").wait().unwrap();
    let results = drains.recv_timeout(Duration::from_secs(30));
    server.close();
    assert!(results.unwrap().iter().all(Result::is_ok));
}

#[test]
fn a_wrong_key_is_named_in_the_error() {
    let (server, client) = (bind(echo_builder()), bind(builder().keys(Key::generate())));
    let error = client
        .with_timeout(Duration::from_millis(500))
        .call(server.address(), "echo", "")
        .wait()
        .unwrap_err();
    assert_eq!(error.failure, Failure::NotExecuted(Refusal::KeyMismatch));
}

#[test]
fn an_error_that_ends_a_program_says_how_to_mend_it() {
    let error = builder().bind("no port").unwrap_err();
    assert!(format!("{error:?}").contains("give HOST:PORT"), "{error:?}");

    let endpoint = bind(builder());
    let error = endpoint.call(endpoint.address(), "absent", "").wait().unwrap_err();
    assert_eq!(format!("{error:?}"), error.to_string());
}

#[test]
fn close_frees_the_ports_though_two_threads_call_it() {
    for _ in 0..50 {
        let (endpoint, together) = (builder().bind(own_address()).unwrap(), std::sync::Barrier::new(2));
        let bulk = SocketAddr::new(endpoint.address().ip(), endpoint.address().port() + 1);
        let one_at_a_time = std::sync::Mutex::new(());
        let frees = || {
            together.wait();
            endpoint.close();
            let _probing = one_at_a_time.lock().unwrap();
            [bulk, endpoint.address()].iter().all(|address| UdpSocket::bind(address).is_ok())
        };
        std::thread::scope(|scope| {
            let other = scope.spawn(frees);
            assert!(frees() & other.join().unwrap(), "`close` returned while a port was still bound");
        });
    }
}

/// Each of a ring of endpoints closes the next from an inline handler, once all are in theirs.
fn close_in_a_ring(count: usize) {
    let ring = Vec::from_iter((0..count).map(|_| bind(builder())));
    let (client, together) = (bind(builder()), Arc::new(std::sync::Barrier::new(count)));
    let (tell, told) = mpsc::channel();
    for (endpoint, next) in ring.iter().zip(ring.iter().cycle().skip(1)) {
        let (next, together, tell) = (next.clone(), together.clone(), tell.clone());
        let close = Handler::inline(move |_| {
            together.wait();
            next.close();
            (tell.send(()), Ok(Bytes::new())).1
        });
        endpoint.handle("close", close);
    }
    ring.iter().for_each(|endpoint| drop(client.call(endpoint.address(), "close", "").detached()));
    if (0..count).any(|_| told.recv_timeout(Duration::from_secs(20)).is_err()) {
        // To drop them would hang too.
        std::mem::forget(ring);
        panic!("{count} endpoints wait for each other");
    }
    ring.iter().for_each(Endpoint::close);
}

#[test]
fn endpoints_may_close_each_other_from_inline_handlers() {
    [2, 3, 1].into_iter().for_each(close_in_a_ring);
}

#[test]
fn an_inline_handler_that_closes_another_endpoint_finds_its_ports_free() {
    let (other, client) = (builder().bind(own_address()).unwrap(), bind(builder()));
    let (tell, told) = mpsc::channel();
    let close = Handler::inline(move |_| {
        other.close();
        (tell.send(UdpSocket::bind(other.address())), Ok(Bytes::new())).1
    });
    let server = bind(builder().handle("close", close));
    let _call = client.call(server.address(), "close", "");
    told.recv_timeout(Duration::from_secs(20)).unwrap().unwrap();
}

#[test]
fn close_frees_the_ports_though_there_are_no_descriptors_left() {
    use rustix::process::{Resource, Rlimit, setrlimit};
    lanebreak_test_support::in_own_process(|| {
        let endpoint = builder().bind(own_address()).unwrap();
        setrlimit(Resource::Nofile, Rlimit { current: Some(256), maximum: Some(256) }).unwrap();
        let files = Vec::from_iter(std::iter::from_fn(|| std::fs::File::open("/dev/null").ok()));
        endpoint.close();
        drop(files);
        builder().bind(endpoint.address()).expect("the ports are free");
    });
}

fn open_descriptors() -> usize {
    std::fs::read_dir("/proc/self/fd").unwrap().count()
}

#[test]
fn close_frees_the_descriptors_though_the_endpoint_is_kept() {
    lanebreak_test_support::in_own_process(|| {
        let (before, endpoint) = (open_descriptors(), bind(builder()));
        endpoint.ping(endpoint.address(), vec![0; 1_000_000]).wait().unwrap();
        endpoint.close();
        let refused = endpoint.ping(endpoint.address(), "").wait().unwrap_err();
        assert_eq!((refused.failure, open_descriptors()), (Failure::NotExecuted(Refusal::Closed), before));
    });
}

#[test]
fn a_closed_endpoint_keeps_no_descriptors_of_a_runtime_that_has_read_for_it() {
    lanebreak_test_support::in_own_process(|| {
        let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        // Tokio keeps what it opens for signals.
        drop(runtime());
        let (before, endpoint) = (open_descriptors(), bind(builder().tokio_has_io()));
        runtime().block_on(async {
            endpoint.ping(endpoint.address(), vec![0; 1_000_000]).await.unwrap();
            endpoint.close();
            // The task that read the socket runs once more.
            tokio::task::yield_now().await;
        });
        assert_eq!(open_descriptors(), before);
    });
}

#[test]
fn threads_that_call_during_a_close_touch_nothing_that_takes_its_descriptors_numbers() {
    use std::io::Read;
    use std::os::unix::net::UnixStream;
    lanebreak_test_support::in_own_process(|| {
        let server = bind(builder());
        for round in 0..20 {
            let endpoint = bind(builder());
            let (calling, is_calling) = mpsc::channel();
            let call_until_closed = |bytes| {
                while endpoint.ping(server.address(), vec![0; bytes]).wait().is_ok() {
                    calling.send(()).unwrap();
                }
                calling.send(()).unwrap();
                (0..10).for_each(|_| drop((endpoint.ping(server.address(), "").wait(), endpoint.stats())));
            };
            let successors = std::thread::scope(|scope| {
                for bytes in [10, 10, 100_000] {
                    scope.spawn(move || call_until_closed(bytes));
                }
                is_calling.iter().take(1 + round).for_each(drop);
                endpoint.close();
                Vec::from_iter((0..32).flat_map(|_| <[_; 2]>::from(UnixStream::pair().unwrap())))
            });
            for mut successor in &successors {
                successor.set_nonblocking(true).unwrap();
                assert_eq!(successor.read(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
            }
        }
    });
}

/// The first server is a process that ends without closing anything, as soon as it has the call to `last`.
#[test]
fn a_successor_takes_over_the_calls_that_a_crashed_server_never_got_and_no_others() {
    lanebreak_test_support::in_own_process(|| {
        let address = bind(builder()).address();
        let first = std::thread::spawn(move || {
            lanebreak_test_support::forked_child_finishes(|| {
                let (sender, responders) = mpsc::channel();
                let last = Handler::deferred(move |_, responder| sender.send(responder).unwrap());
                let server = echo_builder().handle("last", last).bind(address).unwrap();
                std::mem::forget((responders.recv(), server));
            })
        });
        // The child must not be forked while this thread starts an endpoint.
        while std::net::UdpSocket::bind("127.0.0.1:0").is_ok_and(|socket| is_refused(&socket, address)) {}
        let client = bind(builder());
        let accepted = client.call(address, "last", "");
        assert!(first.join().unwrap());
        let too_late = client.call(address, "echo", "hello");
        let _second =
            echo_builder().handle("last", Handler::inline(|_| Ok("again".into()))).bind(address).unwrap();
        assert_eq!(too_late.wait().unwrap(), "hello");
        assert_eq!(accepted.wait().unwrap_err().failure, Failure::Unknown(lanebreak::Doubt::SessionLost));
    });
}

/// Whether nothing listens at `address`.
fn is_refused(socket: &std::net::UdpSocket, address: std::net::SocketAddr) -> bool {
    socket.connect(address).and_then(|()| socket.send(&[0])).unwrap();
    std::thread::sleep(Duration::from_millis(5));
    socket.take_error().unwrap().is_some()
}

/// A relay loses the request, and passes nothing more until the server has closed.
#[test]
fn a_sessions_first_call_that_crosses_a_goodbye_is_not_executed() {
    let relay = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let alias = relay.local_addr().unwrap();
    let (server, client) = (bind(echo_builder().alias(alias)), bind(builder()));
    let (address, mut packet) = (server.address(), [0; 2_000]);
    // Nothing answers this, so it ends only by the close.
    let silent = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let own_call = server.call(silent.local_addr().unwrap(), "echo", "");
    let first = client.call(alias, "echo", payload(600));
    let mut caller = address;
    let mut forward = |until_request: bool| {
        while let Ok((length, from)) = lanebreak_test_support::receive(&relay, &mut packet) {
            if until_request && length > 600 {
                return;
            }
            caller = if from == address { caller } else { from };
            _ = relay.send_to(&packet[..length], if from == address { caller } else { address });
        }
    };
    relay.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
    forward(true);
    let held_up = thread::scope(|scope| {
        // Its short sleeps add up every standstill of the host while the server lingers.
        let began = Instant::now();
        let control = scope.spawn(move || {
            ((0..10).for_each(|_| thread::sleep(Duration::from_millis(5))), began.elapsed()).1
        });
        scope.spawn(|| server.close());
        own_call.wait().unwrap_err();
        forward(false);
        control.join().unwrap() > Duration::from_millis(150)
    });
    match first.wait().map_err(|error| error.failure.outcome()) {
        Err(lanebreak::Outcome::NotExecuted) => {}
        _ if held_up => lanebreak_test_support::skip("the host stood still while the server lingered"),
        other => panic!("{other:?}"),
    }
}
