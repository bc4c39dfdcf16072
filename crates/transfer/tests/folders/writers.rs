//! Files whose writers no lease shows, since they are another user's.

use std::io::Write;
use std::os::unix::fs::PermissionsExt;

use lanebreak_test_support::{expect_failure, in_own_process, skip};
use lanebreak_transfer::Source;

use super::*;

/// The guide's.
const SETTLING_TIME: Duration = Duration::from_secs(5);

/// Runs `test` as a user who gets no lease on `model/shard` of the server's. It is given that file's writer.
#[allow(unsafe_code)]
fn with_another_users_writer(test: impl FnOnce(&Host, &fs::File)) {
    in_own_process(|| {
        let root = TempDir::new_in("/var/tmp").unwrap();
        fs::set_permissions(&root, fs::Permissions::from_mode(0o777)).unwrap();
        fs::create_dir(root.path().join("model")).unwrap();
        let writer = fs::File::create_new(root.path().join("model/shard")).unwrap();
        (0..200).for_each(|number| write(root.path().join(format!("spare-{number}")), 0));
        let spares = fs::read_dir(&root).unwrap().map(|entry| entry.unwrap().path());
        spares.for_each(|path| fs::set_permissions(path, fs::Permissions::from_mode(0o777)).unwrap());
        // SAFETY: it takes no pointer.
        let act_as = |user| unsafe { libc::seteuid(user) == 0 };
        if !act_as(65_534) {
            return skip("it needs root");
        }
        let server = Host { root, ..Host::client() };
        server.endpoint.replace_store(Folder::open(&server.root).unwrap());
        test(&server, &writer);
        act_as(0);
    });
}

/// Pushes and pulls the shard, alone and in its folder. `meanwhile` runs once all have arrived. Gives the copies that were confirmed.
fn copies(server: &Host, meanwhile: impl FnOnce()) -> Vec<String> {
    let (other, source) = (Host::server(builder()), Source::file(server.path("model/shard")).unwrap());
    let pull = other.pull(server, "model", "pulled folder");
    let others = [
        (server.push(&other, "model", "pushed folder"), "pushed folder/shard"),
        (server.endpoint.push(other.endpoint.address(), "pushed", source), "pushed"),
        (
            other.endpoint.pull_to_file(server.endpoint.address(), "model/shard", other.path("pulled")),
            "pulled",
        ),
    ];
    eventually("all arrive", || {
        pull.progress().done_bytes > 0 && others.iter().all(|(it, _)| it.progress().done_bytes > 0)
    });
    meanwhile();
    let results = others.into_iter().map(|(it, copy)| (finish(it), copy));
    let results = results.chain([(finish(pull), "pulled folder/shard")]);
    let confirmed = results.filter(|(result, _)| !matches!(result, Err(TransferError::Changed)));
    confirmed
        .map(|(result, copy)| result.map(|_| fs::read_to_string(other.path(copy)).unwrap()).unwrap())
        .collect()
}

#[test]
fn a_file_whose_writer_goes_on_after_a_pause_is_pulled_whole_and_fails_its_push() {
    with_another_users_writer(|server, mut writer| {
        writer.write_all(b"one half").unwrap();
        let copies = copies(server, || {
            std::thread::sleep(SETTLING_TIME / 10);
            writer.write_all(b" and the other").unwrap();
        });
        assert_eq!(copies, ["one half and the other"; 2]);
    });
}

#[test]
fn a_file_whose_writer_pauses_for_long_is_not_delivered_in_part() {
    with_another_users_writer(|server, mut writer| {
        let began = Instant::now();
        writer.write_all(b"one half").unwrap();
        let copies = copies(server, || ());
        assert!(began.elapsed() > SETTLING_TIME * 9 / 10 && copies.iter().all(|copy| copy == "one half"));
        expect_failure("bug-another-users-idle-writer-goes-unnoticed", "half a file", || {
            assert!(copies.is_empty(), "half a file was delivered");
        });
    });
}

#[test]
fn a_file_that_is_replaced_too_often_to_settle_is_delivered() {
    with_another_users_writer(|server, _| {
        let publish = |number: usize| {
            let spare = server.path(&format!("spare-{number}"));
            fs::write(&spare, "whole").and_then(|()| fs::rename(spare, server.path("status"))).unwrap();
        };
        publish(0);
        let (client, mut numbers) = (Host::client(), 1..200);
        let mut pull = client.endpoint.pull(server.endpoint.address(), "status");
        let result = numbers.find_map(|number| {
            std::thread::sleep(SETTLING_TIME / 10);
            publish(number);
            pull.try_result()
        });
        assert_eq!(result.unwrap().unwrap(), "whole");
    });
}

#[test]
fn a_backup_by_hard_links_fails_no_push_of_another_users_file() {
    with_another_users_writer(|host, _| {
        let (archive, source) = (Host::server(builder()), Source::file(host.path("spare-0")).unwrap());
        fs::hard_link(host.path("spare-0"), host.path("backup")).unwrap();
        finish(host.endpoint.push(archive.endpoint.address(), "copy", source)).unwrap();
        assert!(archive.path("copy").exists());
    });
}

#[test]
fn a_folder_with_another_users_live_log_is_copied() {
    with_another_users_writer(|host, _| {
        fs::create_dir(host.path("run")).unwrap();
        fs::rename(host.path("spare-0"), host.path("run/log")).unwrap();
        let archive = Host::server(builder());
        let result = crate::logs::amid_steady_writes(&host.path("run/log"), b"line\n", |name| {
            host.push(&archive, "run", name)
        });
        assert!(matches!(result, Ok(()) | Err(TransferError::Changed)), "{result:?}");
        expect_failure("bug-a-folder-that-never-rests-cannot-be-copied", "Changed", || result.unwrap());
    });
}

/// Such a puller reads a file twice only if its offer ends with that flag.
#[test]
#[allow(unsafe_code)]
fn a_writer_through_a_map_shows_though_its_pages_were_dirty_long_before() {
    with_another_users_writer(|server, writer| {
        writer.set_len(8).unwrap();
        // SAFETY: nobody shortens the file.
        let mut map = unsafe { memmap2::MmapMut::map_mut(writer) }.unwrap();
        map.copy_from_slice(b"one ....");
        std::thread::sleep(SETTLING_TIME);
        let copies = copies(server, || {
            std::thread::sleep(SETTLING_TIME / 10);
            map.copy_from_slice(b"one more");
        });
        assert_eq!(copies, ["one more"; 2]);
    });
}
