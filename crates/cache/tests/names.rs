//! Servers by name, with an `/etc/hosts` of the test's own.

use std::process::Command;
use std::time::Duration;

use lanebreak::{Builder, Endpoint, Handler, Key, Service};
use lanebreak_cache::{Client, Options, Server, SetupError};
use lanebreak_test_support::certificates::{Authority, Folder};
use lanebreak_test_support::{expect_failure, in_own_network};
use tempfile::NamedTempFile;

const NAME: &str = "kv.test:7400";

struct Hosts(NamedTempFile);

impl Hosts {
    fn mount() -> Self {
        let (hosts, settings) = (NamedTempFile::new().unwrap(), NamedTempFile::new().unwrap());
        // Without this, the C library takes only the first line that has a name.
        std::fs::write(&settings, "multi on\n").unwrap();
        for (file, place) in [(&hosts, "/etc/hosts"), (&settings, "/etc/host.conf")] {
            assert!(
                Command::new("mount").arg("--bind").arg(file.path()).arg(place).status().unwrap().success()
            );
        }
        Self(hosts)
    }

    fn set(&self, addresses: &[&str]) {
        std::fs::write(&self.0, String::from_iter(addresses.iter().map(|ip| format!("{ip} kv.test\n"))))
            .unwrap();
    }
}

fn builder() -> Builder {
    Endpoint::builder().keys(Key::from([7; 32]))
}

fn server(ip: &str) -> Endpoint {
    Server::new(1 << 20).serve(builder(), Some(1)).bind((ip, 7400)).unwrap()
}

fn client() -> Result<Client, SetupError> {
    Client::new(&[NAME], Options { timeout: Duration::from_secs(1), streams: Some(4) }, builder)
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(future)
}

fn store(client: &Client) -> Result<(), String> {
    block_on(client.set([("key", "value")])).remove(0).map_err(|error| error.to_string())
}

#[test]
fn a_name_with_several_addresses_is_refused() {
    in_own_network(|| {
        let hosts = Hosts::mount();
        for addresses in [&["127.0.0.2", "127.0.0.3"][..], &["127.0.0.2", "fd00::2", "fd00::3"]] {
            hosts.set(addresses);
            let error = client().err().expect("it was taken for one server").to_string();
            let last = addresses.last().unwrap();
            assert!([NAME, last, "list each server"].iter().all(|part| error.contains(part)), "{error}");
        }
    });
}

#[test]
fn one_hosts_ipv4_and_ipv6_addresses_are_one_server_even_if_listed_twice() {
    in_own_network(|| {
        let (hosts, _server) = (Hosts::mount(), server("127.0.0.1"));
        hosts.set(&["::1", "127.0.0.1", "127.0.0.1"]);
        assert_eq!(store(&client().unwrap()), Ok(()));
    });
}

#[test]
fn a_name_that_first_resolves_to_several_addresses_after_the_client_was_made_is_not_called() {
    in_own_network(|| {
        let (hosts, _servers) = (Hosts::mount(), ["127.0.0.2", "127.0.0.3"].map(server));
        let client = client().unwrap();
        hosts.set(&["127.0.0.2", "127.0.0.3"]);
        assert!(store(&client).unwrap_err().contains("list each server"));
    });
}

#[test]
fn a_name_that_gains_an_address_keeps_its_server_and_moves_to_no_other_until_it_has_one_again() {
    in_own_network(|| {
        let (hosts, [first, _second]) = (Hosts::mount(), ["127.0.0.2", "127.0.0.3"].map(server));
        hosts.set(&["127.0.0.2"]);
        let client = client().unwrap();
        assert_eq!(store(&client), Ok(()));

        hosts.set(&["127.0.0.3", "127.0.0.2"]);
        assert_eq!(block_on(client.exists(["key"])), [Ok(true)]);
        drop(first);
        let attempts = || (0..500).map(|_| (std::thread::sleep(Duration::from_millis(20)), store(&client)).1);
        assert!(attempts().any(|stored| stored.expect_err("it moved on").contains("list each server")));

        hosts.set(&["127.0.0.3"]);
        assert!(attempts().any(|stored| stored.is_ok()));
    });
}

/// The first store uses only one of the four.
#[test]
fn all_of_a_clients_streams_keep_to_one_server_when_its_name_changes() {
    in_own_network(|| {
        let (hosts, _servers) = (Hosts::mount(), ["127.0.0.2", "127.0.0.3"].map(server));
        for addresses in [&["127.0.0.3"][..], &["127.0.0.3", "127.0.0.2"]] {
            hosts.set(&["127.0.0.2"]);
            let client = client().unwrap();
            assert_eq!(store(&client), Ok(()));
            hosts.set(addresses);
            for _ in 0..4 {
                assert_eq!(block_on(client.load(["key"])), [Ok(Some("value".into()))]);
                assert_eq!(block_on(client.get([("key", vec![0; 5])])), [Ok(Some(b"value".to_vec()))]);
                assert_eq!(store(&client), Ok(()));
            }
        }
    });
}

#[test]
fn a_name_that_is_pointed_at_another_server_and_back_has_no_old_value() {
    in_own_network(|| {
        let hosts = Hosts::mount();
        for is_fixed in [true, false] {
            let _servers = ["127.0.0.2", "127.0.0.3", "127.0.0.4"].map(server);
            let client_of = |ip| {
                hosts.set(&[ip]);
                let (names, options) =
                    ([NAME, "127.0.0.4:7400"], Options { timeout: Duration::from_secs(1), streams: Some(1) });
                match is_fixed {
                    true => Client::new(&names, options, builder).unwrap(),
                    false => Client::of_service(&Service::new(names).unwrap(), options, builder).unwrap(),
                }
            };
            let keys = || (0..50).map(|key| key.to_string());
            for (ip, value) in [("127.0.0.2", "old"), ("127.0.0.3", "new")] {
                assert_eq!(block_on(client_of(ip).set(keys().map(|key| (key, value)))), vec![Ok(()); 50]);
            }
            let client = client_of("127.0.0.2");
            let expected = keys().map(|key| Ok((client.server_of(key) != NAME).then(|| "new".into())));
            assert_eq!(block_on(client.load(keys())), Vec::from_iter(expected));
        }
    });
}

/// The first client sees only the IPv6 address, as one with no route for IPv4 would use only that.
#[test]
fn a_name_whose_two_families_are_two_servers_gives_no_old_value() {
    in_own_network(|| {
        assert!(
            Command::new("ip").args(["address", "add", "10.9.0.1", "dev", "lo"]).status().unwrap().success()
        );
        let (hosts, _servers) = (Hosts::mount(), ["10.9.0.1", "::1"].map(server));
        let client_of = |addresses| (hosts.set(addresses), client().unwrap()).1;
        assert_eq!(block_on(client_of(&["::1"]).set([("key", "old")])), [Ok(())]);
        assert_eq!(store(&client_of(&["10.9.0.1", "::1"])), Ok(()));
        assert_ne!(block_on(client_of(&["::1"]).load(["key"])).remove(0).unwrap(), Some("old".into()));
    });
}

#[test]
fn an_idle_client_does_not_take_a_stranger_at_a_names_old_address_for_its_server() {
    in_own_network(|| {
        let (hosts, [first, _stays]) = (Hosts::mount(), ["127.0.0.2", "127.0.0.4"].map(server));
        let keys = || (0..50).map(|key| key.to_string());
        let fill_with = |ip| {
            hosts.set(&[ip]);
            let options = Options { timeout: Duration::from_secs(1), streams: Some(1) };
            let client = Client::new(&[NAME, "127.0.0.4:7400"], options, builder).unwrap();
            assert_eq!(block_on(client.set(keys().map(|key| (key, "value")))), vec![Ok(()); 50]);
            client
        };
        let (_idle, moved) = (fill_with("127.0.0.2"), Server::new(1 << 20));
        drop(first);
        let _endpoint = moved.serve(builder(), Some(1)).bind("127.0.0.3:7400").unwrap();
        let (_busy, held) = (fill_with("127.0.0.3"), moved.stats().keys);

        let _stranger = server("127.0.0.2");
        std::thread::sleep(Duration::from_secs(3));
        assert!(held > 0 && moved.stats().keys == held);
    });
}

#[test]
fn a_server_that_died_while_no_client_was_open_costs_only_its_own_keys() {
    in_own_network(|| {
        let (hosts, _stays, silent) = (Hosts::mount(), server("127.0.0.2"), Server::new(1 << 20));
        let serve = || silent.serve(builder(), Some(1)).bind("127.0.0.4:7400").unwrap();
        let options = Options { timeout: Duration::from_secs(1), streams: Some(1) };
        let client = || Client::new(&[NAME, "127.0.0.4:7400"], options.clone(), builder).unwrap();
        let keys = || (0..50).map(|key| key.to_string());
        let count =
            |client: &Client| block_on(client.exists(keys())).iter().filter(|it| **it == Ok(true)).count();
        hosts.set(&["127.0.0.2"]);
        let endpoint = serve();
        assert_eq!(block_on(client().set(keys().map(|key| (key, "value")))), vec![Ok(()); 50]);
        drop(endpoint);
        std::thread::sleep(Duration::from_secs(2));

        let client = client();
        let own = keys().filter(|key| client.server_of(key) == NAME).count();
        let bug = "bug-a-silent-server-hides-the-values-of-a-cache-that-had-no-client";
        expect_failure(bug, "its own keys miss", || assert_eq!(count(&client), own, "its own keys miss"));
        let key = (50..).map(|key| key.to_string()).find(|key| client.server_of(key) == NAME).unwrap();
        assert_eq!(block_on(client.set([(&key, "new")])), [Ok(())]);
        assert_eq!(block_on(client.exists([&key])), [Ok(true)]);
        let _endpoint = serve();
        assert!((0..500).any(|_| (std::thread::sleep(Duration::from_millis(20)), count(&client)).1 == 50));
    });
}

#[test]
fn a_batch_loads_nothing_from_a_server_with_another_name_that_takes_the_address_amid_it() {
    /// A buffer is first used between a batch's lookup and its loads.
    struct Buffer([u8; 5], Option<Box<dyn FnOnce() + Send + Sync>>);

    impl AsMut<[u8]> for Buffer {
        fn as_mut(&mut self) -> &mut [u8] {
            self.1.take().into_iter().for_each(|on_first_use| on_first_use());
            &mut self.0
        }
    }

    in_own_network(|| {
        let (hosts, ca) = (Hosts::mount(), Authority::new("root"));
        hosts.set(&["127.0.0.2"]);
        let [cache, other, engine] = ["kv.test", "other.test", "engine.test"].map(|name| ca.folder_for(name));
        let server = Server::new(1 << 20).serve(certified(&cache), Some(1)).bind("127.0.0.2:7400").unwrap();
        let options = Options { timeout: Duration::from_secs(2), streams: Some(1) };
        let client = Client::new(&[NAME], options, || certified(&engine)).unwrap();
        assert_eq!(store(&client), Ok(()));

        let stranger = certified(&other).handle("cache.get", Handler::inline(|_| Ok("wrong".into())));
        let (stranger, (started, strangers)) = (std::sync::Mutex::new(stranger), std::sync::mpsc::channel());
        let replace = move || {
            server.close();
            started.send(stranger.into_inner().unwrap().bind("127.0.0.2:7400").unwrap()).unwrap();
        };
        let loaded = block_on(client.get([("key", Buffer([0; 5], Some(Box::new(replace))))])).remove(0);
        assert!(!matches!(loaded, Ok(Some(_))), "it took a stranger's bytes");
        assert_eq!(strangers.try_recv().unwrap().stats().counters.requests_dispatched, 0);
    });
}

fn certified(files: &Folder) -> Builder {
    Endpoint::builder()
        .certificate(files.path("tls.crt"))
        .private_key(files.path("tls.key"))
        .ca(files.path("ca.crt"))
}
