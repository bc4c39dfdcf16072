use std::fs;
use std::process::Command;

use lanebreak_test_support::{in_own_network, in_own_process};

use super::*;

fn counter_in(path: &Path) -> io::Result<Counter> {
    Counter::claim(open_for_everyone(path)?)
}

fn others(counter: &Counter, count: u64) -> u64 {
    counter.exchange(count).unwrap().iter().sum()
}

#[test]
fn a_shared_folders_counters_are_open_to_every_user() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("eth0");
    let [first, second] = [(); 2].map(|()| counter_in(&path).unwrap());
    assert_eq!([others(&first, 3), others(&second, 5), others(&first, 3)], [0, 3, 5]);
    assert_eq!(fs::metadata(&path).unwrap().mode() & 0o777, 0o666);
}

#[test]
fn counters_that_are_truncated_mend_themselves() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("eth0");
    let [first, second] = [(); 2].map(|()| counter_in(&path).unwrap());
    others(&second, 5);
    fs::write(&path, "").unwrap();
    assert_eq!([others(&first, 3), others(&second, 6), others(&first, 3)], [0, 3, 6]);
}

#[test]
fn an_endpoint_beyond_the_last_slot_gets_one_when_another_has_closed() {
    in_own_process(|| {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("eth0");
        let mut all = Vec::from_iter((0..LINK_SLOTS).map(|_| counter_in(&path).unwrap()));
        assert!(counter_in(&path).is_err());
        all.remove(7);
        assert_eq!(counter_in(&path).unwrap().slot, 7);
    });
}

#[test]
fn a_link_or_a_file_with_data_in_the_counters_place_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let [short, long, soft, hard] = ["short", "long", "soft", "hard"].map(|name| folder.path().join(name));
    fs::write(&short, "data").unwrap();
    fs::write(&long, [1; FILE_BYTES as usize + 1]).unwrap();
    std::os::unix::fs::symlink(&short, &soft).unwrap();
    assert!(open_for_everyone(&soft).is_err() && open_for_everyone(&long).is_err());
    fs::hard_link(&short, &hard).unwrap();
    assert!(open_for_everyone(&hard).is_err());
}

#[test]
fn counters_that_nobody_uses_are_removed_and_nothing_else_is() {
    in_own_network(|| {
        assert!(Command::new("mount").args(["-t", "tmpfs", "none", OWN_FOLDER]).status().unwrap().success());
        let path = |name| Path::new(OWN_FOLDER).join(format!("lanebreak-{}-{name}", geteuid().as_raw()));
        fs::write(path("7-of-a-dead-namespace"), [1; COUNTER_BYTES]).unwrap();
        fs::write(path("7-long"), [1; FILE_BYTES as usize + 1]).unwrap();
        fs::write(path("my-notes"), "data").unwrap();
        let _used = Counter::open("used").unwrap();
        drop(Counter::open("closed").unwrap());
        let _new = Counter::open("new").unwrap();

        let names =
            fs::read_dir(OWN_FOLDER).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
        let mut left = Vec::from_iter(names.map(|name| name.rsplit('-').next().unwrap().to_owned()));
        left.sort();
        assert_eq!(left, ["long", "new", "notes", "used"]);
    });
}

#[test]
fn endpoints_share_counters_for_each_interface_and_none_for_their_own_host() {
    in_own_network(|| {
        let script = "mount -t tmpfs none /dev/shm && ip link add one up type veth peer two && ip link set two up \
            && ip address add 10.1.0.1/24 dev one && ip address add 10.1.0.2/24 dev one && ip address add 10.2.0.1/24 dev two";
        assert!(Command::new("sh").args(["-c", script]).status().unwrap().success());
        let mut endpoints = Vec::new();
        let mut sees = |bound: &str, peer: &str| {
            let mut links = Links::new(bound.parse().unwrap());
            let link = links.find(peer.parse().unwrap(), None);
            let others = link.map(|link| links.exchange(link, 7).iter().sum::<u64>());
            endpoints.push(links);
            others
        };

        assert_eq!([sees("10.1.0.1", "10.1.0.9"), sees("10.1.0.2", "10.1.0.9")], [Some(0), Some(7)]);
        assert_eq!([sees("0.0.0.0", "10.1.0.9"), sees("0.0.0.0", "10.2.0.9")], [Some(14), Some(0)]);
        assert_eq!([sees("0.0.0.0", "10.1.0.1"), sees("127.0.0.1", "127.0.0.2")], [None; 2]);

        for entry in fs::read_dir(OWN_FOLDER).unwrap() {
            std::os::unix::fs::chown(entry.unwrap().path(), Some(65_534), None).unwrap();
        }
        assert_eq!(sees("10.1.0.1", "10.1.0.9"), None, "another user's file was used");
    });
}
