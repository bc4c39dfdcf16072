//! Copies that name their version.

use lanebreak_transfer::{FolderId, FolderOptions};

use super::*;

fn id_of(folder: PathBuf) -> FolderId {
    FolderId::of(folder, FolderOptions::default()).unwrap()
}

fn start_both(host: &Host, other: &Host, id: FolderId) -> (Transfer<()>, Transfer<Share>) {
    let options = FolderOptions::default().version(id);
    (
        host.endpoint.push_folder_with(
            other.endpoint.address(),
            "pushed/model",
            host.path("model"),
            options.clone(),
        ),
        other.endpoint.pull_folder_with(host.endpoint.address(), "model", other.path("pulled"), options),
    )
}

/// Users keep IDs, so a release may not change them.
#[test]
fn an_id_is_the_hash_of_the_paths_and_the_bytes() {
    let host = Host::client();
    assert!(sh(&host.path(""), "mkdir -p one/b && printf hi > one/a && cp -r one two && chmod 600 two/a"));
    let manifest = [&[2, 1, b'a', 1, 2, 1, b'b', 0], &blake3::hash(b"hi").as_bytes()[..]].concat();
    let expected = blake3::hash(&manifest).to_string();
    assert_eq!(id_of(host.path("one")).to_string(), expected);
    assert_eq!(id_of(host.path("two")), expected.parse().unwrap());
    assert!(expected[1..].parse::<FolderId>().is_err());
}

#[test]
fn a_mix_of_two_saves_is_not_the_version_of_either() {
    let (host, other) = (Host::server(builder()), Host::server(builder()));
    let save = |rank| write(host.path(&format!("model/rank-{rank}")), MIB);
    (0..2).for_each(save);
    let first = id_of(host.path("model"));
    save(0);
    let ((push, pull), mix) = (start_both(&host, &other, first), id_of(host.path("model")));
    for result in [finish(push), finish(pull)] {
        let is_refused = matches!(result, Err(TransferError::OtherVersion { wanted, found }) if (wanted, found) == (first, mix));
        assert!(is_refused, "{result:?}");
    }
    assert!(names(&other.path("")).is_empty());

    save(1);
    let (push, pull) = start_both(&host, &other, id_of(host.path("model")));
    finish(push).and(finish(pull)).unwrap();
    assert!(["pushed/model", "pulled"].iter().all(|name| other.has(name, &contents(&host.path("model")))));
}

#[test]
fn a_version_arrives_whole_though_files_are_added_meanwhile() {
    let (host, other) = (Host::slow_server(), Host::server(builder()));
    let saved = contents(&host.path("model"));
    let (push, pull) = start_both(&host, &other, id_of(host.path("model")));
    has_begun(&push);
    has_begun(&pull);
    write(host.path("model/later"), MIB);
    finish(push).and(finish(pull)).unwrap();
    assert!(other.has("pushed/model", &saved) && other.has("pulled", &saved));
}

#[test]
fn a_copy_of_a_version_never_takes_the_save_that_overwrites_it() {
    let (host, other) = (Host::slow_server(), Host::server(builder()));
    let saved = contents(&host.path("model"));
    let (push, pull) = start_both(&host, &other, id_of(host.path("model")));
    has_begun(&push);
    has_begun(&pull);
    (0..4).for_each(|shard| write(host.path(&format!("model/shard-{shard}")), 6 * MIB));
    for (result, name) in [(finish(push), "pushed/model"), (finish(pull), "pulled")] {
        // It may have been quick enough.
        assert!(
            if result.is_ok() { other.has(name, &saved) } else { !other.path(name).exists() },
            "{result:?}"
        );
    }
}
