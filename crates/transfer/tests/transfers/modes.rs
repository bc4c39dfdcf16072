//! The permissions of new files and folders. Each test has a process of its own, since it sets the umask.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use lanebreak_test_support::{in_own_process, skip};
use rustix::fs::{Mode, XattrFlags};

use crate::*;

/// A source's mode, and its copy's under the umask 027.
const FILES: [(u32, u32); 6] =
    [(0o600, 0o600), (0o640, 0o640), (0o666, 0o640), (0o700, 0o700), (0o6755, 0o750), (0o400, 0o600)];

struct Scene {
    served: TempDir,
    here: TempDir,
    server: Endpoint,
}

impl Scene {
    fn play(test: fn(&Self)) {
        in_own_process(|| {
            rustix::process::umask(Mode::from(0o027));
            let (served, here) = (TempDir::new().unwrap(), TempDir::new().unwrap());
            test(&Self { server: serve(folder(&served)), served, here });
        });
    }

    fn there(&self, name: &str) -> PathBuf {
        self.served.path().join(name)
    }

    fn here(&self, name: &str) -> PathBuf {
        self.here.path().join(name)
    }

    fn push(&self, name: &str) {
        bind(builder())
            .push(self.server.address(), name, Source::file(self.here(name)).unwrap())
            .wait()
            .unwrap();
    }
}

fn mode_of(path: impl AsRef<Path>) -> u32 {
    fs::metadata(path).unwrap().mode() & 0o7777
}

fn set_mode(path: &Path, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

fn write(path: &Path, length: usize, mode: u32) {
    fs::write(path, object(length, mode.into())).unwrap();
    set_mode(path, mode);
}

/// It has a file of each mode, and a private subfolder.
fn make_folder(path: &Path, length: usize) {
    fs::create_dir_all(path.join("private")).unwrap();
    FILES.iter().for_each(|&(mode, _)| write(&path.join(format!("{mode:o}")), length, mode));
    write(&path.join("private/file"), 1, 0o644);
    set_mode(&path.join("private"), 0o2700);
    set_mode(path, 0o711);
}

#[track_caller]
fn assert_modes_of_folder(path: &Path) {
    assert_eq!(FILES.map(|(mode, _)| (mode, mode_of(path.join(format!("{mode:o}"))))), FILES);
    assert_eq!([".", "private", "private/file"].map(|name| mode_of(path.join(name))), [0o710, 0o700, 0o640]);
}

#[test]
fn a_new_file_has_its_sources_mode_within_the_umask_and_no_set_id_bit() {
    Scene::play(|scene| {
        for (source, copy) in FILES {
            let (name, pulled) = (format!("{source:o}"), scene.here(&format!("pulled-{source:o}")));
            write(&scene.here(&name), 10, source);
            scene.push(&name);
            assert_eq!(mode_of(scene.there(&name)), copy, "pushed {name}");
            set_mode(&scene.there(&name), source);
            bind(builder()).pull_to_file(scene.server.address(), &name, &pulled).wait().unwrap();
            assert_eq!(mode_of(pulled), copy, "pulled {name}");
        }
        bind(builder()).push(scene.server.address(), "memory", "bytes").wait().unwrap();
        assert_eq!(mode_of(scene.there("memory")), 0o640);
    });
}

#[test]
fn a_private_files_draft_is_private_though_an_earlier_draft_was_not() {
    Scene::play(|scene| {
        write(&scene.there("file"), 20 * MB, 0o644);
        write(&scene.here("pushed"), 20 * MB, 0o644);
        for (source, draft) in [(0o644, 0o640), (0o600, 0o600)] {
            [scene.there("file"), scene.here("pushed")].iter().for_each(|path| set_mode(path, source));
            let (client, server) = (bind(builder().link_gbps(0.02)), scene.server.address());
            let pull = client.pull_to_file(server, "file", scene.here("file"));
            let push = client.push(server, "pushed", Source::file(scene.here("pushed")).unwrap());
            for (mut transfer, folder) in [(pull, &scene.here), (push, &scene.served)] {
                eventually("it moves", || transfer.progress().done_bytes > 0);
                let modes = Vec::from_iter(drafts_in(folder.path()).iter().map(mode_of));
                transfer.cancel();
                transfer.wait().unwrap_err();
                assert_eq!(modes, [draft]);
            }
        }
    });
}

#[test]
fn a_group_gains_nothing_from_the_mask_of_the_sources_acl() {
    Scene::play(|scene| {
        // The owner reads and writes, the user 0 reads, and the group and others have nothing. The mode shows 0640.
        let entries = [(0x01_u16, 6_u16), (0x02, 4), (0x04, 0), (0x10, 4), (0x20, 0)];
        let entries =
            entries.map(|(tag, rights)| [tag.to_le_bytes(), rights.to_le_bytes(), [0; 2], [0; 2]].concat());
        let (path, acl) = (scene.here("file"), [2_u32.to_le_bytes().into(), entries.concat()].concat());
        write(&path, 10, 0o600);
        match rustix::fs::setxattr(&path, "system.posix_acl_access", &acl, XattrFlags::empty()) {
            Err(rustix::io::Errno::OPNOTSUPP) => return skip("this file system has no ACLs"),
            result => result.unwrap(),
        }
        scene.push("file");
        assert_eq!([path, scene.there("file")].map(mode_of), [0o640, 0o600]);
    });
}

#[test]
fn a_pushed_folder_has_its_sources_modes() {
    Scene::play(|scene| {
        make_folder(&scene.here("folder"), 10);
        bind(builder()).push_folder(scene.server.address(), "folder", scene.here("folder")).wait().unwrap();
        assert_modes_of_folder(&scene.there("folder"));
    });
}

#[test]
fn hosts_that_pull_a_folder_together_all_get_its_modes() {
    Scene::play(|scene| {
        make_folder(&scene.there("folder"), 3 * MB);
        let pull =
            |name| (name, bind(builder()).pull_folder(scene.server.address(), "folder", scene.here(name)));
        for (name, mut pull) in ["a", "b", "c"].map(pull) {
            pull.wait().unwrap();
            assert_modes_of_folder(&scene.here(name));
        }
    });
}

#[test]
fn a_pull_gets_the_present_modes_of_its_own_folder_though_another_has_the_same_contents() {
    Scene::play(|scene| {
        let client = bind(builder());
        let pull = |name, copy| {
            client.pull_folder(scene.server.address(), name, scene.here(copy)).wait().unwrap();
            ["666", "private"].map(|entry| mode_of(scene.here(copy).join(entry)))
        };
        ["first", "second"].into_iter().for_each(|name| make_folder(&scene.there(name), 10));
        set_mode(&scene.there("second/666"), 0o600);
        assert_eq!([pull("first", "a"), pull("second", "b")], [[0o640, 0o700], [0o600, 0o700]]);
        set_mode(&scene.there("first/private"), 0o755);
        assert_eq!(pull("first", "c"), [0o640, 0o750]);
    });
}

#[test]
fn a_folders_draft_is_resumed_with_the_modes_that_its_source_has_by_then() {
    Scene::play(|scene| {
        make_folder(&scene.there("folder"), 3 * MB);
        let swap = |private, public| {
            set_mode(&scene.there("folder/600"), private);
            set_mode(&scene.there("folder/666"), public);
        };
        let pull = |client| bind(client).pull_folder(scene.server.address(), "folder", scene.here("copy"));
        swap(0o666, 0o600);
        let mut earlier = pull(builder().link_gbps(0.02));
        eventually("it moves", || earlier.progress().done_bytes > 0);
        earlier.cancel();
        earlier.wait().unwrap_err();
        swap(0o600, 0o666);
        let mut later = pull(builder());
        later.wait().unwrap();
        assert!(later.progress().resumed_bytes > 0);
        assert_modes_of_folder(&scene.here("copy"));
    });
}

#[test]
fn a_folders_draft_is_resumed_within_the_umask_of_the_new_attempt() {
    Scene::play(|scene| {
        make_folder(&scene.there("folder"), 3 * MB);
        let pull = |client: Endpoint| {
            (client.pull_folder(scene.server.address(), "folder", scene.here("copy")), client)
        };
        let umask = rustix::process::umask(Mode::empty());
        let (mut first, _client) = pull(bind(builder().link_gbps(0.02)));
        eventually("it moves", || first.progress().done_bytes > 0);
        first.cancel();
        first.wait().unwrap_err();
        rustix::process::umask(umask);
        let (mut second, _client) = pull(bind(builder()));
        second.wait().unwrap();
        assert_modes_of_folder(&scene.here("copy"));
    });
}
