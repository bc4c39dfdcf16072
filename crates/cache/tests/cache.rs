//! The client and the server together, on loopback. The Python tests kill real processes as well.

#[path = "../../lanebreak/tests/common/address.rs"]
mod address;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::maybe_done;
use lanebreak::{Builder, Bytes, Endpoint, Handler, Key, Outcome};
use lanebreak_cache::{Client, Error, Options, Server};

const MB: usize = 1_000_000;

fn builder() -> Builder {
    Endpoint::builder().keys(Key::from([7; 32]))
}

fn server(address: &str, memory_bytes: usize) -> Endpoint {
    Server::new(memory_bytes).serve(builder(), Some(2)).bind(address).unwrap()
}

fn client_by_name(servers: &[impl AsRef<str>]) -> Client {
    Client::new(servers, Options { timeout: Duration::from_secs(1), streams: Some(3) }, builder).unwrap()
}

fn client(servers: &[&Endpoint]) -> Client {
    client_by_name(&servers.iter().map(|server| server.address().to_string()).collect::<Vec<_>>())
}

fn keys(count: usize) -> Vec<String> {
    (0..count).map(|number| format!("model@layer-{number}")).collect()
}

fn value(key: &str, length: usize) -> Vec<u8> {
    key.bytes().chain([0xff]).cycle().take(length).collect()
}

async fn store(client: &Client, keys: &[String], length: usize) {
    let stored = client.set(keys.iter().map(|key| (key, value(key, length)))).await;
    assert_eq!(stored, vec![Ok(()); keys.len()]);
}

/// Whether each key was a hit. A hit with wrong bytes fails the test.
async fn load(client: &Client, keys: &[String], length: usize) -> Vec<Result<bool, Error>> {
    let loaded = client.get(keys.iter().map(|key| (key, vec![0; length]))).await;
    let is_hit =
        |key: &str, bytes: Option<Vec<u8>>| bytes.inspect(|bytes| assert!(*bytes == value(key, length)));
    keys.iter().zip(loaded).map(|(key, loaded)| Ok(is_hit(key, loaded?).is_some())).collect()
}

#[tokio::test]
async fn batches_of_any_shape_are_stored_found_loaded_and_deleted() {
    let servers = [0; 3].map(|_| server("127.0.0.1:0", 100 * MB));
    let client = client(&servers.each_ref());
    for (count, length) in [(0, 1), (5_000, 30), (100, 20_000), (6, 5 * MB), (3, 1 << 23)] {
        let keys = keys(count);
        assert_eq!(load(&client, &keys, length).await, vec![Ok(false); count]);
        store(&client, &keys, length).await;
        assert_eq!(client.exists(&keys).await, vec![Ok(true); count]);
        assert_eq!(load(&client, &keys, length).await, vec![Ok(true); count]);
        assert_eq!(client.delete(&keys).await, vec![Ok(true); count]);
        assert_eq!(client.delete(&keys).await, vec![Ok(false); count]);
    }
}

#[tokio::test]
async fn a_value_that_has_arrived_is_not_written_to_its_buffer_once_the_client_has_closed() {
    struct Watched([u8; 100], Arc<AtomicUsize>);

    impl AsMut<[u8]> for Watched {
        fn as_mut(&mut self) -> &mut [u8] {
            self.1.fetch_add(1, SeqCst);
            &mut self.0
        }
    }

    let (server, keys) = (server("127.0.0.1:0", MB), keys(3));
    for polls in [1, 2, 3].repeat(3) {
        let (client, uses) = (client(&[&server]), Arc::<AtomicUsize>::default());
        store(&client, &keys, 100).await;
        let loading = client.get(keys.iter().map(|key| (key, Watched([0; 100], uses.clone()))));
        let mut loading = pin!(maybe_done(loading));
        for _ in 0..polls {
            loading.as_mut().now_or_never();
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        client.close();
        let uses_by_then = uses.load(SeqCst);
        loading.await;
        assert_eq!(uses.load(SeqCst), uses_by_then);
    }
}

#[tokio::test]
async fn a_client_may_be_closed_from_within_the_poll_of_a_load() {
    struct Closing([u8; 100], Arc<Client>);

    impl AsMut<[u8]> for Closing {
        fn as_mut(&mut self) -> &mut [u8] {
            self.1.close();
            &mut self.0
        }
    }

    impl Drop for Closing {
        fn drop(&mut self) {
            self.1.close();
        }
    }

    let (server, keys) = (server("127.0.0.1:0", MB), keys(2));
    store(&client(&[&server]), &keys[..1], 100).await;
    // The buffer of a hit is used, and that of a miss only dropped.
    for key in keys {
        let (client, (ended, end)) = (Arc::new(client(&[&server])), std::sync::mpsc::channel());
        std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            runtime.block_on(client.get([(key, Closing([0; 100], client.clone()))]));
            ended.send(())
        });
        end.recv_timeout(Duration::from_secs(10)).expect("the close waits for itself");
    }
}

#[tokio::test]
async fn one_client_can_load_a_whole_cache_at_once_though_it_has_one_lane_thread() {
    let server = Server::new(100 * MB).serve(builder(), Some(1)).bind("127.0.0.1:0").unwrap();
    let options = Options { timeout: Duration::from_secs(1), streams: Some(1) };
    let (client, keys) = (Client::new(&[server.address().to_string()], options, builder).unwrap(), keys(23));
    store(&client, &keys, 4 * MB).await;
    assert_eq!(load(&client, &keys, 4 * MB).await, vec![Ok(true); keys.len()]);
}

#[tokio::test]
async fn the_least_recently_used_value_goes_first() {
    let (server, keys) = (server("127.0.0.1:0", 10 * MB), keys(4));
    let client = client(&[&server]);
    for key in keys[..3].chunks(1) {
        store(&client, key, 3 * MB).await;
    }
    load(&client, &keys[..1], 3 * MB).await;
    store(&client, &keys[3..], 3 * MB).await;
    assert_eq!(client.exists(&keys).await, [true, false, true, true].map(Ok));
}

#[tokio::test]
async fn a_buffer_of_another_length_gets_a_miss() {
    let (server, keys) = (server("127.0.0.1:0", MB), keys(1));
    let client = client(&[&server]);
    store(&client, &keys, 1_000).await;
    for length in [0, 999, 1_001] {
        assert_eq!(load(&client, &keys, length).await, [Ok(false)]);
    }
}

#[tokio::test]
async fn a_value_that_is_being_replaced_is_seen_only_whole() {
    let server = server("127.0.0.1:0", 10 * MB);
    let (writer, reader) = (client(&[&server]), client(&[&server]));
    for round in 0..60 {
        let lengths = [MB, 2 * MB];
        let write = writer.set([("key", vec![round; lengths[usize::from(round / 2 % 2)]])]);
        let (written, read) =
            tokio::join!(write, reader.get(lengths.map(|length| ("key", vec![0xff; length]))));
        assert_eq!(written, [Ok(())]);
        for bytes in read.into_iter().filter_map(Result::unwrap) {
            assert!(bytes[0] + 1 >= round && bytes.iter().all(|&byte| byte == bytes[0]));
        }
    }
}

#[test]
fn keys_spread_evenly_and_only_a_removed_servers_keys_move() {
    let three = client_by_name(&["127.0.0.1:7400", "127.0.0.1:7402", "127.0.0.1:7404"]);
    let two = client_by_name(&["127.0.0.1:7404", "127.0.0.1:7400"]);
    let moved: Vec<_> =
        keys(9_000).into_iter().filter(|key| three.server_of(key) != two.server_of(key)).collect();
    assert!(moved.iter().all(|key| three.server_of(key) == "127.0.0.1:7402"));
    assert!((2_800..3_200).contains(&moved.len()), "{} moved", moved.len());
}

#[tokio::test]
async fn a_dead_server_costs_only_its_own_keys_and_is_not_waited_for_twice() {
    let [live, dead] = [(); 2].map(|()| server(&address::own_address().to_string(), 10 * MB));
    let keys = keys(40);
    let client = client(&[&live, &dead]);
    store(&client, &keys, 50_000).await;
    dead.close();
    let (theirs, ours): (Vec<_>, Vec<_>) =
        keys.into_iter().partition(|key| client.server_of(key) == dead.address().to_string());
    assert!(load(&client, &theirs, 50_000).await.iter().all(Result::is_err));
    let at_once = futures_util::FutureExt::now_or_never(client.exists(&theirs));
    assert!(at_once.unwrap().iter().all(Result::is_err));
    assert_eq!(load(&client, &ours, 50_000).await, vec![Ok(true); ours.len()]);
}

#[tokio::test]
async fn after_a_lull_a_dead_server_is_not_waited_for_again_and_one_that_is_back_is_used() {
    let (address, options) = (address::own_address().to_string(), Options::default());
    let lull = 4 * options.timeout;
    let client = Client::new(&[&address], options, builder).unwrap();
    assert!(client.exists(["key"]).await[0].is_err());
    tokio::time::sleep(lull).await;
    let at_once = futures_util::FutureExt::now_or_never(client.exists(["key"]));
    assert!(at_once.expect("it waits again")[0].is_err());

    let _back = server(&address, MB);
    // A suspect is tried once a second.
    tokio::time::sleep(lull + Duration::from_secs(1)).await;
    assert_eq!(client.exists(["key"]).await, [Ok(false)]);
}

#[tokio::test]
async fn a_restarted_server_misses_and_then_serves_on_every_stream() {
    let (first, keys) = (server(&address::own_address().to_string(), 10 * MB), keys(9));
    let client = client(&[&first]);
    store(&client, &keys, 50_000).await;
    first.close();
    let _second = server(&first.address().to_string(), 10 * MB);
    assert_eq!(load(&client, &keys, 50_000).await, vec![Ok(false); 9]);
    store(&client, &keys[..2], 50_000).await;
    assert_eq!(load(&client, &keys[..2], 50_000).await, vec![Ok(true); 2]);
}

#[tokio::test]
async fn a_change_that_ran_before_a_restart_is_not_called_not_executed() {
    for change in ["set", "delete", "clear"] {
        let (sender, jobs) = std::sync::mpsc::channel();
        let held = || {
            let sender = sender.clone();
            Handler::queued(move |job| sender.send(job).unwrap())
        };
        let first = (Server::new(MB).serve(builder(), Some(1)))
            .handle_others(held())
            .bind(address::own_address())
            .unwrap();
        first.handle("cache.delete", held());
        first.handle("cache.clear", held());
        let client = client(&[&first]);
        let restart = std::thread::spawn(move || {
            let running = jobs.recv().unwrap().start().unwrap();
            first.close();
            // It has no handlers, and so refuses the second attempt.
            (running, builder().bind(first.address()).unwrap())
        });
        let result = match change {
            "set" => client.set([("key", "value")]).await.remove(0),
            "delete" => client.delete(["key"]).await.remove(0).map(drop),
            _ => client.clear().await,
        };
        let is_unknown = matches!(&result, Err(Error::Call(error)) if error.outcome() == Outcome::Unknown);
        assert!(is_unknown, "{change}: {result:?}");
        restart.join().unwrap();
    }
}

#[tokio::test]
async fn a_delete_that_is_repeated_does_not_deny_the_value_that_it_removed() {
    let (cache, (sender, jobs)) = (Server::new(MB), std::sync::mpsc::channel());
    let first = cache.serve(builder(), Some(1)).bind(address::own_address()).unwrap();
    let (client, keys) = (client(&[&first]), keys(1));
    store(&client, &keys, 100).await;
    first.handle("cache.delete", Handler::queued(move |job| sender.send(job).unwrap()));
    let restart = std::thread::spawn(move || {
        let (request, responder) = jobs.recv().unwrap().start().unwrap();
        // The delete runs, but its endpoint closes before it answers. The cache lives on.
        let aside = cache.serve(builder(), Some(1)).bind("127.0.0.1:0").unwrap();
        assert_eq!(
            aside.call(aside.address(), "cache.delete", request.body().clone()).wait().unwrap(),
            "\x01"
        );
        first.close();
        (responder, cache.serve(builder(), Some(1)).bind(first.address()).unwrap())
    });
    let result = client.delete(&keys).await.remove(0);
    assert!(matches!(&result, Err(Error::Call(error)) if error.outcome() == Outcome::Unknown), "{result:?}");
    let _second = restart.join().unwrap();
    assert_eq!(client.delete(&keys).await, [Ok(false)]);
}

#[tokio::test]
async fn a_wrong_key_size_or_server_gets_an_error_that_says_how_to_mend_it() {
    let server = server("127.0.0.1:0", 2 * MB);
    let values = [("k".repeat(2_000), 1), ("empty".into(), 0), ("large".into(), 2 * MB), ("fine".into(), 1)];
    let stored =
        client(&[&server]).set(values.map(|(key, length)| (key, Bytes::from(vec![0; length])))).await;
    for (result, advice) in stored.iter().zip(["at most 1024", "at least one byte", "raise its --memory"]) {
        assert!(result.as_ref().is_err_and(|error| error.to_string().contains(advice)), "{result:?}");
    }
    assert_eq!(stored[3], Ok(()));

    let other = builder().handle_others(Handler::inline(|_| Ok("hello".into()))).bind("127.0.0.1:0").unwrap();
    assert!(matches!(client(&[&other]).exists(["key"]).await[..], [Err(Error::NotACache(_))]));
    let no_port = Client::new(&["cache-1"], Options::default(), builder);
    assert!(no_port.err().unwrap().to_string().contains("HOST:PORT"));
}

#[tokio::test]
async fn a_value_loads_without_its_length_and_the_server_counts_what_it_does() {
    let (server, keys) = (server("127.0.0.1:0", MB), keys(4));
    let (client, lengths) = (client(&[&server]), [400_000, 1, 300_000, 350_000]);
    for (key, length) in keys.iter().zip(lengths) {
        assert_eq!(client.set([(key, value(key, length))]).await, [Ok(())]);
    }
    let kept = |index: usize| Ok(Some(value(&keys[index], lengths[index]).into()));
    assert!(client.load(&keys).await == [Ok(None), kept(1), kept(2), kept(3)]);

    let stats = client.stats().await.remove(0).1.unwrap();
    assert_eq!((stats.hits, stats.misses, stats.evictions, stats.keys), (3, 1, 1, 3));
    assert_eq!(
        (stats.stored_bytes, stats.loaded_bytes, stats.capacity_bytes),
        (1_050_001, 650_001, 1_000_000)
    );
    assert!((650_001..652_000).contains(&stats.occupied_bytes), "{stats:?}");

    client.clear().await.unwrap();
    assert_eq!(client.exists(&keys).await, vec![Ok(false); 4]);
    let stats = client.stats().await.remove(0).1.unwrap();
    assert_eq!((stats.keys, stats.occupied_bytes, stats.evictions), (0, 0, 1));
}

#[tokio::test]
async fn a_timeout_that_is_longer_than_any_call_does_no_harm_in_an_outage() {
    let server = server("127.0.0.1:0", MB);
    let options = Options { timeout: Duration::MAX, streams: Some(1) };
    let client = Client::new(&[server.address().to_string()], options, builder).unwrap();
    server.drain().wait();
    for _ in 0..2 {
        assert!(client.exists(["key"]).await[0].is_err());
    }
}

#[test]
fn a_closed_client_keeps_no_more_file_descriptors_for_having_had_many_streams() {
    lanebreak_test_support::in_own_process(|| {
        let open = || std::fs::read_dir("/proc/self/fd").unwrap().count();
        let closed_with = |streams| {
            let options = Options { streams: Some(streams), ..Options::default() };
            Client::new(&["127.0.0.1:7400"], options, builder).inspect(Client::close).unwrap()
        };
        let (before, _clients) = (open(), [1, 8].map(closed_with));
        assert_eq!(open(), before);
    });
}

#[tokio::test]
async fn a_value_that_comes_late_undoes_no_store_delete_or_clear_that_began_after_its_own() {
    let (server, straggler) = (server("127.0.0.1:0", 10 * MB), builder().bind("127.0.0.1:0").unwrap());
    let client = client(&[&server]);
    // The two halves of a store, as of one that its caller gave up.
    let offer = async |list| {
        let ticket = straggler.call(server.address(), "cache.offer", list).await.unwrap();
        lanebreak::Method(u64::from_be_bytes(ticket[..].try_into().unwrap()))
    };
    let arrive = async |ticket| straggler.call(server.address(), ticket, "old").await.unwrap();
    let (old, new) = (Ok(Some("old".into())), Ok(Some("new".into())));

    let (a, b, c) = (offer("\0\x01a").await, offer("\0\x01b").await, offer("\0\x01c").await);
    assert_eq!(client.set([("a", "new")]).await, [Ok(())]);
    assert_eq!(client.delete(["b"]).await, [Ok(false)]);
    for ticket in [a, b, c] {
        arrive(ticket).await;
    }
    assert_eq!(client.load(["a", "b", "c"]).await, [new, Ok(None), old.clone()]);

    let a = offer("\0\x01a").await;
    client.clear().await.unwrap();
    let b = offer("\0\x01b").await;
    for ticket in [a, b] {
        arrive(ticket).await;
    }
    assert_eq!(client.load(["a", "b"]).await, [Ok(None), old]);
}

#[test]
fn a_ticket_names_nothing_at_a_server_that_was_forked_anew() {
    use std::io::{Read, Write};

    use lanebreak_test_support::{forked_child_finishes, in_own_process};
    in_own_process(|| {
        let (cache, (mut reader, mut writer)) = (Server::new(MB), std::io::pipe().unwrap());
        let start_and_offer = |list| {
            let server = cache.serve(builder(), Some(1)).bind("127.0.0.1:0").unwrap();
            let ticket = server.call(server.address(), "cache.offer", list).wait().unwrap();
            (server, ticket)
        };
        assert!(forked_child_finishes(|| writer.write_all(&start_and_offer("\0\x01a").1).unwrap()));
        let mut of_a = [0; 8];
        reader.read_exact(&mut of_a).unwrap();
        assert!(forked_child_finishes(|| {
            let (server, _) = start_and_offer("\0\x01b");
            let stored =
                server.call(server.address(), lanebreak::Method(u64::from_be_bytes(of_a)), "of a").wait();
            assert_eq!(server.call(server.address(), "cache.get", "b").wait().unwrap(), "");
            assert!(stored.is_err());
        }));
    });
}

#[test]
fn servers_forked_from_one_builder_store_values_and_share_no_tickets() {
    use std::io::{Read, Write};

    use lanebreak_test_support::{forked_child_finishes, in_own_process};
    in_own_process(|| {
        let mut serving = Some(Server::new(MB).serve(builder(), Some(1)));
        let (mut reader, mut writer) = std::io::pipe().unwrap();
        let tickets = [(); 2].map(|()| {
            assert!(forked_child_finishes(|| {
                let server = serving.take().unwrap().bind("127.0.0.1:0").unwrap();
                let ticket = server.call(server.address(), "cache.offer", "\0\x01a").wait().unwrap();
                writer.write_all(&ticket).unwrap();
                let ticket = lanebreak::Method(u64::from_be_bytes(ticket[..].try_into().unwrap()));
                server.call(server.address(), ticket, "value").wait().unwrap();
                assert_eq!(server.call(server.address(), "cache.get", "a").wait().unwrap(), "value");
            }));
            let mut ticket = [0; 8];
            reader.read_exact(&mut ticket).unwrap();
            ticket
        });
        assert_ne!(tickets[0], tickets[1]);
    });
}

#[tokio::test]
async fn of_a_key_that_a_batch_stores_twice_the_last_value_stays() {
    let server = server("127.0.0.1:0", 100 * MB);
    let client = client(&[&server]);
    for lengths in [[5 * MB, 1], [1, 5 * MB]] {
        assert_eq!(client.set(lengths.map(|length| ("key", value("key", length)))).await, [Ok(()), Ok(())]);
        assert_eq!(load(&client, &["key".into()], lengths[1]).await, [Ok(true)]);
    }
}

#[tokio::test]
async fn a_delete_or_clear_does_not_wait_for_the_threads_that_store_values() {
    let (sender, _jobs) = std::sync::mpsc::channel();
    let held = Handler::queued(move |job| sender.send(job).unwrap());
    let server = Server::new(MB).serve(builder(), Some(1)).handle_others(held).bind("127.0.0.1:0").unwrap();
    let client = client(&[&server]);
    assert_eq!((client.delete(["key"]).await, client.clear().await), (vec![Ok(false)], Ok(())));
}
