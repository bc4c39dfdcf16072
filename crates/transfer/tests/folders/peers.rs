//! A puller and one peer, which gives pieces only when the test says so.

use std::cell::Cell;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};

use lanebreak::{Bytes, Handler, Keys, Request};
use lanebreak_test_support::expect_failure;
use lanebreak_transfer::FolderOptions;

use super::*;

fn encode(value: impl serde::Serialize) -> Bytes {
    postcard::to_vec(&value).unwrap().into()
}

fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::take_from_bytes(bytes).unwrap().0
}

fn no_offer() -> Bytes {
    std::thread::sleep(Duration::from_millis(20));
    encode(None::<usize>)
}

/// A puller's news: the number of a word of the source, whether that warns, and how closely the puller has listened.
type News = (u64, bool, u8);
const HAS_LOST_CONTACT: u8 = 0;
const SAW_THE_END: u8 = 2;
const LATER_THAN_ANY: u64 = 1 << 40;

/// A source that gives no piece of its `model`, and introduces a peer.
struct Scene {
    source: Host,
    _peer: Endpoint,
    peer_gives: Arc<AtomicBool>,
    peers_news: Arc<Mutex<News>>,
    /// Of each request for an offer that the peer has had.
    roles: Arc<Mutex<Vec<Option<String>>>>,
    /// That which the puller has joined.
    offer: Arc<Mutex<[u8; 32]>>,
}

impl Scene {
    /// Each introduction takes `delay`.
    fn new(builder: impl Fn() -> Builder, delay: Duration) -> Self {
        let (source, peer) = (Host::server(builder()), builder().bind("127.0.0.1:0").unwrap());
        write(source.path("model/weights"), 3 * MIB);
        let (weights, address) =
            (Bytes::from(fs::read(source.path("model/weights")).unwrap()), peer.address());
        let (peer_gives, roles, offer) = <(Arc<AtomicBool>, Arc<Mutex<Vec<_>>>, Arc<Mutex<_>>)>::default();
        let peers_news = Arc::new(Mutex::new((0, false, SAW_THE_END)));
        let (gives, noted, news, joined) =
            (peer_gives.clone(), roles.clone(), peers_news.clone(), offer.clone());
        let choose = move |request: Request| {
            noted.lock().unwrap().push(request.access().role().map(String::from));
            let (_pass, first_wanted): ([u8; 32], Option<usize>) = decode(request.body());
            Ok(if gives.load(SeqCst) { encode(first_wanted) } else { no_offer() })
        };
        let fetch = move |request: Request| {
            let (_pass, piece, _blocks, start, end): ([u8; 32], usize, u64, usize, usize) =
                decode(request.body());
            Ok(weights.slice(piece * MIB..).slice(start..end.min(MIB)))
        };
        peer.handle("lanebreak.share.choose", Handler::blocking(choose));
        peer.handle("lanebreak.share.fetch", Handler::blocking(fetch));
        peer.handle("lanebreak.share.news", Handler::inline(move |_| Ok(encode(*news.lock().unwrap()))));
        let introduce = move |request: Request| {
            *joined.lock().unwrap() = decode(request.body());
            std::thread::sleep(delay);
            Ok(encode((vec![address], 1_usize, 1_usize)))
        };
        source.endpoint.handle("lanebreak.folder.join", Handler::blocking(introduce));
        source.endpoint.handle("lanebreak.folder.choose", Handler::blocking(|_| Ok(no_offer())));
        Self { source, _peer: peer, peer_gives, peers_news, roles, offer }
    }

    /// Waits until the puller has read a word that `warns`, or one that does not. It asks again only once it has read the last.
    fn wait_until_the_puller_has_a_word(&self, warns: bool) {
        let (endpoint, request) = (&self.source.endpoint, encode((*self.offer.lock().unwrap(), false)));
        let (last_number, pullers_words) = (Cell::new(None), Cell::new(0));
        eventually("the puller has that word", || {
            let answer = endpoint.call(endpoint.address(), "lanebreak.folder.word", request.clone()).wait();
            let Ok((number, its_warning)) = answer.map(|it| decode::<(u64, bool)>(&it)) else { return false };
            let last = last_number.replace((its_warning == warns).then_some(number));
            let since = last.filter(|_| its_warning == warns).map(|last| number - last - 1);
            pullers_words.set(since.map_or(0, |since| pullers_words.get() + since));
            pullers_words.get() >= 2
        });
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
    *scene.peers_news.lock().unwrap() = (LATER_THAN_ANY, false, SAW_THE_END);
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

/// The source dies after `change`, and the pull must wait for it though the peer has every piece.
fn pull_that_waits_after(change: impl FnOnce(&Scene)) -> (Transfer<Share>, Host, Scene) {
    let (client, scene) = (Host::client(), Scene::new(builder, Duration::ZERO));
    let mut pull = client.pull(&scene.source, "model", "copy");
    scene.wait_until_the_peer_is_asked();
    scene.wait_until_the_puller_has_a_word(false);
    change(&scene);
    scene.source.endpoint.close();
    scene.peer_gives.store(true, SeqCst);
    let result = pull.wait();
    assert!(matches!(result, Err(TransferError::Silent { .. })), "{result:?}");
    (pull, client, scene)
}

fn add_an_index(scene: &Scene) {
    write(scene.source.path("model/index"), 10);
    scene.wait_until_the_puller_has_a_word(true);
}

#[test]
fn a_puller_in_a_crowd_is_warned_of_a_write_that_a_rename_hides() {
    let (_pull, client, _scene) = pull_that_waits_after(|scene| {
        write(scene.source.path("model/index"), 10);
        fs::rename(scene.source.path("model"), scene.source.path("final")).unwrap();
        scene.wait_until_the_puller_has_a_word(true);
    });
    assert!(!client.path("copy").exists());
}

#[test]
fn a_puller_in_a_crowd_does_not_finish_without_files_that_came_before_its_source_died() {
    let (mut pull, client, mut scene) = pull_that_waits_after(add_an_index);
    scene.source.restart();
    pull.resume();
    finish(pull).unwrap();
    assert!(client.has("copy", &contents(&scene.source.path("model"))));
}

#[test]
fn a_puller_is_warned_of_a_file_that_an_earlier_pull_of_the_same_contents_would_have_left_out() {
    let (scene, engine) = (Scene::new(builder, Duration::ZERO), Host::client());
    let options = FolderOptions::default().exclude(["index"]).unwrap();
    let source = scene.source.endpoint.address();
    let earlier = engine.endpoint.pull_folder_with(source, "model", engine.path("copy"), options);
    scene.wait_until_the_peer_is_asked();
    drop(earlier);
    engine.endpoint.close();
    let earlier_offer = *scene.offer.lock().unwrap();
    let client = Host::client();
    let _pull = client.pull(&scene.source, "model", "copy");
    eventually("the second pull joins its own offer", || *scene.offer.lock().unwrap() != earlier_offer);
    scene.wait_until_the_puller_has_a_word(false);
    add_an_index(&scene);
}

#[test]
fn a_puller_that_has_missed_a_warning_gets_it_from_its_peer() {
    let warning = (LATER_THAN_ANY, true, SAW_THE_END);
    let (_pull, client, _scene) = pull_that_waits_after(|scene| *scene.peers_news.lock().unwrap() = warning);
    assert!(!client.path("copy").exists());
}

#[test]
fn a_puller_does_not_finish_without_its_source_unless_a_peer_was_listening_to_that() {
    let (mut pull, client, scene) =
        pull_that_waits_after(|scene| *scene.peers_news.lock().unwrap() = (0, false, HAS_LOST_CONTACT));
    *scene.peers_news.lock().unwrap() = (LATER_THAN_ANY, false, SAW_THE_END);
    pull.resume();
    finish(pull).unwrap();
    assert!(client.has("copy", &contents(&scene.source.path("model"))));
}

/// To the puller this is just as if it had been cut off, and its source had warned of a new file.
#[test]
fn a_puller_finishes_an_unchanged_folder_though_its_peer_was_paused_as_the_source_died() {
    let (client, scene) = (Host::client(), Scene::new(builder, Duration::ZERO));
    *scene.peers_news.lock().unwrap() = (0, false, HAS_LOST_CONTACT);
    let pull = client.pull(&scene.source, "model", "copy");
    scene.wait_until_the_peer_is_asked();
    scene.source.endpoint.close();
    scene.peer_gives.store(true, SeqCst);
    let result = finish(pull);
    expect_failure("bug-pullers-wait-for-a-source-whose-death-nobody-saw", "Silent", || {
        assert!(result.is_ok(), "{result:?}");
    });
}
