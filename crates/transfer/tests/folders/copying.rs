//! What arrives, and what is refused.

use std::os::unix::fs::symlink;

use lanebreak::{Failure, Keys, Refusal};
use lanebreak_transfer::MemoryStore;

use super::*;

fn uneven(folder: PathBuf) -> Contents {
    for (name, bytes) in
        [("empty", 0), ("one block", MIB), ("wéights", 5 * MIB + 1), ("a/b/.hidden", 7), ("a b", 1)]
    {
        write(folder.join(name), bytes);
    }
    (0..300).for_each(|number| write(folder.join(format!("small/{number}")), number * 37));
    fs::create_dir_all(folder.join("nothing/here")).unwrap();
    contents(&folder)
}

#[test]
fn a_folder_goes_there_and_back_and_leaves_no_draft() {
    let (client, server) = (Host::client(), Host::server(builder()));
    let sent = uneven(client.path("ours"));
    finish(client.push(&server, "ours", "runs/7/")).unwrap();
    assert!(server.has("runs/7", &sent));
    let mut pull = client.pull(&server, "runs/7", "copy/");
    assert!(pull.wait().unwrap().may_leave());
    assert!(client.has("copy", &sent));
    let bytes = sent.values().flatten().map(|data| data.len() as u64).sum();
    assert_eq!((pull.progress().done_bytes, pull.progress().total_bytes), (bytes, Some(bytes)));
    assert_eq!(names(&client.path("")), ["copy", "ours"]);
    assert_eq!(names(&server.path("runs")), ["7"]);

    let other = Host::client();
    assert_eq!(finish(other.pull(&server, "", "all")).unwrap().resumed_bytes, 0);
    assert!(other.has("all/runs/7", &sent));
    finish(other.pull(&server, "runs/7/nothing/here", "empty")).unwrap();
    assert!(names(&other.path("empty")).is_empty());
}

#[test]
fn nothing_is_replaced_but_the_same_version_is_no_error() {
    let (client, server) = (Host::client(), Host::server(builder()));
    let sent = uneven(server.path("model"));
    finish(client.pull(&server, "model", "copy")).unwrap();
    for again in
        [finish(client.pull(&server, "model", "copy")), finish(client.push(&server, "copy", "model"))]
    {
        assert!(again.is_ok_and(|it| it.resumed_bytes == it.done_bytes));
    }
    write(client.path("copy/a b"), 2);
    write(client.path("file"), 1);
    fs::create_dir(client.path("empty")).unwrap();
    symlink("nowhere", client.path("link")).unwrap();
    let before = contents(&client.path(""));
    for taken in ["copy", "file", "empty", "link"] {
        let error = finish(client.pull(&server, "model", taken)).unwrap_err();
        assert!(error.to_string().contains("never replaces"), "{error}");
    }
    let error = finish(client.push(&server, "copy", "model")).unwrap_err();
    assert!(error.to_string().contains("never replaces"), "{error}");
    assert!(client.has("", &before) && server.has("model", &sent));
}

#[test]
fn links_within_the_served_folder_arrive_as_files_and_others_are_refused() {
    let (client, server) = (Host::client(), Host::server(builder()));
    write(server.path("blobs/1f"), 3 * MIB);
    write(client.path("secret"), 10);
    fs::create_dir_all(server.path("snapshots/main")).unwrap();
    symlink("../../blobs/1f", server.path("snapshots/main/weights")).unwrap();
    finish(client.pull(&server, "snapshots/main", "copy")).unwrap();
    assert!(
        client.has("copy", &contents(&server.path("snapshots/main")))
            && !client.path("copy/weights").is_symlink()
    );

    let outside = Path::new("../../..").join(client.root.path().file_name().unwrap());
    for target in [client.path("secret"), outside.join("secret"), outside, ".".into(), "nowhere".into()] {
        symlink(&target, server.path("snapshots/main/bad")).unwrap();
        let error = finish(client.pull(&server, "snapshots/main", "second")).unwrap_err();
        assert!(
            matches!(&error, TransferError::Refused { reason, .. } if reason.contains("bad")),
            "{target:?}: {error}"
        );
        fs::remove_file(server.path("snapshots/main/bad")).unwrap();
    }
    assert_eq!(names(&client.path("")), ["copy", "secret"]);
}

#[test]
fn each_refusal_says_why() {
    let (client, server) = (Host::client(), Host::server(builder()));
    write(server.path("busy/weights"), 10);
    write(client.path("ours/weights"), 10);
    let _writer = fs::File::options().append(true).open(server.path("busy/weights")).unwrap();
    fs::create_dir(server.path("odd")).unwrap();
    let _socket = std::os::unix::net::UnixListener::bind(server.path("odd/socket")).unwrap();
    let pull = |name| finish(client.pull(&server, name, "copy"));
    let (memory, read_only) = (Host::server(builder()), Host::server(builder()));
    memory.endpoint.replace_store(MemoryStore::new(1 << 20));
    read_only.endpoint.replace_store(Folder::open(&read_only.root).unwrap().read_only());
    for (result, why) in [
        (finish(client.pull(&read_only, "", "absent/copy")), "absent/copy: No such file"),
        (pull("absent"), "has no object named"),
        (pull("busy/weights"), "not a folder"),
        (pull("busy"), "open to write"),
        (pull("odd"), "neither a file nor a folder"),
        (pull("busy/.."), "plain path"),
        (finish(client.push(&server, "ours", "../ours")), "plain path"),
        (finish(client.push(&server, "absent", "new")), "cannot send"),
        (finish(client.push(&read_only, "ours", "new")), "read-only"),
        (finish(client.pull(&memory, "", "copy")), "serves no folder"),
    ] {
        assert!(result.as_ref().is_err_and(|error| error.to_string().contains(why)), "{why}: {result:?}");
    }
    assert_eq!(names(&client.path("")), ["ours"]);
}

#[test]
fn roles_hold_for_folders() {
    let keys = Keys::named([("reader", Key::from([7; 32]))]).unwrap();
    let (client, serve) =
        (Host::client(), |right| Host::server(builder().keys(keys.clone()).allow("reader", [right])));
    let (readable, writable) = (serve("transfer.pull"), serve("transfer.push"));
    write(readable.path("model/weights"), MIB);
    finish(client.pull(&readable, "model", "copy")).unwrap();
    finish(client.push(&writable, "copy", "first")).unwrap();
    assert_eq!(finish(client.push(&writable, "copy", "second")).unwrap().resumed_bytes, 0);
    for denied in
        [finish(client.push(&readable, "copy", "new")), finish(client.pull(&writable, "first", "new"))]
    {
        assert!(
            matches!(denied, Err(TransferError::Call(it)) if it.failure == Failure::NotExecuted(Refusal::Forbidden))
        );
    }
}

#[test]
fn two_pulls_to_one_path_both_succeed() {
    let (client, server) = (Host::client(), Host::slow_server());
    let first = client.pull(&server, "model", "copy");
    has_begun(&first);
    let second = client.pull(&server, "model", "copy");
    assert!(finish(first).is_ok() && finish(second).is_ok());
    assert!(client.has("copy", &contents(&server.path("model"))));
    assert_eq!(names(&client.path("")), ["copy"]);
}

#[test]
fn a_push_follows_no_link_out_of_its_folder_or_its_model_in_a_hubs_cache() {
    let (client, server) = (Host::client(), Host::server(builder()));
    for name in ["secret", "plain/weights", "model/blobs/1f", "model/snapshots/main/config"] {
        write(client.path(name), 10);
    }
    for (folder, inside, outside) in
        [("plain", "weights", "../secret"), ("model/snapshots/main", "../../blobs/1f", "../../../secret")]
    {
        let link = client.path(folder).join("link");
        for target in [outside.into(), client.path("secret")] {
            symlink(target, &link).unwrap();
            let error = finish(client.push(&server, folder, folder)).unwrap_err();
            assert!(error.to_string().contains("stay within") && !server.path(folder).exists(), "{error}");
            fs::remove_file(&link).unwrap();
        }
        symlink(inside, link).unwrap();
        finish(client.push(&server, folder, folder)).unwrap();
        assert!(server.has(folder, &contents(&client.path(folder))));
    }
}
