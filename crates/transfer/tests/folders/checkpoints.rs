//! Checkpoints whose save has not finished. `src/checkpoint` has the tests of each format.

use lanebreak_transfer::{FolderId, FolderOptions, Source};

use super::*;

const SHARDS: [&str; 2] = ["model-00001-of-00002.safetensors", "model-00002-of-00002.safetensors"];

/// With the header of a tensor of 3 MiB, and so many of its bytes.
fn save(path: PathBuf, bytes: usize) {
    let header = format!(r#"{{"w":{{"dtype":"U8","shape":[{0}],"data_offsets":[0,{0}]}}}}"#, 3 * MIB);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, [&(header.len() as u64).to_le_bytes(), header.as_bytes(), &vec![7; bytes]].concat())
        .unwrap();
}

#[track_caller]
fn assert_incomplete<T>(result: Result<T, TransferError>, name: &str) {
    let error = result.err().expect("it was taken");
    assert!(matches!(&error, TransferError::Incomplete { file, .. } if file == name), "{error}");
}

#[test]
fn a_half_saved_checkpoint_is_refused_until_it_is_whole() {
    let (host, other) = (Host::server(builder()), Host::server(builder()));
    let shard = |nth: usize| host.path("model").join(SHARDS[nth]);
    save(shard(0), 3 * MIB);
    let (mut push, mut pull) = (host.push(&other, "model", "pushed"), other.pull(&host, "model", "pulled"));
    assert_incomplete(push.wait(), SHARDS[0]);
    assert_incomplete(pull.wait(), SHARDS[0]);
    assert_incomplete(FolderId::of(host.path("model"), FolderOptions::default()), SHARDS[0]);
    assert!(names(&other.path("")).is_empty());

    save(shard(1), 2 * MIB);
    push.resume();
    assert_incomplete(push.wait(), SHARDS[1]);
    assert_incomplete(finish(other.pull(&host, "model", "pulled")), SHARDS[1]);
    assert!(!other.path("pushed").exists() && !other.path("pulled").exists());

    save(shard(1), 3 * MIB);
    assert!(finish(other.pull(&host, "model", "pulled")).unwrap().resumed_bytes >= 3 * MIB as u64);
    push.resume();
    push.wait().unwrap();
    assert_eq!(names(&other.path("")), ["pulled", "pushed"]);
    assert!(["pushed", "pulled"].iter().all(|name| other.has(name, &contents(&host.path("model")))));
}

#[test]
fn a_deliberate_subset_is_copied_as_it_is() {
    let (client, server) = (Host::client(), Host::server(builder()));
    let (peer, as_is) = (server.endpoint.address(), || FolderOptions::default().as_is(true));
    save(client.path("model").join(SHARDS[1]), MIB);
    finish(client.endpoint.push_folder_with(peer, "model", client.path("model"), as_is())).unwrap();
    finish(client.endpoint.pull_folder_with(peer, "model", client.path("copy"), as_is())).unwrap();
    assert!(client.has("copy", &contents(&client.path("model"))));
}

#[test]
fn a_short_file_replaces_nothing_unless_it_is_to_go_as_it_is() {
    let (client, server) = (Host::client(), Host::server(builder()));
    let (endpoint, peer, name) = (&client.endpoint, server.endpoint.address(), SHARDS[0]);
    let file = |name| Source::file(client.path(name)).unwrap();
    let is_like = |path, name| fs::read(path).unwrap() == fs::read(client.path(name)).unwrap();
    save(client.path("whole"), 3 * MIB);
    save(client.path("short"), 3 * MIB - 1);
    finish(endpoint.push(peer, name, file("whole"))).unwrap();
    finish(endpoint.pull_to_file(peer, name, client.path("copy"))).unwrap();

    assert_incomplete(finish(endpoint.push(peer, name, file("short"))), name);
    assert!(is_like(server.path(name), "whole"));
    finish(endpoint.push_as_is(peer, name, file("short"))).unwrap();
    assert_incomplete(finish(endpoint.pull_to_file(peer, name, client.path("copy"))), name);
    assert!(is_like(client.path("copy"), "whole"));
    finish(endpoint.pull_to_file_as_is(peer, name, client.path("copy"))).unwrap();
    assert!(is_like(client.path("copy"), "short"));
}
