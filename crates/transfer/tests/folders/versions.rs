//! Resuming, earlier versions, and folders that change.

use std::os::unix::fs::{FileExt, symlink};

use lanebreak_test_support::in_own_network;

use super::*;

#[test]
fn only_what_an_earlier_version_lacks_is_moved() {
    let (client, server, archive) = (Host::client(), Host::server(builder()), Host::server(builder()));
    for (name, bytes) in [("base", 9 * MIB), ("adapter", 2 * MIB), ("config", 100), ("tokens", 200)] {
        write(server.path(&format!("model/{name}")), bytes);
    }
    finish(client.pull(&server, "model", "step-1")).unwrap();
    finish(client.push(&archive, "step-1", "step-1")).unwrap();
    write(server.path("model/adapter"), 2 * MIB);
    write(server.path("model/config"), 100);
    let before = client.endpoint.stats().counters.bulk_bytes_received;
    for progress in
        [finish(client.pull(&server, "model", "step-2")), finish(client.push(&archive, "step-2", "step-2"))]
    {
        assert_eq!(progress.unwrap().resumed_bytes, 9 * MIB as u64 + 200);
    }
    assert!(client.endpoint.stats().counters.bulk_bytes_received - before < 9 * MIB as u64);
    let new = contents(&server.path("model"));
    assert!(client.has("step-2", &new) && archive.has("step-2", &new) && !client.has("step-1", &new));
}

#[test]
fn a_cancelled_pull_shows_nothing_and_resumes_from_a_draft_that_it_does_not_trust() {
    let (client, server) = (Host::client(), Host::slow_server());
    let pull = client.pull(&server, "model", "copy");
    eventually("half arrives", || pull.progress().done_bytes >= 12 * MIB as u64);
    pull.cancel();
    assert!(matches!(finish(pull), Err(TransferError::Cancelled)));
    let [draft] = &names(&client.path(""))[..] else { panic!("there is one draft") };
    let file = fs::File::options().write(true).open(client.path(&format!("{draft}/folder/shard-0"))).unwrap();
    file.write_all_at(&vec![1; 2 * MIB], 0).unwrap();
    assert!(finish(client.pull(&server, "model", "copy")).unwrap().resumed_bytes >= 10 * MIB as u64);
    assert!(client.has("copy", &contents(&server.path("model"))));
    assert_eq!(names(&client.path("")), ["copy"]);
}

#[test]
fn a_draft_that_loses_a_file_is_never_committed() {
    let (client, server) = (Host::client(), Host::slow_server());
    let pull = client.pull(&server, "model", "copy");
    has_begun(&pull);
    fs::remove_file(client.path(&format!("{}/folder/shard-0", names(&client.path(""))[0]))).unwrap();
    assert!(finish(pull).is_err() && !client.path("copy").exists());
    finish(client.pull(&server, "model", "copy")).unwrap();
    assert!(client.has("copy", &contents(&server.path("model"))));
    assert_eq!(names(&client.path("")), ["copy"]);
}

#[test]
fn a_folder_that_is_replaced_during_a_pull_arrives_as_the_pinned_version_alone() {
    let (client, server) = (Host::client(), Host::slow_server());
    (0..5).for_each(|shard| write(server.path(&format!("next/shard-{shard}")), 6 * MIB));
    let pull = client.pull(&server, "model", "copy");
    has_begun(&pull);
    let (here, swap) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
    rustix::fs::renameat_with(here, server.path("model"), here, server.path("next"), swap).unwrap();
    finish(pull).unwrap();
    assert!(client.has("copy", &contents(&server.path("next"))));
    assert_eq!(names(&client.path("")), ["copy"]);
}

#[test]
fn a_link_that_is_switched_disturbs_no_pull_that_has_begun() {
    let (client, server) = (Host::client(), Host::slow_server());
    write(server.path("next/shard-0"), 10);
    symlink("model", server.path("latest")).unwrap();
    let pull = client.pull(&server, "latest", "old");
    has_begun(&pull);
    fs::remove_file(server.path("latest")).unwrap();
    symlink("next", server.path("latest")).unwrap();
    finish(client.pull(&server, "latest", "new")).unwrap();
    finish(pull).unwrap();
    assert!(
        client.has("old", &contents(&server.path("model")))
            && client.has("new", &contents(&server.path("next")))
    );
}

#[test]
fn a_pull_and_a_push_outlast_a_restart_of_their_server() {
    let (client, mut server) = (Host::client(), Host::slow_server());
    let (sent, pull) = (contents(&server.path("model")), client.pull(&server, "model", "copy"));
    has_begun(&pull);
    server.restart();
    finish(pull).unwrap();
    assert!(client.has("copy", &sent));

    let mut archive = Host::server(builder().link_gbps(0.2));
    let push = client.push(&archive, "copy", "kept");
    has_begun(&push);
    assert!(!archive.path("kept").exists());
    archive.restart();
    assert!(finish(push).unwrap().resumed_bytes >= 2 * MIB as u64);
    assert!(archive.has("kept", &sent));
}

#[test]
fn a_push_whose_file_changes_or_that_is_cancelled_commits_nothing() {
    let (client, archive) = (Host::slow_server(), Host::server(builder()));
    let push = client.push(&archive, "model", "kept");
    has_begun(&push);
    fs::File::options()
        .write(true)
        .open(client.path("model/shard-3"))
        .unwrap()
        .write_all_at(b"changed", 0)
        .unwrap();
    assert!(matches!(finish(push), Err(TransferError::Changed)));
    let push = client.push(&archive, "model", "other");
    has_begun(&push);
    push.cancel();
    assert!(!push.may_have_committed() && matches!(finish(push), Err(TransferError::Cancelled)));
    assert!(names(&archive.path("")).iter().all(|name| name.starts_with(".lanebreak-draft-")));
}

#[test]
fn a_pull_that_resumes_keeps_to_where_its_link_led_while_that_exists() {
    for (is_pruned, expected) in [(false, "model"), (true, "next")] {
        let (client, mut server) = (Host::client(), Host::slow_server());
        write(server.path("next/shard-0"), 10);
        symlink(server.path("model"), server.path("latest")).unwrap();
        let pull = client.pull(&server, "latest", "copy");
        has_begun(&pull);
        fs::remove_file(server.path("latest")).unwrap();
        symlink("next", server.path("latest")).unwrap();
        if is_pruned {
            fs::rename(server.path("model"), server.path("trash")).unwrap();
        }
        server.restart();
        finish(pull).unwrap();
        assert!(client.has("copy", &contents(&server.path(expected))));
    }
}

#[test]
fn a_pull_of_another_version_to_the_same_name_spoils_nothing() {
    let (client, [server, other]) = (Host::client(), [(); 2].map(|()| Host::slow_server()));
    let first = client.pull(&server, "model", "copy");
    has_begun(&first);
    let second = client.pull(&other, "model", "copy");
    has_begun(&second);
    second.cancel();
    finish(first).unwrap();
    assert!(finish(second).is_err() && client.has("copy", &contents(&server.path("model"))));
    assert_eq!(names(&client.path("")), ["copy"]);
}

#[test]
fn an_old_draft_makes_way_on_a_disk_that_has_room_for_one_copy() {
    in_own_network(|| {
        let (client, server) = (Host::client(), Host::slow_server());
        let mount = ["-t", "tmpfs", "-o", "size=26m", "tmpfs"];
        assert!(
            std::process::Command::new("mount").args(mount).arg(client.path("")).status().unwrap().success()
        );
        let pull = client.pull(&server, "model", "copy");
        eventually("most arrives", || pull.progress().done_bytes >= 16 * MIB as u64);
        pull.cancel();
        finish(pull).unwrap_err();
        write(server.path("model/config"), 10);
        finish(client.pull(&server, "model", "copy")).unwrap();
        assert!(client.has("copy", &contents(&server.path("model"))));
    });
}

#[test]
#[allow(unsafe_code)]
fn a_change_in_shared_memory_that_moves_no_time_is_a_new_version() {
    let (client, server) =
        (Host::client(), Host { root: TempDir::new_in("/dev/shm").unwrap(), ..Host::client() });
    server.endpoint.replace_store(Folder::open(&server.root).unwrap());
    write(server.path("model/weights"), MIB);
    finish(client.pull(&server, "model", "old")).unwrap();
    let file = fs::File::options().read(true).write(true).open(server.path("model/weights")).unwrap();
    // SAFETY: nothing else uses the file meanwhile.
    let mut map = unsafe { memmap2::MmapMut::map_mut(&file) }.unwrap();
    map[0] = !std::hint::black_box(map[0]);
    drop((map, file));
    finish(client.pull(&server, "model", "new")).unwrap();
    assert!(client.has("new", &contents(&server.path("model"))));
}

#[test]
fn no_file_in_shared_memory_stays_open_after_its_push_has_ended_or_its_server_has_closed() {
    let [client, server] =
        [(); 2].map(|()| Host { root: TempDir::new_in("/dev/shm").unwrap(), ..Host::client() });
    let open_files = |host: &Host| {
        let targets =
            fs::read_dir("/proc/self/fd").unwrap().filter_map(|it| fs::read_link(it.unwrap().path()).ok());
        targets.filter(|target| target.starts_with(host.path("model"))).count()
    };
    // They would be closed anyway after 12 s.
    let are_soon_closed = |host: &Host| {
        let began = Instant::now();
        eventually("the files are closed", || open_files(host) == 0);
        began.elapsed() < Duration::from_secs(6)
    };
    server.endpoint.replace_store(Folder::open(&server.root).unwrap());
    (0..20).for_each(|shard| write(client.path(&format!("model/{shard}")), 100));
    finish(client.push(&server, "model", "model")).unwrap();
    assert!(are_soon_closed(&client));
    finish(client.pull(&server, "model", "copy")).unwrap();
    finish(client.endpoint.pull(server.endpoint.address(), "model/0")).unwrap();
    assert!(open_files(&server) >= 20);
    server.endpoint.close();
    assert!(are_soon_closed(&server));
}

#[test]
fn blocks_are_taken_from_a_file_that_has_since_got_a_new_header_and_grown() {
    let (client, server) = (Host::client(), Host::server(builder()));
    write(server.path("model/weights"), 6 * MIB);
    finish(client.pull(&server, "model", "step-1")).unwrap();
    let file = fs::File::options().write(true).open(server.path("model/weights")).unwrap();
    [0, 6 * MIB as u64].into_iter().for_each(|offset| file.write_all_at(b"changed", offset).unwrap());
    drop(file);
    assert_eq!(finish(client.pull(&server, "model", "step-2")).unwrap().resumed_bytes, 5 * MIB as u64);
    assert!(client.has("step-2", &contents(&server.path("model"))));
}

#[test]
fn a_folder_that_is_replaced_by_a_much_smaller_one_arrives_as_that_if_its_version_was_overwritten() {
    let (client, server) = (Host::client(), Host::server(builder().link_gbps(0.1)));
    (0..4).for_each(|shard| write(server.path(&format!("model/shard-{shard}")), 6 * MIB));
    write(server.path("next/shard-0"), MIB);
    let pull = client.pull(&server, "model", "copy");
    has_begun(&pull);
    let (here, swap) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
    rustix::fs::renameat_with(here, server.path("model"), here, server.path("next"), swap).unwrap();
    fs::write(server.path("next/shard-3"), "").unwrap();
    finish(pull).unwrap();
    assert!(client.has("copy", &contents(&server.path("model"))));
}
