//! File systems whose times are fixed, or whole seconds.

use lanebreak_test_support::{in_own_network, skip};

use super::*;

/// Mounts an ext4 with times in whole seconds. Its random `shard` always has the same inode, length and times.
fn mount_an_image(host: &Host, at: &str) -> bool {
    write(host.path("shard"), 12 * MIB);
    let line = format!(
        "mkdir -p {at} && truncate -s 32M image && mkfs.ext4 -q -I 128 image \
        && printf 'write shard shard\\nsif shard ctime @2\\nsif shard mtime @2\\n' | debugfs -w -f - image \
        && mount -o loop image {at} && rm image"
    );
    let is_mounted = sh(host.root.path(), &line);
    if !is_mounted {
        skip("it needs a loop device and mkfs.ext4");
    }
    is_mounted
}

#[test]
fn an_image_with_the_last_ones_inodes_lengths_and_times_is_a_new_version() {
    in_own_network(|| {
        let (client, server) = (Host::client(), Host::server(builder()));
        for name in ["first", "second"].into_iter().take_while(|_| mount_an_image(&server, "model")) {
            finish(client.pull(&server, "model", name)).unwrap();
            assert!(client.has(name, &contents(&server.path("model"))), "the {name} copy is another's");
            assert!(sh(server.root.path(), "umount -l model"));
        }
    });
}

#[test]
fn a_link_that_is_switched_between_two_such_images_makes_no_mix() {
    in_own_network(|| {
        let (client, server) = (Host::client(), Host::server(builder().link_gbps(0.05)));
        if !(mount_an_image(&server, "one") && mount_an_image(&server, "two")) {
            return;
        }
        assert!(sh(server.root.path(), "ln -s one latest && ln -s two next"));
        let mut pull = client.endpoint.pull(server.endpoint.address(), "latest/shard");
        has_begun(&pull);
        fs::rename(server.path("next"), server.path("latest")).unwrap();
        let copy = pull.wait().unwrap();
        assert!(["one/shard", "two/shard"].iter().any(|it| copy == fs::read(server.path(it)).unwrap()));
    });
}

#[test]
fn a_folder_is_not_copied_within_a_second_of_a_write_whose_time_was_rounded_down() {
    in_own_network(|| {
        let (client, server) = (Host::client(), Host::server(builder()));
        if !mount_an_image(&server, "model") {
            return;
        }
        eventually("a second is half over", || {
            std::time::UNIX_EPOCH.elapsed().unwrap().subsec_millis() > 600
        });
        let began = Instant::now();
        write(server.path("model/shard"), 10);
        finish(client.pull(&server, "model", "copy")).unwrap();
        assert!(began.elapsed() > Duration::from_millis(900));
    });
}
