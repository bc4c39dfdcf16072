use std::fs;
use std::os::unix::fs::{FileExt, symlink};

use crate::*;

fn names_in(directory: impl AsRef<std::path::Path>) -> Vec<String> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

#[test]
fn files_go_there_and_back_and_leave_no_draft() {
    let (here, there, client) = (TempDir::new().unwrap(), TempDir::new().unwrap(), bind(builder()));
    let (server, path) = (serve(folder(&there)), here.path().join("file"));
    let name = format!("new/folders/{}", "n".repeat(255));
    for length in [10 * MB, 0, 1] {
        fs::write(&path, object(length, 1)).unwrap();
        client.push(server.address(), &name, Source::file(&path).unwrap()).wait().unwrap();
        assert!(fs::read(there.path().join(&name)).unwrap() == object(length, 1));
        fs::write(&path, "to be replaced").unwrap();
        client.pull_to_file(server.address(), &name, &path).wait().unwrap();
        assert!(fs::read(&path).unwrap() == object(length, 1));
    }
    assert_eq!((names_in(&here).len(), names_in(there.path().join("new/folders")).len()), (1, 1));
}

#[test]
fn no_name_reaches_outside_the_served_folder() {
    let (outer, client) = (TempDir::new().unwrap(), bind(builder()));
    let (served, secret) = (outer.path().join("served"), outer.path().join("secret"));
    fs::create_dir_all(served.join("inner")).unwrap();
    fs::write(&secret, "secret").unwrap();
    symlink("..", served.join("up")).unwrap();
    symlink(outer.path(), served.join("absolute")).unwrap();
    symlink(&secret, served.join("link")).unwrap();
    let server = serve(Folder::open(&served).unwrap());
    let escapes = ["../secret", "inner/../../secret", "up/secret", "up/new/file", "absolute/secret"];
    for name in
        escapes.into_iter().chain([secret.to_str().unwrap(), "", ".", "inner", "a\0b", ".lanebreak-draft-0"])
    {
        assert!(client.pull(server.address(), name).wait().is_err(), "{name}");
        assert!(client.push(server.address(), name, "spoiled").wait().is_err(), "{name}");
    }
    assert!(client.pull(server.address(), "link").wait().is_err());
    // It replaces the link, not what the link points to.
    client.push(server.address(), "link", "harmless").wait().unwrap();
    assert_eq!(fs::read_to_string(secret).unwrap(), "secret");
    assert_eq!(names_in(&outer).len(), 2);
}

#[test]
fn a_read_only_folder_refuses_pushes() {
    let (there, client) = (TempDir::new().unwrap(), bind(builder()));
    let server = serve(folder(&there).read_only());
    let error = client.push(server.address(), "a", "x").wait().unwrap_err();
    assert!(error.to_string().contains("read-only") && names_in(&there).is_empty(), "{error}");
}

#[test]
fn a_file_that_is_written_to_while_it_is_pushed_is_not_delivered() {
    let (store, gate, client) = (store(), Gate::new(), bind(builder()));
    let (server, file) = (serve(gate.before(store.clone())), tempfile::NamedTempFile::new().unwrap());
    fs::write(&file, object(40 * MB, 1)).unwrap();
    let mut push = client.push(server.address(), "a", Source::file(&file).unwrap());
    gate.wait_until_reached();
    file.as_file().write_all_at(b"changed", 0).unwrap();
    gate.open();
    assert!(matches!(push.wait(), Err(TransferError::Changed)));
    assert_eq!(store.get("a"), None);
}

#[test]
fn two_pulls_to_one_path_take_turns() {
    let (here, store, client) = (TempDir::new().unwrap(), store(), bind(builder()));
    let (server, path, versions) =
        (serve(store.clone()), here.path().join("file"), [1, 2].map(|seed| object(9 * MB, seed)));
    store.insert("a", versions[0].clone());
    store.insert("b", versions[1].clone());
    for mut pull in ["a", "b"].map(|name| client.pull_to_file(server.address(), name, &path)) {
        pull.wait().unwrap();
        assert!(versions.contains(&fs::read(&path).unwrap().into()));
    }
}
