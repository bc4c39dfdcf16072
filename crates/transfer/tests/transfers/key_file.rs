//! A server whose key file lies in the folder that it serves.

use std::fs;
use std::os::unix::fs::symlink;

use crate::*;

struct Scene {
    served: TempDir,
    here: TempDir,
    server: Endpoint,
    client: Endpoint,
}

fn key_text() -> String {
    Key::from([7; 32]).to_hex()
}

impl Scene {
    /// The server's key file is `cluster.key`, which leads to `secrets/first/key` by two links, as in a Kubernetes secret.
    fn new() -> Self {
        let (served, here) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let at = |name| served.path().join(name);
        fs::create_dir_all(at("secrets/first")).unwrap();
        fs::write(at("secrets/first/key"), key_text()).unwrap();
        fs::write(at("secrets/first/notes"), "public").unwrap();
        symlink("first", at("secrets/current")).unwrap();
        symlink("secrets/current/key", at("cluster.key")).unwrap();
        fs::hard_link(at("secrets/first/key"), at("linked")).unwrap();
        symlink("linked", at("alias")).unwrap();
        let server = bind(Endpoint::builder().key_file(at("cluster.key")).serve(folder(&served)));
        Self { served, here, server, client: bind(builder()) }
    }

    fn at(&self, name: &str) -> PathBuf {
        self.served.path().join(name)
    }

    fn assert_guards(&self, name: &str) {
        assert_refused(self.client.pull(self.server.address(), name).wait().map(drop), name);
        assert_refused(self.client.push(self.server.address(), name, "new keys").wait(), name);
    }

    fn push_folder(&self, name: &str, file: &str, text: &str) -> Result<u64, TransferError> {
        let source = TempDir::new().unwrap();
        fs::write(source.path().join(file), text).unwrap();
        let mut push = self.client.push_folder(self.server.address(), name, source.path());
        push.wait().map(|()| push.progress().resumed_bytes)
    }
}

fn assert_refused(result: Result<(), TransferError>, name: &str) {
    let error = result.expect_err(name).to_string();
    assert!(error.contains("key file"), "{name}: {error}");
}

#[test]
fn the_key_file_is_neither_served_nor_replaced_by_any_name() {
    let scene = Scene::new();
    for name in ["cluster.key", "secrets/first/key", "secrets/current/key", "linked", "alias"] {
        scene.assert_guards(name);
        assert_eq!(fs::read_to_string(scene.at(name)).unwrap(), key_text());
    }
    scene.client.push(scene.server.address(), "secrets/current/other", "text").wait().unwrap();
    assert_eq!(scene.client.pull(scene.server.address(), "secrets/first/other").wait().unwrap(), "text");
}

#[test]
fn a_key_file_that_is_renewed_by_a_rename_is_guarded_at_once_and_so_is_the_old_one() {
    let scene = Scene::new();
    fs::write(scene.at("renewed"), key_text() + "\n# renewed\n").unwrap();
    fs::hard_link(scene.at("renewed"), scene.at("linked-anew")).unwrap();
    fs::rename(scene.at("renewed"), scene.at("secrets/first/key")).unwrap();
    ["linked-anew", "cluster.key", "linked"].into_iter().for_each(|name| scene.assert_guards(name));

    fs::write(scene.at("linked"), "no longer keys").unwrap();
    assert_eq!(scene.client.pull(scene.server.address(), "linked").wait().unwrap(), "no longer keys");
}

#[test]
fn no_push_takes_the_place_of_a_missing_key_file_or_of_a_folder_on_its_path() {
    let scene = Scene::new();
    let push =
        |name| assert_refused(scene.client.push(scene.server.address(), name, "new keys").wait(), name);
    fs::remove_dir_all(scene.at("secrets/first")).unwrap();
    assert_refused(scene.push_folder("secrets/first", "key", "new keys").map(drop), "the folder");
    ["secrets/current", "secrets/first/key", "cluster.key"].into_iter().for_each(push);
    assert_refused(
        scene.push_folder("secrets/first", "key", "new keys").map(drop),
        "the folder that a push made",
    );
    assert!(!scene.at("cluster.key").exists());
}

#[test]
fn a_pulled_folder_has_all_but_the_key_file() {
    let scene = Scene::new();
    let copy = scene.here.path().join("copy");
    scene.client.pull_folder(scene.server.address(), "", &copy).wait().unwrap();
    for name in ["cluster.key", "secrets/first/key", "secrets/current/key", "linked", "alias"] {
        assert!(!copy.join(name).exists(), "{name}");
    }
    assert_eq!(fs::read_to_string(copy.join("secrets/current/notes")).unwrap(), "public");
}

#[test]
fn a_pushed_folder_takes_no_block_from_the_key_file_beside_it() {
    let scene = Scene::new();
    assert_eq!(scene.push_folder("secrets/second", "notes", "pub").unwrap(), 3);
    assert_eq!(scene.push_folder("secrets/third", "key", &key_text()[..3]).unwrap(), 0);
}

#[test]
fn a_copy_of_the_key_file_is_guarded_too_and_a_file_of_other_keys_is_not() {
    let (scene, other) = (Scene::new(), Key::generate().to_hex());
    let copies = [
        ("cluster.key.new", format!("\u{feff}# roles\r\n\r\nrouter {other}\r\nwriter {}\r\n", key_text())),
        ("commented", format!("{}{}", "# a long preface\n".repeat(1_000), key_text())),
        ("half written", format!("{}\nrouter {}", key_text(), &other[..9])),
    ];
    copies.iter().for_each(|(name, text)| fs::write(scene.at(name), text).unwrap());
    fs::write(scene.at("other.key"), &other).unwrap();
    let pulled = scene.here.path().join("copy");
    scene.client.pull_folder(scene.server.address(), "", &pulled).wait().unwrap();
    for (name, _) in copies {
        scene.assert_guards(name);
        assert!(!pulled.join(name).exists(), "{name}");
    }
    assert_eq!(fs::read_to_string(pulled.join("other.key")).unwrap(), other);
    assert_eq!(scene.client.pull(scene.server.address(), "other.key").wait().unwrap(), other);
}

#[test]
fn a_copy_of_the_key_file_in_utf_16_is_guarded() {
    let (scene, text) = (Scene::new(), format!("\u{feff}# roles\r\nwriter {}\r\n", key_text()));
    for bytes_of in [u16::to_le_bytes, u16::to_be_bytes] {
        fs::write(scene.at("backup"), Vec::from_iter(text.encode_utf16().flat_map(bytes_of))).unwrap();
        scene.assert_guards("backup");
    }
}

/// A source asks this of each small file, at each look at its folder.
#[test]
fn only_the_start_of_a_file_that_is_no_key_file_is_searched_for_keys() {
    let bytes_read = || {
        let counts = fs::read_to_string("/proc/thread-self/io").ok()?;
        counts.split_whitespace().nth(1)?.parse::<usize>().ok()
    };
    let here = TempDir::new().unwrap();
    let path = here.path().join("small");
    for contents in [object(200_000, 1).to_vec(), b"a line of text\n".repeat(10_000), vec![b'x'; 200_000]] {
        fs::write(&path, contents).unwrap();
        let Some(before) = bytes_read() else {
            return lanebreak_test_support::skip("it needs the kernel's counts of reads");
        };
        assert!(!lanebreak::layers::holds_keys(&path.metadata().unwrap(), || fs::File::open(&path)).unwrap());
        let read = bytes_read().unwrap() - before;
        assert!(read < 10_000, "{read} bytes were read");
    }
}

/// So it is at the last stage of a move to certificates, while other hosts still accept those keys.
#[test]
#[allow(unsafe_code)]
fn the_key_file_that_the_environment_names_is_guarded_though_no_endpoint_uses_it() {
    lanebreak_test_support::in_own_process(|| {
        let (served, here) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let (names, key) = (["cluster.key", "cluster.key.bak"], Key::generate().to_hex());
        names.iter().for_each(|name| fs::write(served.path().join(name), &key).unwrap());
        // SAFETY: no other thread of this process reads the environment yet.
        unsafe { std::env::set_var(lanebreak::KEY_FILE_VARIABLE, served.path().join(names[0])) };
        let scene = Scene { server: serve(folder(&served)), client: bind(builder()), served, here };
        names.into_iter().for_each(|name| scene.assert_guards(name));
    });
}
