//! Servers that come back before their volumes.

use lanebreak_test_support::{expect_failure, in_own_network, skip};

use super::*;

/// Its server restarts in the middle of `copy`, without the volume that was at `model/rank1`.
fn without_its_volume<T: Send + 'static>(copy: impl FnOnce(&Host, &Host) -> Transfer<T>) -> TransferError {
    let (client, mut server) = (Host::slow_server(), Host::slow_server());
    for name in ["volume/shard", "volume/config", "model/rank1/config", "model/rank1/shard"] {
        write(server.path(name), 1_000);
    }
    assert!(sh(server.root.path(), "mount --bind volume model/rank1"));
    let mut copy = copy(&client, &server);
    has_begun(&copy);
    server.endpoint.close();
    assert!(matches!(copy.wait(), Err(TransferError::Silent { .. })));
    assert!(sh(server.root.path(), "umount -l model/rank1"));
    server.restart();
    copy.resume();
    finish(copy).unwrap_err()
}

#[test]
fn a_pull_takes_no_bare_mount_point_though_that_has_the_volumes_names() {
    in_own_network(|| {
        let error = without_its_volume(|client, server| client.pull(server, "model", "copy"));
        assert!(matches!(error, TransferError::Changed), "{error}");
    });
}

#[test]
fn no_push_goes_on_under_a_bare_mount_point() {
    in_own_network(|| {
        let name = "model/rank1/job/new";
        for error in [
            without_its_volume(|client, server| client.push(server, "model", name)),
            without_its_volume(|client, server| {
                client.endpoint.push(server.endpoint.address(), name, vec![7; 48 * MIB])
            }),
        ] {
            assert!(error.to_string().contains("no longer mounted"), "{error}");
        }
    });
}

#[test]
fn no_push_goes_on_in_a_served_folder_that_was_within_a_volume() {
    in_own_network(|| {
        let (client, server) = (Host::slow_server(), Host::client());
        assert!(sh(server.root.path(), "mkdir -p volume/a/b disk/a/b && mount --bind volume disk"));
        let serve = || server.endpoint.replace_store(Folder::open(server.path("disk/a/b")).unwrap());
        serve();
        let mut push = client.push(&server, "model", "copy");
        has_begun(&push);
        push.cancel();
        push.wait().unwrap_err();
        assert!(sh(server.root.path(), "umount -l disk"));
        serve();
        push.resume();
        assert!(push.wait().unwrap_err().to_string().contains("no longer mounted"));
    });
}

#[test]
fn a_folder_that_has_lost_a_file_is_not_taken_after_a_restart_though_it_has_grown() {
    let (client, mut server) = (Host::client(), Host::slow_server());
    let mut pull = client.pull(&server, "model", "copy");
    has_begun(&pull);
    server.endpoint.close();
    pull.wait().unwrap_err();
    fs::remove_file(server.path("model/shard-3")).unwrap();
    write(server.path("model/shard-4"), 7 * MIB);
    server.restart();
    pull.resume();
    let result = finish(pull);
    assert!(matches!(result, Err(TransferError::Changed)), "{result:?}");
    finish(client.pull(&server, "model", "copy")).unwrap();
    assert!(client.has("copy", &contents(&server.path("model"))));
}

#[test]
fn a_push_goes_on_if_its_server_reaches_the_same_folder_by_fewer_mounts() {
    in_own_network(|| {
        let (client, server) = (Host::slow_server(), Host::client());
        assert!(sh(server.root.path(), "mkdir volume bound && mount --bind volume bound"));
        server.endpoint.replace_store(Folder::open(server.path("bound")).unwrap());
        let mut push = client.push(&server, "model", "copy");
        has_begun(&push);
        push.cancel();
        push.wait().unwrap_err();
        server.endpoint.replace_store(Folder::open(server.path("volume")).unwrap());
        assert!(sh(server.root.path(), "umount -l bound"));
        push.resume();
        push.wait().unwrap();
        assert!(server.has("volume/copy", &contents(&client.path("model"))));
    });
}

/// Its `data` is a bind mount of the ext4 at `disk`, as in a container. An older save is under that, and in `bare`.
fn with_a_contained_server(test: impl FnOnce(&Host, &Host)) {
    in_own_network(|| {
        let (client, server) = (Host::slow_server(), Host::server(builder().link_gbps(0.1)));
        let make =
            "mkdir disk && truncate -s 200M image && mkfs.ext4 -q -I 256 image && mount -o loop image disk";
        if !sh(server.root.path(), make) {
            return skip("it needs a loop device and mkfs.ext4");
        }
        ["disk", "data", "bare"].iter().for_each(|it| write(server.path(it).join("model/shard"), 24 * MIB));
        serve_after(&server, "mount --bind disk data");
        test(&client, &server);
    });
}

fn serve_after(server: &Host, line: &str) {
    assert!(sh(server.root.path(), line), "{line}");
    server.endpoint.replace_store(Folder::open(server.path("data")).unwrap());
}

fn interrupted_by<T: Send + 'static>(
    line: &str,
    server: &Host,
    copy: &mut Transfer<T>,
) -> Result<(), TransferError> {
    has_begun(copy);
    copy.cancel();
    assert!(copy.wait().is_err());
    serve_after(server, line);
    copy.resume();
    copy.wait().map(drop)
}

const BIND_THE_BARE_FOLDER: &str = "umount -l data && mount --bind bare data";
const BIND_THE_DISK: &str = "umount -l data; mount --bind disk data";

fn fails_until_the_disk_is_back<T: Send + 'static>(line: &str, server: &Host, mut copy: Transfer<T>) {
    let error = interrupted_by(line, server, &mut copy).expect_err("it went on without the volume");
    assert!(
        matches!(error, TransferError::Changed) || error.to_string().contains("no longer mounted"),
        "{error}"
    );
    serve_after(server, BIND_THE_DISK);
    copy.resume();
    finish(copy).unwrap();
}

#[test]
fn no_transfer_goes_on_in_a_container_that_is_back_before_its_hosts_disk() {
    with_a_contained_server(|client, server| {
        let (line, peer) = (BIND_THE_BARE_FOLDER, server.endpoint.address());
        fails_until_the_disk_is_back(line, server, client.endpoint.push(peer, "file", vec![7; 24 * MIB]));
        fails_until_the_disk_is_back(line, server, client.push(server, "model", "pushed"));
        fails_until_the_disk_is_back(line, server, client.endpoint.pull(peer, "model/shard"));
        fails_until_the_disk_is_back(line, server, client.pull(server, "model", "pulled"));
        assert!(
            server.path("disk/file").exists() && server.has("disk/pushed", &contents(&client.path("model")))
        );
        assert!(client.has("pulled", &contents(&server.path("disk/model"))));
    });
}

#[test]
fn a_files_pull_does_not_take_what_lies_under_its_mount_point() {
    with_a_contained_server(|client, server| {
        let pull =
            client.endpoint.pull_to_file(server.endpoint.address(), "model/shard", client.path("copy"));
        fails_until_the_disk_is_back("umount -l data", server, pull);
        assert!(fs::read(client.path("copy")).unwrap() == fs::read(server.path("disk/model/shard")).unwrap());
    });
}

#[test]
fn a_files_pull_follows_a_link_that_is_switched_to_another_volume() {
    with_a_contained_server(|client, server| {
        assert!(sh(server.root.path(), "ln -s disk/model latest && ln -s bare/model next"));
        server.endpoint.replace_store(Folder::open(&server.root).unwrap());
        let mut pull = client.endpoint.pull(server.endpoint.address(), "latest/shard");
        has_begun(&pull);
        fs::rename(server.path("next"), server.path("latest")).unwrap();
        assert!(pull.wait().unwrap() == fs::read(server.path("bare/model/shard")).unwrap());
    });
}

#[test]
fn a_folders_push_misses_a_volume_that_went_before_its_survey_ended() {
    with_a_contained_server(|client, server| {
        let writer = fs::File::create(client.path("model/held")).unwrap();
        let mut push = client.push(server, "model", "pushed");
        assert!(matches!(push.wait(), Err(TransferError::Local(_))));
        drop(writer);
        serve_after(server, "umount -l data");
        push.resume();
        assert!(push.wait().unwrap_err().to_string().contains("no longer mounted"));
    });
}

#[test]
fn a_pull_does_not_take_an_old_image_of_its_disk_for_a_removal() {
    with_a_contained_server(|client, server| {
        assert!(sh(server.root.path(), "sync -f disk && cp image old"));
        write(server.path("disk/model/index"), 10);
        let line = "umount -l data && mount -o loop old data";
        let result = interrupted_by(line, server, &mut client.pull(server, "model", "copy"));
        assert!(matches!(result, Err(TransferError::Changed)), "{result:?}");
    });
}

/// The server sees what it would if the old disk were only late.
#[test]
fn a_push_goes_on_if_its_server_has_been_given_another_disk_for_good() {
    with_a_contained_server(|client, server| {
        let result =
            interrupted_by(BIND_THE_BARE_FOLDER, server, &mut client.push(server, "model", "pushed"));
        finish(client.push(server, "model", "pushed")).unwrap();
        expect_failure("bug-a-transfer-takes-a-new-disk-for-a-missing-volume", "no longer mounted", || {
            result.unwrap()
        });
    });
}

#[test]
fn no_pull_goes_on_without_the_volume_that_it_was_writing_to() {
    fn fails_without<T: Send + 'static>(client: &Host, mut pull: Transfer<T>) {
        has_begun(&pull);
        pull.cancel();
        assert!(pull.wait().is_err() && sh(client.root.path(), "umount -l models"));
        pull.resume();
        assert!(pull.wait().is_err_and(|error| error.to_string().contains("no longer mounted")));
        assert!(sh(client.root.path(), "mount --bind volume models"));
        pull.resume();
        finish(pull).unwrap();
    }
    in_own_network(|| {
        let (client, server) = (Host::client(), Host::slow_server());
        write(server.path("file"), 24 * MIB);
        assert!(sh(client.root.path(), "mkdir volume models && mount --bind volume models"));
        fails_without(&client, client.pull(&server, "model", "models/copy"));
        fails_without(
            &client,
            client.endpoint.pull_to_file(server.endpoint.address(), "file", client.path("models/file")),
        );
        assert_eq!(names(&client.path("volume")), ["copy", "file"]);
    });
}

#[test]
fn a_pull_misses_a_volume_of_its_own_that_went_before_it_had_a_draft() {
    in_own_network(|| {
        let (client, server) = (Host::client(), Host::server(builder()));
        assert!(sh(client.root.path(), "mkdir volume models && mount --bind volume models"));
        let mut folder = client.pull(&server, "model", "models/copy");
        let mut file =
            client.endpoint.pull_to_file(server.endpoint.address(), "model/a", client.path("models/a"));
        assert!(folder.wait().is_err() && file.wait().is_err() && sh(client.root.path(), "umount -l models"));
        write(server.path("model/a"), 10);
        folder.resume();
        file.resume();
        for result in [finish(folder), finish(file)] {
            assert!(result.is_err_and(|error| error.to_string().contains("no longer mounted")));
        }
    });
}

#[test]
fn no_pull_takes_a_containers_mounted_file_whose_hosts_disk_is_late() {
    with_a_contained_server(|client, server| {
        write(server.path("disk/weights"), 24 * MIB);
        let bind = |file| format!("umount -l data/model/shard; mount --bind {file} data/model/shard");
        serve_after(server, &bind("disk/weights"));
        let mut pull = client.endpoint.pull(server.endpoint.address(), "model/shard");
        assert!(interrupted_by(&bind("bare/model/shard"), server, &mut pull).is_err());
        serve_after(server, &bind("disk/weights"));
        pull.resume();
        assert!(pull.wait().unwrap() == fs::read(server.path("disk/weights")).unwrap());
        let mut pull = client.pull(server, "model", "copy");
        assert!(interrupted_by(&bind("bare/model/shard"), server, &mut pull).is_err());
    });
}

#[test]
fn no_pull_takes_what_lies_under_a_file_that_was_mounted() {
    with_a_contained_server(|client, server| {
        let [mount, unmount] =
            ["mount --bind bare/model/shard data/model/shard", "umount -l data/model/shard"];
        serve_after(server, mount);
        let mut pull = client.endpoint.pull(server.endpoint.address(), "model/shard");
        assert!(interrupted_by(unmount, server, &mut pull).is_err());
        serve_after(server, mount);
        assert!(interrupted_by(unmount, server, &mut client.pull(server, "model", "copy")).is_err());
    });
}

#[test]
fn no_push_goes_on_without_a_volume_that_lay_on_another_mount() {
    with_a_contained_server(|client, server| {
        assert!(sh(server.root.path(), "mount --bind bare data && mount --bind disk data"));
        server.endpoint.replace_store(Folder::open(&server.root).unwrap());
        let mut push = client.endpoint.push(server.endpoint.address(), "data/file", vec![7; 48 * MIB]);
        has_begun(&push);
        assert!(sh(server.root.path(), "umount -l data"));
        assert!(push.wait().unwrap_err().to_string().contains("no longer mounted"));
    });
}

#[test]
fn no_push_goes_on_in_a_container_that_is_back_before_its_hosts_overlay() {
    with_a_contained_server(|client, server| {
        let mount = "mkdir disk/l disk/u disk/w && mount -t overlay o -o lowerdir=disk/l,upperdir=disk/u,workdir=disk/w data";
        if !sh(server.root.path(), mount) {
            return skip("it needs an overlay");
        }
        serve_after(server, "true");
        let result =
            interrupted_by(BIND_THE_BARE_FOLDER, server, &mut client.push(server, "model", "pushed"));
        assert!(result.unwrap_err().to_string().contains("no longer mounted"));
    });
}
