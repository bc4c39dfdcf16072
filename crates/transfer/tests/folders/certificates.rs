//! Whose certificate a transfer checks.

use lanebreak::Service;
use lanebreak_test_support::certificates::{self, Authority};

use super::*;

fn certified(files: &certificates::Folder) -> Builder {
    Endpoint::builder()
        .certificate(files.path("tls.crt"))
        .private_key(files.path("tls.key"))
        .ca(files.path("ca.crt"))
}

fn host(builder: Builder) -> Host {
    Host { endpoint: builder.bind("127.0.0.1:0").unwrap(), root: TempDir::new().unwrap() }
}

#[test]
fn hosts_that_demand_an_identity_of_their_source_still_serve_each_other() {
    let ca = Authority::new("root");
    let [trainer, worker] = ["trainer", "worker"].map(|name| ca.folder_for(name));
    let server = Host::server(certified(&trainer).link_gbps(0.2));
    (0..4).for_each(|shard| write(server.path(&format!("model/shard-{shard}")), 6 * MIB));
    let hosts = [(); 4].map(|()| host(certified(&worker).server_identity("trainer")));
    let mut pulls = hosts.each_ref().map(|host| host.pull(&server, "model", "copy"));
    let _shares = pulls.each_mut().map(|pull| pull.wait().unwrap());
    assert!(hosts.iter().all(|host| host.has("copy", &contents(&server.path("model")))));
    assert!(hosts.iter().any(|host| host.endpoint.stats().counters.requests_dispatched > 0));
}

#[test]
fn a_transfer_checks_the_name_of_its_server_or_of_its_services_member() {
    let ca = Authority::new("root");
    for (name, is_right) in [("localhost", true), ("elsewhere", false)] {
        let (files, root) = (ca.folder_for(name), TempDir::new().unwrap());
        write(root.path().join("model/shard"), MIB);
        let server = certified(&files).serve(Folder::open(&root).unwrap()).bind("127.0.0.1:0").unwrap();
        let (client, peer) = (host(certified(&files)), format!("localhost:{}", server.address().port()));
        let service = Service::new([&peer]).unwrap();
        assert_eq!(client.endpoint.pull_folder(&peer, "model", client.path("a")).wait().is_ok(), is_right);
        assert_eq!(
            client.endpoint.pull_folder(service.any(), "model", client.path("b")).wait().is_ok(),
            is_right
        );
    }
}

#[test]
fn a_transfer_follows_its_servers_name_though_another_server_has_the_old_address() {
    lanebreak_test_support::in_own_network(|| {
        let (ca, client_root) = (Authority::new("root"), TempDir::new().unwrap());
        let ([right, wrong], root) =
            (["good.test", "other.test"].map(|name| ca.folder_for(name)), TempDir::new().unwrap());
        let point_at = |ip: &str| right.write("hosts", format!("{ip} good.test\n"));
        point_at("127.0.0.2");
        assert!(sh(&right.path(""), "mount --bind hosts /etc/hosts"));
        write(root.path().join("model/shard"), 24 * MIB);
        let serve = |files, address| {
            certified(files).link_gbps(0.1).serve(Folder::open(&root).unwrap()).bind(address).unwrap()
        };
        let (first, client) =
            (serve(&right, "127.0.0.2:7400"), certified(&wrong).bind("127.0.0.1:0").unwrap());
        let mut pull = client.pull_folder("good.test:7400", "model", client_root.path().join("copy"));
        let (service, caller) =
            (Service::new(["good.test:7400"]).unwrap(), certified(&wrong).bind("127.0.0.1:0").unwrap());
        has_begun(&pull);
        first.close();
        let _squatter = serve(&wrong, "127.0.0.2:7400");
        // The name lags behind, which is an outage and not the end.
        assert!(pull.wait().is_err() && pull.outage().is_some());
        let _second = serve(&right, "127.0.0.3:7400");
        point_at("127.0.0.3");
        caller.ping(service.any(), "").wait().unwrap();
        pull.resume();
        pull.wait().unwrap();
        assert!(contents(&client_root.path().join("copy")) == contents(&root.path().join("model")));
    });
}

#[test]
fn a_puller_serves_no_member_that_its_source_has_not_let_pull() {
    let ca = Authority::new("root");
    let [trainer, worker, router] = ["trainer", "worker", "router"].map(|name| ca.folder_for(name));
    let server = Host::server(certified(&trainer).link_gbps(0.1).allow("worker", ["transfer.pull"]));
    write(server.path("model/shard"), 24 * MIB);
    let [puller, peer, outsider] = [&worker, &worker, &router].map(|files| host(certified(files)));
    let pull = puller.pull(&server, "model", "copy");
    eventually("the first pieces arrive", || pull.progress().done_bytes >= 6 * MIB as u64);
    let list = postcard::to_vec(&("model", [0_u8; 4])).unwrap();
    let listing =
        peer.endpoint.call(server.endpoint.address(), "lanebreak.folder.list", list).wait().unwrap();
    let (_, id, _, _offer, pass): (u8, [u8; 32], usize, [u8; 32], [u8; 32]) =
        postcard::take_from_bytes(&listing).unwrap().0;
    // The pull's last look gets no answer, so it goes on serving.
    let kept = std::sync::Mutex::new(Vec::new());
    let keep = lanebreak::Handler::deferred(move |_, it| kept.lock().unwrap().push(it));
    server.endpoint.handle("lanebreak.folder.list", keep);
    let is_served = |caller: &Host, token: [u8; 32]| {
        let request = postcard::to_vec(&(token, 0_usize, 1_u64)).unwrap();
        caller.endpoint.call(puller.endpoint.address(), "lanebreak.share.fetch", request).wait().is_ok()
    };
    eventually("a worker is served", || is_served(&peer, pass));
    assert!(!is_served(&outsider, id), "the folder's ID is no secret");
    assert!(!is_served(&outsider, pass), "a pass is only its owner's");
    assert!(is_served(&peer, pass));
}

#[test]
fn a_transfer_waits_for_a_server_whose_tls_takes_longer_than_a_call() {
    let (files, root) = (Authority::new("root").folder_for("worker"), TempDir::new().unwrap());
    write(root.path().join("model/shard"), MIB);
    let (client, address) = (host(certified(&files)), address::own_address());
    // It answers by UDP, and accepts no connection.
    let (listener, busy) = (std::net::TcpListener::bind(address).unwrap(), builder().bind(address).unwrap());
    let mut file = client.endpoint.pull(address, "model/shard");
    let mut folder = client.endpoint.pull_folder(address, "model", client.path("copy"));
    // This begins after their first calls, and so ends after them.
    std::thread::sleep(Duration::from_millis(500));
    client.endpoint.ping(address, "").wait().unwrap_err();
    busy.close();
    drop(listener);
    let _server = certified(&files).serve(Folder::open(&root).unwrap()).bind(address).unwrap();
    fn finish_despite_silence<T: Send + 'static>(transfer: &mut Transfer<T>) {
        while let Err(error) = transfer.wait() {
            assert!(transfer.outage().is_some_and(|it| it < Duration::from_secs(20)), "{error}");
            transfer.resume();
        }
    }
    finish_despite_silence(&mut file);
    finish_despite_silence(&mut folder);
    assert!(client.has("copy", &contents(&root.path().join("model"))));
}
