//! A command that is run again, after its push has failed.

use std::fs;
use std::process::Command;

use crate::*;

struct Scene {
    here: TempDir,
    there: TempDir,
    server: Endpoint,
}

impl Scene {
    fn new() -> Self {
        Self::in_folder(TempDir::new().unwrap())
    }

    /// A push of the file `earlier` has begun, and has been given up.
    fn in_folder(there: TempDir) -> Self {
        let here = TempDir::new().unwrap();
        fs::write(here.path().join("earlier"), object(20 * MB, 1)).unwrap();
        let scene = Self { server: serve(folder(&there)), here, there };
        let mut push = bind(builder().link_gbps(0.01)).push(scene.server.address(), "latest", scene.source());
        eventually("the push moves", || push.progress().done_bytes > 0);
        push.cancel();
        push.wait().unwrap_err();
        scene
    }

    fn source(&self) -> Source {
        Source::file(self.here.path().join("earlier")).unwrap().keeping_its_place()
    }

    /// Gives how many bytes had arrived before.
    fn run_again(&self) -> Result<u64, TransferError> {
        let mut push = bind(builder()).push(self.server.address(), "latest", self.source());
        push.wait().map(|()| push.progress().resumed_bytes)
    }

    fn holds_only(&self, bytes: &[u8]) -> bool {
        fs::read(self.there.path().join("latest")).unwrap() == bytes
            && fs::read_dir(&self.there).unwrap().count() == 1
    }
}

#[test]
fn a_push_that_is_taken_up_does_not_undo_a_later_one_and_the_run_after_that_is_a_new_push() {
    for restarts in [false, true] {
        let scene = Scene::new();
        bind(builder()).push(scene.server.address(), "latest", "later").wait().unwrap();
        if restarts {
            scene.server.replace_store(folder(&scene.there));
        }
        let result = scene.run_again();
        assert!(matches!(result, Err(TransferError::Superseded)), "{result:?}");
        assert!(scene.holds_only(b"later"));
        scene.run_again().unwrap();
        assert!(scene.holds_only(&object(20 * MB, 1)));
    }
}

#[test]
fn a_push_that_is_taken_up_does_not_displace_a_later_one_that_is_under_way() {
    let (scene, bytes) = (Scene::new(), object(20 * MB, 2));
    let mut later = bind(builder().link_gbps(0.1)).push(scene.server.address(), "latest", bytes.clone());
    eventually("the later push moves", || later.progress().done_bytes > 0);
    assert!(matches!(scene.run_again(), Err(TransferError::Superseded)));
    later.wait().unwrap();
    assert!(scene.holds_only(&bytes));
}

#[test]
fn a_push_with_no_rival_is_resumed_and_leaves_nothing_behind() {
    let scene = Scene::new();
    scene.server.replace_store(folder(&scene.there));
    assert!(scene.run_again().unwrap() > 0 && scene.holds_only(&object(20 * MB, 1)));
}

#[test]
fn a_run_that_is_killed_just_as_it_has_begun_does_not_supersede_the_next() {
    let (scene, client) = (Scene::new(), bind(builder()));
    let hidden = fs::read_dir(&scene.there).unwrap().next().unwrap().unwrap().path();
    let mut names = fs::read_dir(hidden).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    let file =
        names.find_map(|name| u64::from_str_radix(name.strip_prefix("push-")?.split('-').next()?, 16).ok());
    let ask = |verb: u8, ticket: u64, length: u64, data: &[u8]| {
        let words = [ticket, 0, length].map(u64::to_le_bytes).concat();
        let request = [&[verb][..], &words, &6_u16.to_le_bytes(), b"latest", data].concat();
        client.call(scene.server.address(), "lanebreak.transfer", request).wait().unwrap()
    };
    let (to_claim, to_begin) = (7, 3);
    ask(to_begin, 0, 20 * MB as u64, &ask(to_claim, file.unwrap(), 0, &[])[..25]);
    assert!(scene.run_again().unwrap() > 0 && scene.holds_only(&object(20 * MB, 1)));
}

/// So it is if the earlier run has committed, and has not had the answer.
#[test]
fn a_push_that_is_taken_up_succeeds_if_the_object_has_its_bytes() {
    let scene = Scene::new();
    fs::write(scene.there.path().join("latest"), object(20 * MB, 1)).unwrap();
    scene.server.replace_store(folder(&scene.there));
    scene.run_again().unwrap();
    assert!(scene.holds_only(&object(20 * MB, 1)));
}

#[test]
fn a_push_keeps_its_place_though_another_has_needed_the_room_of_idle_drafts() {
    lanebreak_test_support::in_own_network(|| {
        let there = TempDir::new().unwrap();
        let sh = |line| Command::new("sh").args(["-c", line, "sh"]).arg(there.path()).status().unwrap();
        if !sh("mount -t tmpfs -o size=24m tmpfs $1").success() {
            return lanebreak_test_support::skip("it needs to mount");
        }
        let (scene, client) = (Scene::in_folder(TempDir::new_in(&there).unwrap()), bind(builder()));
        client.push(scene.server.address(), "latest", "later").wait().unwrap();
        client.push(scene.server.address(), "too large", object(32 * MB, 2)).wait().unwrap_err();
        let result = scene.run_again();
        sh("umount --lazy $1");
        assert!(matches!(result, Err(TransferError::Superseded)), "{result:?}");
    });
}

#[test]
fn cleaning_forgets_a_push_that_was_given_up() {
    let scene = Scene::new();
    bind(builder()).push(scene.server.address(), "latest", "later").wait().unwrap();
    folder(&scene.there).clean(|_, has_gone| assert!(has_gone)).unwrap();
    assert!(scene.holds_only(b"later"));
}
