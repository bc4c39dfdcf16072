use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use std::{fs, io};

use lanebreak::KEY_FILE_VARIABLE;
use lanebreak_test_support::Stopwatch;
use lanebreak_transfer::{BuilderExt, Draft, Folder, Source, Store};
use rustix::process::Signal;

use crate::address::own_address;
use crate::support::*;

/// At the slow rate, a copy takes 8 s.
const LENGTH: usize = 50_000_000;
const SLOW: &str = "--link-gbps 0.05";

/// Waits until a folder's draft has a few megabytes.
fn wait_for_draft(site: &Site, folder: &str) {
    eventually("a draft grows", || {
        let within = |folder| fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
        let hidden =
            within(site.path(folder)).filter(|path| path.to_string_lossy().contains(".lanebreak-draft-"));
        hidden.flat_map(within).flat_map(within).flat_map(fs::metadata).any(|draft| draft.len() > 5_000_000)
    });
}

#[test]
fn a_file_is_copied_into_folders_at_either_end() {
    let site = Site::new();
    let ((_server, peer), sent) = (site.serve("127.0.0.1:0", ""), site.write_random("file", 3_000_000));
    fs::create_dir(site.path("back")).unwrap();
    assert_says(&site.run(&format!("cp file {peer}/a/"), 0), "copied 3.00 MB");
    site.run(&format!("cp localhost:{}/a/file back", peer.port()), 0);
    assert!(fs::read(site.path("back/file")).unwrap() == sent);
}

#[test]
fn a_copy_by_name_passes_over_a_dead_address() {
    lanebreak_test_support::in_own_network(|| {
        let Some([_, second]) = crate::hosts::name_with_two_addresses() else { return };
        let site = Site::new();
        let (_server, sent) = (site.serve(&second.to_string(), ""), site.write_random("file", 1_000));
        site.run("cp file two.test:7400/a", 0);
        site.run("cp two.test:7400/a back", 0);
        assert!(fs::read(site.path("back")).unwrap() == sent);
    });
}

#[test]
fn mistakes_get_errors_that_say_how_to_mend_them() {
    let site = Site::new();
    let (_server, peer) = site.serve("127.0.0.1:0", "--read-only");
    site.write_random("served/file", 1);
    for (words, advice) in [
        ("cp a b".into(), "HOST:PORT/PATH"),
        (format!("cp absent {peer}/a"), "cannot read absent"),
        (format!("cp served {peer}/a"), "only a regular file"),
        (format!("cp keys {peer}/a"), "read-only"),
        (format!("cp {peer}/absent a"), "no object named \"absent\""),
        (format!("cp {peer}/../keys a"), "inside the served folder"),
        (format!("cp {peer}/file absent/a"), "absent/a: No such file"),
        (format!("cp {peer}/file a --no-key"), "the same LANEBREAK_KEY_FILE"),
        ("ping nonsense".into(), "give HOST:PORT"),
        ("serve absent".into(), "cannot serve absent"),
        ("cache --listen 127.0.0.1:0 --memory 4".into(), "give its unit"),
        (format!("serve served --listen {peer}"), "its port and the next"),
    ] {
        assert_says(&site.run(&words, 1), advice);
    }
}

#[test]
fn a_push_resumes_after_its_server_and_then_its_client_are_killed() {
    let site = Site::new();
    let ((server, peer), sent) =
        (site.serve(&own_address().to_string(), ""), site.write_random("file", LENGTH));
    let mut copy = site.start(&format!("cp file {peer}/file {SLOW} --wait 0"));
    wait_for_draft(&site, "served");
    drop(server);
    let killed = Stopwatch::start();
    assert_says(&copy.wait_for("lanebreak: "), "fallen silent");
    assert!(killed.elapsed() < Duration::from_secs(2), "{:?}", killed.elapsed());
    assert_eq!(copy.wait().code(), Some(1));

    let _server = site.serve(&peer.to_string(), "");
    let copy = site.start(&format!("cp file {peer}/file {SLOW}"));
    std::thread::sleep(Duration::from_millis(300));
    drop(copy);
    assert!(!site.path("served/file").exists());
    assert_says(&site.run(&format!("cp file {peer}/file"), 0), "had arrived before");
    assert!(fs::read(site.path("served/file")).unwrap() == sent);
}

#[test]
fn a_copy_waits_through_an_outage_of_seconds_and_resumes() {
    for is_a_push in [true, false] {
        let (site, [from, to]) = (Site::new(), if is_a_push { [".", "served"] } else { ["served", "."] });
        let (server, peer) = site.serve(&own_address().to_string(), SLOW);
        let sent = site.write_random(&format!("{from}/file"), LENGTH);
        let mut copy = site.start(&if is_a_push {
            format!("cp file {peer}/ {SLOW}")
        } else {
            format!("cp {peer}/file .")
        });
        wait_for_draft(&site, to);
        drop(server);
        assert_says(&copy.wait_for("lanebreak: "), "waiting up to 60 s");
        std::thread::sleep(Duration::from_secs(3));
        let _server = site.serve(&peer.to_string(), "");
        assert_eq!(copy.wait().code(), Some(0));
        assert!(fs::read(site.path(&format!("{to}/file"))).unwrap() == sent);
    }
}

#[test]
fn a_copy_gives_up_after_its_wait_and_does_not_wait_for_a_server_that_has_never_answered() {
    let site = Site::new();
    let ((server, peer), _) =
        (site.serve(&own_address().to_string(), SLOW), site.write_random("file", LENGTH));
    let mut copy = site.start(&format!("cp file {peer}/file --wait 2"));
    wait_for_draft(&site, "served");
    drop(server);
    assert_says(&copy.wait_for("lanebreak: "), "waiting up to 2 s");
    assert_says(&copy.wait_for("lanebreak: "), "fallen silent");
    assert_eq!(copy.wait().code(), Some(1));

    let mut copy = site.start(&format!("cp file {peer}/file"));
    assert_says(&copy.wait_for("lanebreak: "), "fallen silent");
    assert_eq!(copy.wait().code(), Some(1));
}

#[test]
fn a_push_that_was_frozen_over_a_restart_does_not_replace_a_later_one() {
    let site = Site::new();
    let (server, peer) = site.serve(&own_address().to_string(), "");
    let (_, later) = (site.write_random("earlier", LENGTH), site.write_random("later", 1_000));
    let mut earlier = site.start(&format!("cp earlier {peer}/file {SLOW}"));
    wait_for_draft(&site, "served");
    earlier.signal(Signal::STOP);
    site.run(&format!("cp later {peer}/file"), 0);
    drop(server);
    let _server = site.serve(&peer.to_string(), "");
    earlier.signal(Signal::CONT);
    assert_says(&earlier.wait_for("lanebreak: "), "replaced after this push began");
    assert_eq!(earlier.wait().code(), Some(1));
    assert!(fs::read(site.path("served/file")).unwrap() == later);
}

#[test]
fn a_push_that_is_run_again_does_not_replace_a_later_one_until_it_has_said_so() {
    let site = Site::new();
    let (_server, peer) = site.serve("127.0.0.1:0", "");
    let (earlier, later) = (site.write_random("earlier", LENGTH), site.write_random("later", 1_000));
    let first_run = site.start(&format!("cp earlier {peer}/file {SLOW}"));
    wait_for_draft(&site, "served");
    drop(first_run);
    site.run(&format!("cp later {peer}/file"), 0);
    assert_says(&site.run(&format!("cp earlier {peer}/file"), 1), "now starts a new one");
    assert!(fs::read(site.path("served/file")).unwrap() == later);
    site.run(&format!("cp earlier {peer}/file"), 0);
    assert!(fs::read(site.path("served/file")).unwrap() == earlier);
}

#[test]
fn a_pull_fails_within_two_seconds_of_its_server_freezing_and_resumes() {
    let site = Site::new();
    let ((server, peer), sent) = (site.serve("127.0.0.1:0", SLOW), site.write_random("served/file", LENGTH));
    let mut copy = site.start(&format!("cp {peer}/file file --wait 0"));
    wait_for_draft(&site, ".");
    server.signal(Signal::STOP);
    let stopped = Stopwatch::start();
    assert_says(&copy.wait_for("lanebreak: "), "fallen silent");
    assert!(stopped.elapsed() < Duration::from_secs(2), "{:?}", stopped.elapsed());
    assert!(!site.path("file").exists());

    let (_server, peer) = site.serve("127.0.0.1:0", "");
    assert_says(&site.run(&format!("cp {peer}/file file"), 0), "had arrived before");
    assert!(fs::read(site.path("file")).unwrap() == sent);
}

/// A store or a draft whose commit counts one step as it begins, waits for the test's, and counts a third as it ends.
struct InSteps<T>(Arc<AtomicUsize>, T);

impl Store for InSteps<Folder> {
    fn source(&self, name: &str) -> io::Result<Source> {
        self.1.source(name)
    }

    fn draft(&self, name: &str, length: u64) -> io::Result<Box<dyn Draft>> {
        Ok(Box::new(InSteps(self.0.clone(), self.1.draft(name, length)?)))
    }
}

impl Draft for InSteps<Box<dyn Draft>> {
    fn held(&self) -> u64 {
        self.1.held()
    }

    fn read_at(&mut self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.1.read_at(offset, into)
    }

    fn write_at(&mut self, offset: u64, piece: &[u8]) -> io::Result<()> {
        self.1.write_at(offset, piece)
    }

    fn commit(self: Box<Self>) -> io::Result<()> {
        let Self(steps, draft) = *self;
        steps.store(1, SeqCst);
        eventually("the commit may go on", || steps.load(SeqCst) == 2);
        let result = draft.commit();
        steps.store(3, SeqCst);
        result
    }
}

#[test]
fn a_push_that_is_interrupted_in_its_commit_replaces_nothing_afterwards() {
    for (interrupts, signal) in [("--default-signal=INT", Signal::INT), ("--ignore-signal=INT", Signal::TERM)]
    {
        let (site, steps) = (Site::new(), Arc::<AtomicUsize>::default());
        let (old, _) = (site.write_random("served/file", 10), site.write_random("file", 20));
        let store = InSteps(steps.clone(), Folder::open(site.path("served")).unwrap());
        let server = site.builder().serve(store).bind("127.0.0.1:0").unwrap();
        let key_file = format!("{KEY_FILE_VARIABLE}=keys");
        let words = [interrupts, &key_file, LANEBREAK, "cp", "file", &format!("{}/file", server.address())];
        let mut copy = Process::start(Command::new("env").args(words).current_dir(site.path(".")));
        eventually("the commit begins", || steps.load(SeqCst) == 1);
        copy.signal(Signal::INT);
        if signal == Signal::TERM {
            std::thread::sleep(Duration::from_millis(50));
            copy.signal(signal);
        }
        assert_eq!(copy.wait().signal(), Some(signal.as_raw()));
        steps.store(2, SeqCst);
        eventually("the commit ends", || steps.load(SeqCst) == 3);
        assert!(fs::read(site.path("served/file")).unwrap() == old, "it was replaced afterwards");
    }
}

/// Tries are made slow here by stopping `cp`, as its own disk could.
#[test]
fn tries_that_take_long_do_not_renew_a_copys_wait() {
    let site = Site::new();
    let ((server, peer), _) =
        (site.serve(&own_address().to_string(), SLOW), site.write_random("file", LENGTH));
    let mut copy = site.start(&format!("cp file {peer}/file --wait 3"));
    wait_for_draft(&site, "served");
    drop(server);
    assert_says(&copy.wait_for("lanebreak: "), "waiting up to 3 s");
    copy.signal(Signal::STOP);
    std::thread::sleep(Duration::from_secs(4));
    copy.signal(Signal::CONT);
    assert_says(&copy.wait_for("lanebreak: "), "fallen silent");
    assert_eq!(copy.wait().code(), Some(1));
}

#[test]
fn a_copy_waits_for_a_server_that_dies_after_it_has_only_told_it_to_wait() {
    let (site, asked) = (Site::new(), Arc::<AtomicUsize>::default());
    for (method, flag) in [("lanebreak.transfer", ""), ("lanebreak.folder.list", "-r")] {
        let (counted, before) = (asked.clone(), asked.load(SeqCst));
        let busy = lanebreak::Handler::inline(move |_| {
            counted.fetch_add(1, SeqCst);
            Err(lanebreak::Status::new(429, "busy").into())
        });
        let server = site.builder().handle(method, busy).bind(own_address()).unwrap();
        let mut copy = site.start(&format!("cp {flag} {}/model .", server.address()));
        eventually("it asks again", || asked.load(SeqCst) >= before + 2);
        server.close();
        assert_says(&copy.wait_for("lanebreak: "), "waiting up to 60 s");
    }
}

#[test]
fn as_a_containers_first_process_a_copy_exits_on_sigterm() {
    lanebreak_test_support::in_own_network(|| {
        let site = Site::new();
        let ((_server, peer), _) = (site.serve("127.0.0.1:0", ""), site.write_random("file", LENGTH));
        let mut command = Command::new("unshare");
        command.args([
            "--pid",
            "sh",
            "-c",
            &format!("\"$0\" cp file {peer}/ {SLOW} & echo pid $! >&2; wait $!"),
            LANEBREAK,
        ]);
        let mut shell = Process::start(command.current_dir(site.path(".")).env(KEY_FILE_VARIABLE, "keys"));
        let pid = rustix::process::Pid::from_raw(shell.wait_for("pid ").parse().unwrap()).unwrap();
        wait_for_draft(&site, "served");
        rustix::process::kill_process(pid, Signal::TERM).unwrap();
        assert_eq!(shell.wait().code(), Some(143));
    });
}

#[test]
fn a_copy_waits_for_the_server_that_has_answered_though_its_name_has_another() {
    lanebreak_test_support::in_own_network(|| {
        let Some([first, second]) = crate::hosts::name_with_two_addresses() else { return };
        let site = Site::new();
        let ((server, _), sent) = (site.serve(&first.to_string(), ""), site.write_random("file", LENGTH / 2));
        let _other =
            site.builder().serve(lanebreak_transfer::MemoryStore::new(1 << 30)).bind(second).unwrap();
        let mut copy = site.start(&format!("cp file two.test:7400/ {SLOW}"));
        wait_for_draft(&site, "served");
        server.signal(Signal::STOP);
        assert_says(&copy.wait_for("lanebreak: "), "waiting up to 60 s");
        server.signal(Signal::CONT);
        assert_eq!(copy.wait().code(), Some(0));
        assert!(fs::read(site.path("served/file")).unwrap() == sent);
    });
}

#[test]
fn a_copy_is_not_confirmed_at_an_address_that_its_name_has_lost() {
    lanebreak_test_support::in_own_network(|| {
        let site = Site::new();
        let Some([first, _]) = crate::hosts::name_with_two_addresses() else { return };
        let (server, _) = site.serve(&first.to_string(), "");
        site.write_random("file", LENGTH);
        let mut copy = site.start(&format!("cp file two.test:7400/ --wait 4 {SLOW}"));
        wait_for_draft(&site, "served");
        copy.signal(Signal::STOP);
        drop(server);
        // This is the test's own file, which was mounted above.
        fs::write("/etc/hosts", "127.0.0.8 two.test\n127.0.0.9 two.test\n").unwrap();
        let store = lanebreak_transfer::MemoryStore::new(1 << 30);
        let _stranger = site.builder().serve(store.clone()).bind(first).unwrap();
        copy.signal(Signal::CONT);
        assert_eq!(copy.wait().code(), Some(1));
        assert!(store.get("file").is_none());
    });
}

/// A push's server is paused. `hosts` are what its name has at first, during the pause, and some time after it.
fn push_through_a_pause(hosts: [&[usize]; 3]) {
    lanebreak_test_support::in_own_network(|| {
        let Some(addresses) = crate::hosts::name_with_two_addresses() else { return };
        let lines = |nth: usize| {
            String::from_iter(hosts[nth].iter().map(|&it| format!("{} two.test\n", addresses[it].ip())))
        };
        // This is the test's own file, which was mounted above.
        let publish = |nth| fs::write("/etc/hosts", lines(nth)).unwrap();
        let (site, store) = (Site::new(), lanebreak_transfer::MemoryStore::new(1 << 30));
        let (server, _) = site.serve(&addresses[0].to_string(), "");
        let (sent, _other) =
            (site.write_random("file", LENGTH / 2), site.builder().serve(store).bind(addresses[1]).unwrap());
        publish(0);
        let mut copy = site.start(&format!("cp file two.test:7400/ {SLOW}"));
        wait_for_draft(&site, "served");
        server.signal(Signal::STOP);
        publish(1);
        assert_says(&copy.wait_for("lanebreak: "), "waiting up to 60 s");
        server.signal(Signal::CONT);
        std::thread::sleep(Duration::from_secs(4));
        publish(2);
        assert_eq!(copy.wait().code(), Some(0));
        assert!(fs::read(site.path("served/file")).unwrap() == sent);
    });
}

#[test]
fn a_copy_keeps_to_its_server_though_its_name_gains_another() {
    push_through_a_pause([&[0], &[0, 1], &[0, 1]]);
}

#[test]
fn a_copy_waits_for_its_server_to_be_back_in_its_name() {
    push_through_a_pause([&[0, 1], &[1], &[0, 1]]);
}

#[test]
fn a_copy_that_has_waited_for_its_name_does_not_believe_what_a_stranger_said_meanwhile() {
    lanebreak_test_support::in_own_network(|| {
        let Some([first, _]) = crate::hosts::name_with_two_addresses() else { return };
        let (site, hosts) = (Site::new(), fs::read("/etc/hosts").unwrap());
        let (server, _) = site.serve(&first.to_string(), "");
        site.write_random("file", LENGTH / 2);
        let mut copy = site.start(&format!("cp file two.test:7400/ {SLOW}"));
        wait_for_draft(&site, "served");
        // This is the test's own file, which was mounted above.
        fs::write("/etc/hosts", "127.0.0.8 two.test\n127.0.0.9 two.test\n").unwrap();
        drop(server);
        let (asked, is_asked) = std::sync::mpsc::channel();
        // It knows no ticket, and refuses to begin anew.
        let refuse = lanebreak::Handler::inline(move |request: lanebreak::Request| {
            let begins = request.body()[0] == 3 && asked.send(()).is_ok();
            Err(lanebreak::Status::new(if begins { 500 } else { 412 }, "a stranger").into())
        });
        let stranger = site.builder().handle("lanebreak.transfer", refuse).bind(first).unwrap();
        is_asked.recv_timeout(Duration::from_secs(20)).unwrap();
        std::thread::sleep(Duration::from_secs(4));
        lanebreak_transfer::EndpointExt::replace_store(
            &stranger,
            lanebreak_transfer::Folder::open(site.path("served")).unwrap(),
        );
        fs::write("/etc/hosts", hosts).unwrap();
        assert_eq!(copy.wait().code(), Some(0));
    });
}
