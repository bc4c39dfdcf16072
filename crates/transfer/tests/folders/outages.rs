//! Servers that go away, come back, or come back elsewhere.

use std::process::Command;

use lanebreak::{Keys, Service};
use lanebreak_test_support::{Stopwatch, in_own_network, skip};

use super::*;

fn is_silent<T>(result: &Result<T, TransferError>) -> bool {
    matches!(result, Err(TransferError::Silent { .. }))
}

fn resume_until_done<T: Send + 'static>(mut transfer: Transfer<T>) -> T {
    let tries = std::iter::repeat_with(|| {
        transfer.resume();
        transfer.wait()
    });
    tries.take(10).find(|result| !is_silent(result)).expect("it never found its server").unwrap()
}

/// The servers `a.test:7400` and `b.test:7400`. Each has its own name in `folder/who`.
struct Pair {
    hosts_file: tempfile::NamedTempFile,
    hosts: [Host; 2],
}

impl Pair {
    fn new() -> Self {
        let mut pair = Self {
            hosts_file: tempfile::NamedTempFile::new().unwrap(),
            hosts: [(); 2].map(|()| Host::client()),
        };
        assert!(sh("/".as_ref(), &format!("mount --bind {} /etc/hosts", pair.hosts_file.path().display())));
        for (host, name) in pair.hosts.iter().zip(["a", "b"]) {
            fs::create_dir(host.path("folder"))
                .and_then(|()| fs::write(host.path("folder/who"), name))
                .unwrap();
        }
        pair.start_at(["127.0.0.2", "127.0.0.3"]);
        pair
    }

    fn stop(&self) {
        self.hosts.iter().for_each(|host| host.endpoint.close());
    }

    fn start_at(&mut self, addresses @ [a, b]: [&str; 2]) {
        // In place, so that the file is never empty.
        let file = self.hosts_file.as_file();
        std::os::unix::fs::FileExt::write_all_at(file, format!("{a} a.test\n{b} b.test\n").as_bytes(), 0)
            .unwrap();
        for (host, address) in self.hosts.iter_mut().zip(addresses) {
            host.endpoint =
                builder().serve(Folder::open(&host.root).unwrap()).bind(format!("{address}:7400")).unwrap();
        }
    }
}

#[test]
fn a_transfer_that_is_resumed_follows_its_member_to_another_address() {
    in_own_network(|| {
        let (mut pair, client) = (Pair::new(), Host::slow_server());
        let service = Service::new(["a.test:7400", "b.test:7400"]).unwrap();
        let member = service.member("a.test:7400");
        let mut push = client.endpoint.push(&member, "new", vec![7; 48 * MIB]);
        has_begun(&push);
        pair.stop();
        assert!(is_silent(&push.wait()) && client.endpoint.ping(&member, "").wait().is_err());
        fs::write(&pair.hosts_file, "127.0.0.3 a.test\n127.0.0.2 b.test\n").unwrap();
        eventually("the service learns of it", || {
            member.address().is_ok_and(|it| it.to_string() == "127.0.0.3:7400")
        });
        pair.start_at(["127.0.0.3", "127.0.0.2"]);
        resume_until_done(push);
        assert_eq!(pair.hosts.each_ref().map(|host| host.path("new").exists()), [true, false]);
    });
}

#[test]
fn a_transfer_follows_its_servers_name_through_a_restart_that_is_too_quick_to_fail_it() {
    in_own_network(|| {
        let (mut pair, client) = (Pair::new(), Host::slow_server());
        let under_way = client.endpoint.push("a.test:7400", "new", vec![7; 48 * MIB]);
        has_begun(&under_way);
        pair.stop();
        let file = client.endpoint.pull("a.test:7400", "folder/who");
        let folder = client.endpoint.pull_folder("a.test:7400", "folder", client.path("copy"));
        std::thread::sleep(Duration::from_millis(300));
        pair.start_at(["127.0.0.3", "127.0.0.2"]);
        assert_eq!(resume_until_done(file), "a");
        resume_until_done(folder);
        assert_eq!(fs::read(client.path("copy/who")).unwrap(), b"a");
        resume_until_done(under_way);
        assert_eq!(pair.hosts.each_ref().map(|host| host.path("new").exists()), [true, false]);
    });
}

#[test]
fn a_transfer_to_a_member_that_is_away_ends_as_silent_and_can_be_resumed() {
    let (client, mut server) = (Host::client(), Host::server(builder()));
    let member = Service::new([server.endpoint.address()]).unwrap().by_key("weights");
    server.endpoint.close();
    let mut push = client.endpoint.push(&member, "weights", "new");
    let result = push.wait();
    assert!(is_silent(&result), "{result:?}");
    server.restart();
    resume_until_done(push);
    assert_eq!(fs::read(server.path("weights")).unwrap(), b"new");
}

#[test]
fn a_server_with_a_policy_may_be_given_its_store_a_moment_after_it_is_bound() {
    let keys = Keys::named([("trainer", Key::from([7; 32]))]).unwrap();
    let server = builder().keys(keys).allow("trainer", ["transfer.push"]).bind("127.0.0.1:0").unwrap();
    let client = Host::client();
    let push = client.endpoint.push(server.address(), "weights", "new");
    eventually("a call is refused", || client.endpoint.stats().counters.inner_calls_not_executed > 0);
    server.replace_store(lanebreak_transfer::MemoryStore::new(1 << 20));
    finish(push).unwrap();
}

#[test]
fn a_pull_whose_own_disk_hangs_notices_silence_and_can_be_resumed() {
    struct Disk<'a>(&'a Path);
    impl Drop for Disk<'_> {
        fn drop(&mut self) {
            sh(self.0, "fsfreeze --unfreeze disk; umount -l disk");
        }
    }
    in_own_network(|| {
        let (client, mut server) = (Host::client(), Host::slow_server());
        let disk = Disk(client.root.path());
        if !sh(
            disk.0,
            "truncate -s 128M image && mkfs.ext4 -q image && mkdir disk && mount -o loop image disk",
        ) {
            return skip("it needs mkfs.ext4 and a loop device");
        }
        write(server.path("model/more"), 72 * MIB);
        let mut pull = client.pull(&server, "model", "disk/copy");
        has_begun(&pull);
        assert!(sh(disk.0, "fsfreeze --freeze disk"));
        let received = || client.endpoint.stats().counters.bulk_bytes_received;
        eventually("pieces wait for the disk", || received() > pull.progress().done_bytes + 10 * MIB as u64);
        server.endpoint.close();
        // Two seconds, and one for a busy host. The disk would hold it up for ever.
        let result = lanebreak::block_for(std::pin::Pin::new(&mut pull), Duration::from_secs(3));
        assert!(result.as_ref().is_some_and(is_silent), "{result:?}");
        server.restart();
        pull.resume();
        assert!(sh(disk.0, "fsfreeze --unfreeze disk"));
        finish(pull).unwrap();
        assert!(client.has("disk/copy", &contents(&server.path("model"))));
    });
}

#[test]
fn a_folders_copy_notices_its_servers_death_as_soon_as_a_files_does() {
    in_own_network(|| {
        let (host, dying) = (Host::slow_server(), Host::slow_server());
        [&host, &dying].into_iter().for_each(|host| write(host.path("model/more"), 72 * MIB));
        let (mut push, mut pull) = (host.push(&dying, "model", "copy"), host.pull(&dying, "model", "copy"));
        has_begun(&push);
        has_begun(&pull);
        let port = dying.endpoint.address().port();
        let chain = "add table ip cut; add chain ip cut in { type filter hook input priority 0; }";
        let rule = format!("{chain}; add rule ip cut in udp dport {port}-{} drop", port + 1);
        if !Command::new("nft").arg(rule).status().is_ok_and(|status| status.success()) {
            return skip("it needs nft");
        }
        let cut_at = Stopwatch::start();
        assert!(is_silent(&push.wait()) && is_silent(&pull.wait()));
        // Two seconds, and some for a busy host.
        assert!(cut_at.elapsed() < Duration::from_millis(2_900), "{:?}", cut_at.elapsed());
    });
}

#[test]
fn a_pull_finishes_with_its_live_server_though_the_name_has_moved_on() {
    in_own_network(|| {
        let (pair, client) = (Pair::new(), Host::client());
        write(pair.hosts[0].path("folder/weights"), 24 * MIB);
        let slow = builder().link_gbps(0.1).serve(Folder::open(&pair.hosts[0].root).unwrap());
        let _server = slow.bind("127.0.0.2:7500").unwrap();
        let pull = client.endpoint.pull_folder("a.test:7500", "folder", client.path("copy"));
        has_begun(&pull);
        fs::write(&pair.hosts_file, "127.0.0.3 a.test\n").unwrap();
        finish(pull).unwrap();
        assert!(client.has("copy", &contents(&pair.hosts[0].path("folder"))));
    });
}

/// Otherwise it would miss a short life between two drains, and take them for one.
#[test]
fn a_pull_asks_a_draining_source_as_often_as_a_files_pull_does() {
    let (client, server) = (Host::client(), Host::slow_server());
    // In so large a crowd a host joins every five seconds, and does not ask the source for pieces.
    let crowd = postcard::to_vec(&(Vec::<()>::new(), 1_000_usize, usize::MAX / 2)).unwrap();
    let (joined, joins) = std::sync::mpsc::channel();
    let introduce = move |_| Ok(joined.send(()).map(|()| crowd.clone()).unwrap_or_default().into());
    server.endpoint.handle("lanebreak.folder.join", lanebreak::Handler::inline(introduce));
    let mut pull = client.pull(&server, "model", "copy");
    joins.recv().unwrap();
    server.endpoint.drain().wait();
    let result = lanebreak::block_for(std::pin::Pin::new(&mut pull), Duration::from_secs(20));
    assert!(result.expect("it is still waiting").unwrap_err().to_string().contains("shutting down"));
}

#[test]
fn a_pull_ends_if_its_server_always_restarts_before_its_survey_has_ended() {
    let (client, server) = (Host::client(), Host::server(builder()));
    let runs = std::sync::atomic::AtomicU64::new(0);
    let pending = move |_| {
        let details = (runs.fetch_add(1, std::sync::atomic::Ordering::SeqCst), [0_u8; 5]);
        std::thread::sleep(Duration::from_millis(100));
        Ok(postcard::to_vec(&([0_u8, 1], details)).unwrap().into())
    };
    server.endpoint.handle("lanebreak.folder.list", lanebreak::Handler::blocking(pending));
    let mut pull = client.pull(&server, "model", "copy");
    let result = lanebreak::block_for(std::pin::Pin::new(&mut pull), Duration::from_secs(60));
    assert!(matches!(result, Some(Err(TransferError::Changed))), "{result:?}");
}
