//! A puller and one peer, which gives pieces only when the test says so.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};

use lanebreak::{Bytes, Handler, Keys, Request};

use super::*;

fn encode(value: impl serde::Serialize) -> Bytes {
    postcard::to_vec(&value).unwrap().into()
}

fn no_offer() -> Bytes {
    std::thread::sleep(Duration::from_millis(20));
    encode(None::<usize>)
}

/// A source that gives no piece of its `model`, and introduces a peer.
struct Scene {
    source: Host,
    _peer: Endpoint,
    peer_gives: Arc<AtomicBool>,
    /// Of each request for an offer that the peer has had.
    roles: Arc<Mutex<Vec<Option<String>>>>,
}

impl Scene {
    /// Each introduction takes `delay`.
    fn new(builder: impl Fn() -> Builder, delay: Duration) -> Self {
        let source = Host::server(builder());
        write(source.path("model/weights"), 3 * MIB);
        let peer = builder().serve(Folder::open(&source.root).unwrap()).bind("127.0.0.1:0").unwrap();
        let (helper, address) = (Arc::new(Host::client()), peer.address());
        finish(helper.endpoint.pull_folder(address, "model", helper.path("copy"))).unwrap();
        let as_a_source = move |method: &str, request: Request| {
            Ok(helper.endpoint.call(address, method, request.into_body()).wait().unwrap_or_default())
        };
        let (peer_gives, roles) = <(Arc<AtomicBool>, Arc<Mutex<Vec<_>>>)>::default();
        let (gives, noted, fetch) = (peer_gives.clone(), roles.clone(), as_a_source.clone());
        let choose = move |request: Request| {
            noted.lock().unwrap().push(request.access().role().map(String::from));
            if gives.load(SeqCst) { as_a_source("lanebreak.folder.choose", request) } else { Ok(no_offer()) }
        };
        peer.handle("lanebreak.share.choose", Handler::blocking(choose));
        peer.handle(
            "lanebreak.share.fetch",
            Handler::blocking(move |it| fetch("lanebreak.folder.fetch", it)),
        );
        let introduce = move |_| {
            std::thread::sleep(delay);
            Ok(encode((vec![address], 1_usize, 1_usize)))
        };
        source.endpoint.handle("lanebreak.folder.join", Handler::blocking(introduce));
        source.endpoint.handle("lanebreak.folder.choose", Handler::blocking(|_| Ok(no_offer())));
        Self { source, _peer: peer, peer_gives, roles }
    }

    fn wait_until_the_peer_is_asked(&self) {
        eventually("the peer is asked", || !self.roles.lock().unwrap().is_empty());
    }
}

#[test]
fn a_pull_that_is_resumed_goes_back_to_its_peers_though_its_source_has_died() {
    let (client, scene) = (Host::client(), Scene::new(builder, Duration::ZERO));
    let mut pull = client.pull(&scene.source, "model", "copy");
    scene.wait_until_the_peer_is_asked();
    scene.source.endpoint.close();
    assert!(matches!(pull.wait(), Err(TransferError::Silent { .. })));
    scene.peer_gives.store(true, SeqCst);
    pull.resume();
    finish(pull).unwrap();
    assert!(client.has("copy", &contents(&scene.source.path("model"))));
}

#[test]
fn a_source_whose_introductions_are_slow_is_not_silent() {
    let (client, scene) = (Host::client(), Scene::new(builder, Duration::from_secs(1)));
    scene.peer_gives.store(true, SeqCst);
    finish(client.pull(&scene.source, "model", "copy")).unwrap();
}

#[test]
fn a_puller_calls_its_peers_in_the_role_in_which_it_calls_its_source() {
    let keys = Keys::named([("first", Key::from([7; 32])), ("reader", Key::from([8; 32]))]).unwrap();
    let with_roles = || builder().keys(keys.clone());
    let (client, scene) = (Host::server(with_roles()), Scene::new(with_roles, Duration::ZERO));
    let _guard = client.endpoint.call_as("reader", [scene.source.endpoint.address()]).unwrap();
    scene.peer_gives.store(true, SeqCst);
    finish(client.pull(&scene.source, "model", "copy")).unwrap();
    assert!(client.has("copy", &contents(&scene.source.path("model"))));
    let roles = scene.roles.lock().unwrap().clone();
    assert!(roles.iter().all(|role| role.as_deref() == Some("reader")), "{roles:?}");
}

/// The source dies after `change` to its folder, and the pull must wait for it though the peer has every piece.
fn pull_that_waits_after(change: impl FnOnce(&Host)) -> (Transfer<Share>, Host, Scene) {
    let (client, scene) = (Host::client(), Scene::new(builder, Duration::ZERO));
    // The peer serves the same folder, and says what a source would. Its answers are passed on with one introduction.
    let (peer, callers) = (scene._peer.address(), [(); 2].map(|()| Host::client()));
    let (warn, warnings) = std::sync::mpsc::channel();
    let introduce = move |request: Request| {
        let join =
            |host: &Host| host.endpoint.call(peer, "lanebreak.folder.join", request.body().clone()).wait();
        let answer = join(&callers[0]).and(join(&callers[1])).unwrap();
        let (_, rest) =
            postcard::take_from_bytes::<(Vec<std::net::SocketAddr>, usize, usize)>(&answer).unwrap();
        if rest == [1] {
            let _ = warn.send(());
        }
        Ok([&*encode((vec![peer], 1_usize, 1_usize)), rest].concat().into())
    };
    scene.source.endpoint.handle("lanebreak.folder.join", Handler::blocking(introduce));
    let mut pull = client.pull(&scene.source, "model", "copy");
    scene.wait_until_the_peer_is_asked();
    change(&scene.source);
    // It asks again only once it has read the last answer.
    (0..2).for_each(|_| _ = warnings.recv_timeout(Duration::from_secs(10)));
    scene.source.endpoint.close();
    scene.peer_gives.store(true, SeqCst);
    let result = pull.wait();
    assert!(matches!(result, Err(TransferError::Silent { .. })), "{result:?}");
    (pull, client, scene)
}

#[test]
fn a_puller_in_a_crowd_is_warned_of_a_write_that_a_rename_hides() {
    let (_pull, client, _scene) = pull_that_waits_after(|source| {
        write(source.path("model/index"), 10);
        fs::rename(source.path("model"), source.path("final")).unwrap();
    });
    assert!(!client.path("copy").exists());
}

#[test]
fn a_puller_in_a_crowd_does_not_finish_without_files_that_came_before_its_source_died() {
    let (mut pull, client, mut scene) = pull_that_waits_after(|source| write(source.path("model/index"), 10));
    scene.source.restart();
    pull.resume();
    finish(pull).unwrap();
    assert!(client.has("copy", &contents(&scene.source.path("model"))));
}
