//! Draining and changing keys while calls of every size are in flight. What callers got is checked against what ran.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use lanebreak::{Failure, Keys, Method, Refusal};

use crate::*;

const SIZES: [usize; 8] = [100, 2_048, 100, 9_000, 100, 512, 100, 300_000];

/// How often each call has run. Its number is its method.
type Executions = Arc<Mutex<HashMap<u64, u32>>>;

/// Each call's number, and how it failed if it did.
type Record = Vec<(u64, Option<Failure>)>;

/// Echoes, some calls only after a while.
fn recording_server(builder: Builder, executions: &Executions) -> Endpoint {
    let executions = executions.clone();
    bind(builder.handle_others(Handler::blocking(move |request| {
        *executions.lock().unwrap().entry(request.method().0).or_default() += 1;
        if request.method().0.is_multiple_of(37) {
            thread::sleep(Duration::from_millis(20));
        }
        Ok(request.into_body())
    })))
}

/// Threads that each keep a step of calls in flight.
#[derive(Default)]
struct Load {
    shared: Arc<(AtomicU64, AtomicBool)>,
    threads: Vec<JoinHandle<Record>>,
}

impl Load {
    fn add(&mut self, client: &Endpoint, server: SocketAddr) {
        let (client, shared, payloads) = (client.clone(), self.shared.clone(), SIZES.map(payload));
        self.threads.push(thread::spawn(move || {
            let mut record = Vec::new();
            while !shared.1.load(SeqCst) {
                let numbers = shared.0.fetch_add(SIZES.len() as u64, SeqCst)..;
                let calls = numbers
                    .clone()
                    .zip(&payloads)
                    .map(|(number, sent)| (server, Method(number), sent.clone()));
                for ((number, sent), result) in numbers.zip(&payloads).zip(client.step(calls).wait()) {
                    record.push((
                        number,
                        result.map(|got| assert!(got == sent)).err().map(|error| error.failure),
                    ));
                }
            }
            record
        }));
    }

    fn run_for_a_while(&self) {
        let enough = self.shared.0.load(SeqCst) + 2_000;
        eventually("calls go on", || self.shared.0.load(SeqCst) > enough);
    }

    fn stop(self) -> Record {
        self.shared.1.store(true, SeqCst);
        self.threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    }
}

#[test]
fn under_load_a_drain_finishes_what_had_begun_and_runs_nothing_else() {
    let (executions, mut load) = (Executions::default(), Load::default());
    let server = recording_server(builder().lane_threads(2), &executions);
    (0..6).for_each(|_| load.add(&bind(builder()), server.address()));
    load.run_for_a_while();
    server.drain().wait().into_iter().for_each(Result::unwrap);
    let ran = executions.lock().unwrap().clone();
    load.run_for_a_while();

    for (number, failure) in load.stop() {
        match failure {
            None => assert_eq!(ran.get(&number), Some(&1)),
            Some(failure) => {
                assert_eq!((failure, ran.get(&number)), (Failure::NotExecuted(Refusal::Draining), None))
            }
        }
    }
    assert_eq!(*executions.lock().unwrap(), ran);
}

#[test]
fn keys_rotate_under_load_with_no_failed_call() {
    let (executions, mut load, mut old) = (Executions::default(), Load::default(), Key::generate());
    let retired = bind(builder().keys(old.clone()));
    let hosts = [1, 1, 2]
        .map(|threads| recording_server(builder().keys(old.clone()).lane_threads(threads), &executions));
    for (client, server) in [(0, 1), (1, 0), (1, 2), (2, 1), (2, 0), (0, 2)] {
        load.add(&hosts[client], hosts[server].address());
    }
    retired.ping(hosts[0].address(), "").wait().unwrap();
    for _ in 0..2 {
        let new = Key::generate();
        for keys in
            [Keys::from(old.clone()).also(new.clone()), Keys::from(new.clone()).also(old), new.clone().into()]
        {
            for host in &hosts {
                host.set_keys(keys.clone());
                load.run_for_a_while();
            }
        }
        old = new;
    }

    let (record, ran) = (load.stop(), executions.lock().unwrap().clone());
    for (number, failure) in record {
        assert_eq!((failure, ran.get(&number)), (None, Some(&1)));
    }
    // Even the session that it had opened is of no use to it now.
    retired
        .with_timeout(Duration::from_millis(300))
        .call(hosts[0].address(), Method(u64::MAX), "")
        .wait()
        .unwrap_err();
    assert_eq!(*executions.lock().unwrap(), ran);
}

#[test]
fn endpoints_follow_their_key_file_through_a_rotation_with_no_failed_call() {
    let (executions, mut load, folder) =
        (Executions::default(), Load::default(), tempfile::tempdir().unwrap());
    let (path, old, new) = (folder.path().join("keys"), Key::generate(), Key::generate());
    let write =
        |keys: &[&Key]| std::fs::write(&path, String::from_iter(keys.iter().map(|key| key.to_hex() + "\n")));
    write(&[&old]).unwrap();
    let hosts = [(); 2].map(|()| recording_server(builder().key_file(&path), &executions));
    load.add(&hosts[0], hosts[1].address());
    load.add(&hosts[1], hosts[0].address());
    let holder_of = |key: &Key| bind(builder().keys(key.clone()));
    let reaches =
        |from: &Endpoint, to: &Endpoint| from.ping(to.address(), "").wait().map_err(|error| error.failure);

    write(&[&old, &new]).unwrap();
    eventually("the new key is accepted", || {
        hosts.iter().all(|host| reaches(&holder_of(&new), host).is_ok())
    });
    write(&[&new, &old]).unwrap();
    eventually("the new key is used", || hosts.iter().all(|host| reaches(host, &holder_of(&new)).is_ok()));
    // While the calls under the old key end, the file is unusable.
    std::fs::write(&path, "half a ke").unwrap();
    thread::sleep(lanebreak::MAX_TIMEOUT);
    write(&[&new]).unwrap();
    let refused = Err(Failure::NotExecuted(Refusal::KeyMismatch));
    eventually("the old key is refused", || {
        hosts.iter().all(|host| reaches(&holder_of(&old), host) == refused)
    });

    let (record, ran) = (load.stop(), executions.lock().unwrap().clone());
    for (number, failure) in record {
        assert_eq!((failure, ran.get(&number)), (None, Some(&1)));
    }
}

#[test]
fn a_peer_of_another_wire_version_is_named_in_the_error() {
    let (peer, client) = (std::net::UdpSocket::bind("127.0.0.1:0").unwrap(), bind(builder()));
    let call = client.call(peer.local_addr().unwrap(), "echo", "");
    peer.set_read_timeout(Some(Duration::from_secs(3))).unwrap();
    thread::spawn(move || {
        let mut hello = [0; 1_500];
        while let Ok((_, from)) = lanebreak_test_support::receive(&peer, &mut hello) {
            // A rejection is the hello's first 18 bytes, with another kind and the peer's own version.
            peer.send_to(&[&[3, 200], &hello[2..18]].concat(), from).unwrap();
        }
    });
    let error = call.wait().unwrap_err();
    assert!(error.to_string().contains("wire version 200"), "{error}");
}
