//! Where a folder may be, and where its links may lead.

use std::os::unix::fs::{PermissionsExt, symlink};

use lanebreak_test_support::{expect_failure, in_own_process, skip};

use super::*;

#[test]
fn a_push_follows_links_into_a_hubs_shared_blobs_and_nowhere_else_in_its_cache() {
    let (client, server) = (Host::client(), Host::server(builder()));
    let (snapshot, blob) = ("models--a--b/snapshots/main", client.path("models--a--b/blobs/1f"));
    for name in [
        "blobs/f5/f548",
        "token",
        "models--c--d/blobs/2e",
        "models--a--b/blobs/3d",
        &format!("{snapshot}/config"),
    ] {
        write(client.path(name), 10);
    }
    symlink("../../blobs/1f", client.path(snapshot).join("weights")).unwrap();
    for target in ["../../token", "../../models--c--d/blobs/2e", "../../models--c--d", "../../blobs/../token"]
    {
        symlink(target, &blob).unwrap();
        let error = finish(client.push(&server, snapshot, "copy")).unwrap_err();
        assert!(error.to_string().contains("stay within"), "{error}");
        fs::remove_file(&blob).unwrap();
    }
    symlink("../../blobs/f5/f548", blob).unwrap();
    finish(client.push(&server, snapshot, "copy")).unwrap();
    assert!(server.has("copy", &contents(&client.path(snapshot))));
}

#[test]
#[allow(unsafe_code)]
fn relative_paths_work_below_a_folder_that_may_not_be_entered() {
    in_own_process(|| {
        let closed = TempDir::new().unwrap();
        let here = closed.path().join("here");
        fs::create_dir(&here).and_then(|()| std::env::set_current_dir(&here)).unwrap();
        for (folder, mode) in [(closed.path(), 0o700), (&here, 0o777)] {
            fs::set_permissions(folder, fs::Permissions::from_mode(mode)).unwrap();
        }
        // SAFETY: it takes no pointer.
        let act_as = |user| unsafe { libc::seteuid(user) == 0 };
        if !act_as(65_534) {
            return skip("it needs root");
        }
        let (client, server) = (Host::client(), Host::server(builder()));
        write("model/weights".into(), 10);
        finish(client.endpoint.push_folder(server.endpoint.address(), "model", "model")).unwrap();
        finish(client.endpoint.pull_folder(server.endpoint.address(), "model", "./copy/")).unwrap();
        assert!(contents("copy".as_ref()) == contents("model".as_ref()));
        act_as(0);
    });
}

#[test]
fn a_file_whose_name_only_begins_like_a_drafts_is_refused_and_not_left_out() {
    let (client, server) = (Host::client(), Host::server(builder()));
    write(client.path("model/.lanebreak-draft-notes.txt"), 10);
    let error = finish(client.push(&server, "model", "copy")).unwrap_err();
    assert!(error.to_string().contains("notes.txt\" is reserved"), "{error}");
}

#[test]
fn drafts_of_every_release_are_left_out() {
    let (client, server) = (Host::client(), Host::server(builder()));
    for digits in [16, 32] {
        write(client.path(&format!("model/.lanebreak-draft-{}", "f".repeat(digits))), 10);
    }
    finish(client.push(&server, "model", "copy")).unwrap();
    assert!(names(&server.path("copy")).is_empty());
}

#[test]
fn a_served_model_gives_its_own_blobs_of_a_hubs_shared_store_and_nothing_else_outside_it() {
    let (client, server) = (Host::client(), Host::client());
    for name in ["blobs/f5/f548", "token", "models--c--d/blobs/2e", "models--a--b/blobs/3d"] {
        write(server.path(name), 10);
    }
    let (model, snapshot) = (server.path("models--a--b"), server.path("models--a--b/snapshots/main"));
    fs::create_dir_all(&snapshot).and_then(|()| symlink("../../token", server.path("blobs/f5/f5"))).unwrap();
    server.endpoint.replace_store(Folder::open(&model).unwrap());
    let pull_with = |first: &str, second: &str| {
        for (target, link) in [(first, snapshot.join("weights")), (second, model.join("blobs/1f"))] {
            let _ = fs::remove_file(&link);
            symlink(target, link).unwrap();
        }
        finish(client.pull(&server, "snapshots/main", "copy"))
    };
    let (own, shared) = ("../../blobs/1f", "../../blobs/f5/f548");
    let others = ["token", "models--c--d/blobs/2e", "blobs/../token", "blobs/f5", "blobs/f5/f5", "blobs/"];
    let others = others.map(|target| pull_with(own, &format!("../../{target}")));
    for result in others.into_iter().chain([pull_with("../../../blobs/f5/f548", shared)]) {
        assert!(result.as_ref().is_err_and(|error| error.to_string().contains("stay within")), "{result:?}");
    }
    let result = pull_with(own, shared);
    expect_failure("bug-a-served-model-cannot-give-its-hubs-shared-blobs", "whole cache", || {
        _ = result.unwrap()
    });
    server.endpoint.replace_store(Folder::open(&server.root).unwrap());
    finish(client.pull(&server, "models--a--b/snapshots/main", "copy")).unwrap();
    assert!(client.has("copy", &contents(&snapshot)));
}
