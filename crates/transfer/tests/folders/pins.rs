//! A pull delivers one whole version, or fails as `Changed`.

use lanebreak_test_support::in_own_process;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::changes::sender;
use super::*;

fn open_files_in(folder: &Path) -> usize {
    let targets = fs::read_dir("/proc/self/fd").unwrap().flat_map(|it| fs::read_link(it.unwrap().path()));
    targets.filter(|target| target.starts_with(folder) && target != folder).count()
}

#[test]
fn a_pull_delivers_its_whole_version_though_the_folder_is_being_removed() {
    for line in ["rm model/shard-3", "rm model/*", "rm -r model", "mv model away"] {
        let (client, server) = (Host::client(), sender());
        let (whole, pull) = (contents(&server.path("model")), client.pull(&server, "model", "copy"));
        has_begun(&pull);
        assert!(sh(server.root.path(), line));
        finish(pull).unwrap();
        assert!(client.has("copy", &whole), "{line}");
    }
}

#[test]
fn a_crowd_gets_its_whole_version_though_the_folder_is_removed() {
    let (hosts, server) = ([(); 4].map(|()| Host::client()), sender());
    let whole = contents(&server.path("model"));
    let pulls = hosts.each_ref().map(|host| host.pull(&server, "model", "copy"));
    pulls.iter().for_each(has_begun);
    fs::remove_dir_all(server.path("model")).unwrap();
    for (pull, host) in pulls.into_iter().zip(&hosts) {
        finish(pull).unwrap();
        assert!(host.has("copy", &whole));
    }
}

#[test]
fn pulls_of_two_versions_of_one_name_each_get_their_own() {
    let (hosts, server) = ([(); 2].map(|()| Host::client()), sender());
    (0..4).for_each(|shard| write(server.path(&format!("next/shard-{shard}")), 3 * MIB));
    write(server.path("model/shard-4"), 24 * MIB);
    let versions = ["model", "next"].map(|name| contents(&server.path(name)));
    let first = hosts[0].pull(&server, "model", "copy");
    has_begun(&first);
    assert!(sh(server.root.path(), "mv model old && mv next model && rm -r old"));
    let second = hosts[1].pull(&server, "model", "copy");
    has_begun(&second);
    assert!(sh(server.root.path(), "rm -r model"));
    finish(first).and(finish(second)).unwrap();
    assert!(hosts[0].has("copy", &versions[0]) && hosts[1].has("copy", &versions[1]));
}

/// The pull's version was a save in progress.
#[test]
fn a_version_whose_folder_gains_a_file_and_is_then_removed_is_not_delivered() {
    let (client, server) = (Host::client(), sender());
    write(server.path("model/shard-4"), 24 * MIB);
    let pull = client.pull(&server, "model", "copy");
    has_begun(&pull);
    write(server.path("model/index"), 10);
    eventually("most arrives", || pull.progress().done_bytes >= 36 * MIB as u64);
    assert!(sh(server.root.path(), "rm model/index model/shard-3"));
    let result = finish(pull);
    assert!(matches!(result, Err(TransferError::Changed)), "{result:?}");
}

#[test]
fn a_folder_with_too_many_files_to_pin_is_pulled_and_fails_as_changed_if_it_loses_one() {
    in_own_process(|| {
        setrlimit(Resource::Nofile, Rlimit { current: Some(1_024), ..getrlimit(Resource::Nofile) }).unwrap();
        let (client, server) = (Host::client(), sender());
        (0..300).for_each(|number| write(server.path(&format!("model/small/{number}")), 10));
        let pull = client.pull(&server, "model", "copy");
        has_begun(&pull);
        assert!(open_files_in(&server.path("model")) < 300);
        fs::remove_file(server.path("model/small/99")).unwrap();
        let result = finish(pull);
        assert!(matches!(result, Err(TransferError::Changed)), "{result:?}");
        finish(client.pull(&server, "model", "copy")).unwrap();
        assert!(client.has("copy", &contents(&server.path("model"))));
    });
}

#[test]
fn a_source_closes_its_files_once_nobody_pulls_them_and_opens_them_for_the_next_pull() {
    let (client, server) = (Host::client(), sender());
    let (whole, pull) = (contents(&server.path("model")), client.pull(&server, "model", "first"));
    has_begun(&pull);
    assert!(open_files_in(&server.path("model")) >= 4);
    pull.cancel();
    eventually("the files are closed", || open_files_in(&server.path("model")) == 0);
    let pull = client.pull(&server, "model", "second");
    has_begun(&pull);
    fs::remove_dir_all(server.path("model")).unwrap();
    finish(pull).unwrap();
    assert!(client.has("second", &whole));
}

#[test]
fn a_push_of_a_folder_that_is_being_removed_fails_as_changed() {
    for line in ["rm model/shard-0", "rm model/shard-3", "rm -r model"] {
        let (client, archive) = (sender(), Host::server(builder()));
        let push = client.push(&archive, "model", "kept");
        has_begun(&push);
        assert!(sh(client.root.path(), line));
        let result = finish(push);
        assert!(matches!(result, Err(TransferError::Changed)), "{line}: {result:?}");
        assert!(!archive.path("kept").exists());
    }
}
