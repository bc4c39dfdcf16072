use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, symlink};
use std::os::unix::net::UnixListener;
use std::process::Command;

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
    let (server, file) =
        (serve(gate.before(store.clone())), tempfile::NamedTempFile::new().unwrap().into_temp_path());
    fs::write(&file, object(40 * MB, 1)).unwrap();
    let mut push = client.push(server.address(), "a", Source::file(&file).unwrap());
    gate.wait_until_reached();
    fs::File::options().write(true).open(&file).unwrap().write_all_at(b"changed", 0).unwrap();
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

#[test]
fn a_push_whose_folder_is_moved_away_lands_under_its_own_name_and_writes_no_more_there() {
    for is_a_new_push in [false, true] {
        let (outer, gate, client) = (TempDir::new().unwrap(), Gate::new(), bind(builder()));
        let (served, archive) = (outer.path().join("served"), outer.path().join("archive"));
        fs::create_dir_all(served.join("latest")).unwrap();
        fs::write(served.join("latest/weights"), "old").unwrap();
        let server = serve(gate.before(Folder::open(&served).unwrap()));
        let start = || client.push(server.address(), "latest/weights", object(40 * MB, 1));
        let mut push = start();
        gate.wait_until_reached();
        fs::rename(served.join("latest"), &archive).unwrap();
        is_a_new_push.then(|| push = start());
        gate.open();
        push.wait().unwrap();
        assert!(fs::read(archive.join("weights")).unwrap() == b"old");
        assert!(fs::read(served.join("latest/weights")).unwrap() == object(40 * MB, 1));
        let bytes = drafts_in(&archive).iter().map(|draft| fs::metadata(draft).unwrap().len()).sum::<u64>();
        assert!((1..40 * MB as u64).contains(&bytes));
    }
}

#[test]
fn a_transfer_replaces_nothing_but_a_file_or_a_plain_link_to_one() {
    let (there, client) = (TempDir::new().unwrap(), bind(builder()));
    let (server, at) = (serve(folder(&there)), |name| there.path().join(name));
    fs::write(at("source"), "new").unwrap();
    let (_socket, output) =
        (UnixListener::bind(at("socket")).unwrap(), fs::File::create(at("output")).unwrap());
    assert!(Command::new("mkfifo").arg(at("pipe")).status().unwrap().success());
    symlink("/dev/null", at("null")).unwrap();
    symlink(format!("/proc/self/fd/{}", output.as_raw_fd()), at("stdout")).unwrap();
    for name in ["socket", "pipe", "null", "stdout"] {
        let error = client.pull_to_file(server.address(), "source", at(name)).wait().unwrap_err();
        assert!(error.to_string().contains("not a regular file"), "{name}: {error}");
        assert!(!fs::symlink_metadata(at(name)).unwrap().is_file());
    }
    for name in ["socket", "pipe"] {
        let error = client.push(server.address(), name, "new").wait().unwrap_err();
        assert!(error.to_string().contains("not a regular file"), "{name}: {error}");
    }
    symlink("output", at("link")).unwrap();
    client.pull_to_file(server.address(), "source", at("link")).wait().unwrap();
    assert_eq!([at("link"), at("output")].map(|path| fs::read_to_string(path).unwrap()), ["new", ""]);
}

#[test]
fn a_push_does_not_replace_a_link_to_a_folder_beside_its_own() {
    let (there, client) = (TempDir::new().unwrap(), bind(builder()));
    let server = serve(folder(&there));
    client.push(server.address(), "steps/100/weights", "saved").wait().unwrap();
    fs::create_dir(there.path().join("links")).unwrap();
    symlink("../steps/100", there.path().join("links/latest")).unwrap();
    let result = client.push(server.address(), "links/latest", "with the slash forgotten").wait();
    assert!(matches!(result, Err(TransferError::Refused { .. })), "{result:?}");
    assert_eq!(client.pull(server.address(), "links/latest/weights").wait().unwrap(), "saved");
}

/// The folder is served by a path that has a link in it, as `/data` may stand for a mounted disk.
#[test]
fn a_push_does_not_replace_an_absolute_link_to_a_folder() {
    let (outer, client) = (TempDir::new().unwrap(), bind(builder()));
    let [disk, served] = ["disk", "served"].map(|name| outer.path().join(name));
    fs::create_dir(&disk).unwrap();
    symlink(&disk, &served).unwrap();
    let (server, latest) = (serve(Folder::open(&served).unwrap()), served.join("latest"));
    client.push(server.address(), "steps/100/weights", "saved").wait().unwrap();
    for spelling in [disk.canonicalize().unwrap(), served] {
        symlink(spelling.join("steps/100"), &latest).unwrap();
        let result = client.push(server.address(), "latest", "with the slash forgotten").wait();
        assert!(matches!(result, Err(TransferError::Refused { .. })), "{spelling:?}: {result:?}");
        assert_eq!(fs::read(latest.join("weights")).unwrap(), b"saved");
        fs::remove_file(&latest).unwrap();
    }
}

#[test]
fn a_push_learns_nothing_of_what_a_link_leads_to_outside_the_served_folder() {
    let (outer, client) = (TempDir::new().unwrap(), bind(builder()));
    let at = |name: &str| outer.path().join(name);
    ["served", "folder"].into_iter().for_each(|name| fs::create_dir(at(name)).unwrap());
    fs::write(at("file"), "secret").unwrap();
    let server = serve(Folder::open(at("served")).unwrap());
    for name in ["file", "nothing", "folder"] {
        for target in [at(name), format!("../{name}").into(), at("served/..").join(name)] {
            symlink(&target, at("served/link")).unwrap();
            let result = client.push(server.address(), "link", "new").wait();
            assert!(result.is_ok(), "{target:?}: {result:?}");
            fs::remove_file(at("served/link")).unwrap();
        }
    }
}

#[test]
fn a_file_that_is_longer_than_it_says_is_neither_sent_nor_served() {
    let (server, client) = (serve(Folder::open("/proc").unwrap().read_only()), bind(builder()));
    let pulled = client.pull(server.address(), "version").wait().unwrap_err();
    for error in [pulled.to_string(), Source::file("/proc/version").unwrap_err().to_string()] {
        assert!(error.contains("send a copy"), "{error}");
    }
}

#[test]
fn a_pipe_with_no_writer_is_refused_as_a_source_at_once() {
    let here = TempDir::new().unwrap();
    let path = here.path().join("pipe");
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    let opening = std::thread::spawn(|| Source::file(path));
    eventually("the pipe is refused", || opening.is_finished());
    opening.join().unwrap().unwrap_err();
}

#[test]
fn a_file_that_was_empty_and_has_been_written_to_is_not_delivered() {
    let (store, client, file) =
        (store(), bind(builder()), tempfile::NamedTempFile::new().unwrap().into_temp_path());
    let (server, source) = (serve(store.clone()), Source::file(&file).unwrap());
    fs::write(&file, "no longer empty").unwrap();
    assert!(matches!(client.push(server.address(), "a", source).wait(), Err(TransferError::Changed)));
    assert_eq!(store.get("a"), None);
}

#[test]
fn a_pull_that_found_an_empty_object_and_waited_for_its_draft_brings_the_newer_one() {
    let (here, store, client) = (TempDir::new().unwrap(), store(), bind(builder()));
    let (server, path) = (serve(store.clone()), here.path().join("file"));
    store.insert("a", "");
    let rival = folder(&here).draft("file", 0).unwrap();
    let mut pull = client.pull_to_file(server.address(), "a", &path);
    // Were this too short, the pull would find the newer one at once.
    std::thread::sleep(Duration::from_millis(200));
    store.insert("a", "newer");
    drop(rival);
    pull.wait().unwrap();
    assert_eq!(fs::read_to_string(path).unwrap(), "newer");
}

#[test]
#[allow(unsafe_code)]
fn writes_through_a_memory_map_fail_a_push_and_give_a_pull_one_version() {
    let places =
        || [TempDir::new_in("/dev/shm"), TempDir::new_in(env!("CARGO_TARGET_TMPDIR"))].map(Result::unwrap);
    for (place, is_push) in
        [true, false].into_iter().flat_map(|is_push| places().map(|place| (place, is_push)))
    {
        let (store, gate, client, path) = (store(), Gate::new(), bind(builder()), place.path().join("a"));
        fs::write(&path, vec![1; 30 * MB]).unwrap();
        let change = || {
            let file = fs::File::options().read(true).write(true).open(&path).unwrap();
            // SAFETY: nothing else changes the file.
            let mut map = unsafe { memmap2::MmapMut::map_mut(&file) }.unwrap();
            // On tmpfs, a page that has been read first is written to with no fault, and so no time moves.
            map.iter_mut().for_each(|byte| *byte = std::hint::black_box(*byte) + 1);
        };
        if is_push {
            let server = serve(gate.before(store.clone()));
            let mut push = client.push(server.address(), "a", Source::file(&path).unwrap());
            gate.wait_until_reached();
            change();
            gate.open();
            assert!(matches!(push.wait(), Err(TransferError::Changed)), "a mix was pushed");
            assert_eq!(store.get("a"), None);
        } else {
            let server = serve(gate.before(folder(&place)));
            let mut pull = client.pull(server.address(), "a");
            gate.wait_until_reached();
            eventually("the pull has some of the first", || pull.progress().done_bytes > 0);
            change();
            gate.open();
            assert!(pull.wait().unwrap() == vec![2; 30 * MB], "a mix was pulled");
        }
    }
}

#[test]
fn a_pull_to_a_path_that_can_only_be_a_folder_makes_and_replaces_no_file() {
    let (here, store, client) = (TempDir::new().unwrap(), store(), bind(builder()));
    store.insert("a", "new");
    let server = serve(store);
    fs::write(here.path().join("file"), "old").unwrap();
    for path in ["file/", "file/.", "missing/", "missing/./"] {
        let result = client.pull_to_file(server.address(), "a", here.path().join(path)).wait();
        assert!(matches!(result, Err(TransferError::Local(_))), "{path}: {result:?}");
    }
    assert_eq!(names_in(&here), ["file"]);
    assert_eq!(fs::read_to_string(here.path().join("file")).unwrap(), "old");
}

#[test]
fn a_push_whose_folder_goes_as_it_begins_is_not_told_that_there_is_no_such_object() {
    let (outer, client) = (TempDir::new().unwrap(), bind(builder()));
    let [served, archive] = ["served", "archive"].map(|name| outer.path().join(name));
    [&served, &archive].into_iter().for_each(|folder| fs::create_dir(folder).unwrap());
    let store = Folder::open(&served).unwrap();
    let (began, latest) = (Instant::now(), served.join("latest"));
    let goes_on = || began.elapsed() < Duration::from_millis(200);
    std::thread::scope(|scope| {
        let names = (0..).take_while(|_| goes_on()).map(|nth: u64| archive.join(nth.to_string()));
        scope.spawn(|| names.for_each(|name| drop(fs::rename(&latest, name))));
        while goes_on() {
            let kind = store.draft("latest/weights", 1).err().map(|error| error.kind());
            assert_ne!(kind, Some(std::io::ErrorKind::NotFound));
        }
    });

    let server = serve(store);
    fs::remove_dir_all(served).unwrap();
    let error = client.push(server.address(), "weights", "new").wait().unwrap_err();
    assert!(error.to_string().contains("has been removed"), "{error}");
}

#[test]
fn a_served_folder_that_its_path_no_longer_leads_to_is_neither_written_nor_read() {
    for is_a_link in [false, true] {
        let (outer, gate, client) = (TempDir::new().unwrap(), Gate::opened(), bind(builder()));
        let [latest, archive] = ["latest", "step-100"].map(|name| outer.path().join(name));
        fs::create_dir(if is_a_link { &archive } else { &latest }).unwrap();
        if is_a_link {
            std::os::unix::fs::symlink(&archive, &latest).unwrap();
        }
        fs::write(latest.join("weights"), "archived").unwrap();
        let server = serve(gate.before(Folder::open(&latest).unwrap()));
        let push = |name| client.push(server.address(), name, "");

        gate.shut_after(0);
        let mut under_way = push("weights");
        gate.wait_for_commits_under_way(1);
        if is_a_link { fs::remove_file(&latest) } else { fs::rename(&latest, &archive) }.unwrap();
        gate.open();
        let first = under_way.wait();
        fs::create_dir(&latest).unwrap();
        let pulled = client.pull(server.address(), "weights").wait().map(drop);
        let results = [first, push("weights").wait(), push("new/weights").wait(), pulled];
        assert_eq!(fs::read_to_string(archive.join("weights")).unwrap(), "archived");
        assert!(!archive.join("new").exists());
        for error in results.map(Result::unwrap_err) {
            assert!(error.to_string().contains("restart the server"), "{error}");
        }

        fs::remove_dir(&latest).unwrap();
        fs::rename(&archive, &latest).unwrap();
        push("weights").wait().unwrap();
    }
}

#[test]
fn a_folder_that_was_opened_by_a_relative_path_outlasts_the_working_directory() {
    lanebreak_test_support::in_own_process(|| {
        let outer = TempDir::new().unwrap();
        let [served, here] = ["served", "here"].map(|name| outer.path().join(name));
        [&served, &here].into_iter().for_each(|folder| fs::create_dir(folder).unwrap());
        std::env::set_current_dir(&here).unwrap();
        let server = serve(Folder::open("./../served/").unwrap());
        fs::remove_dir(here).unwrap();
        bind(builder()).push(server.address(), "a", "new").wait().unwrap();
        assert!(served.join("a").exists());
    });
}

#[test]
fn pulls_from_two_mounts_of_one_working_directory_each_go_where_their_paths_lead() {
    lanebreak_test_support::in_own_network(|| {
        let (outer, store, client) = (TempDir::new().unwrap(), store(), bind(builder()));
        let [first, second] = ["first/here", "second/here"].map(|path| outer.path().join(path));
        [&first, &second].into_iter().for_each(|folder| fs::create_dir_all(folder).unwrap());
        let run = |command: &mut std::process::Command| assert!(command.status().unwrap().success());
        run(std::process::Command::new("mount").arg("--bind").args([&first, &second]));
        store.insert("a", "new");
        let server = serve(store);
        let _pulls = [&first, &second].map(|here| {
            std::env::set_current_dir(here).unwrap();
            let mut pull = client.pull_to_file(server.address(), "a", "../a");
            pull.wait().unwrap();
            pull
        });
        run(std::process::Command::new("umount").arg("--lazy").arg(&second));
        assert!(["first/a", "second/a"].iter().all(|path| outer.path().join(path).exists()));
    });
}

#[test]
fn a_draft_is_free_when_its_process_has_died_though_a_child_of_that_lives() {
    lanebreak_test_support::in_own_process(|| open_a_draft_whose_process_left_an_orphan(libc::fork));
}

#[test]
#[allow(unsafe_code)]
fn a_draft_is_free_when_its_process_has_died_though_a_child_of_a_bare_clone_lives() {
    unsafe extern "C" fn clone() -> libc::pid_t {
        // SAFETY: with no flag but the signal, this is `fork` without its handlers.
        unsafe {
            libc::syscall(libc::SYS_clone, libc::SIGCHLD as libc::c_long, 0_usize, 0_usize, 0_usize, 0_usize)
                as _
        }
    }
    lanebreak_test_support::in_own_process(|| {
        lanebreak_test_support::expect_failure("bug-an-orphan-keeps-a-draft-locked", "WouldBlock", || {
            open_a_draft_whose_process_left_an_orphan(clone)
        });
    });
}

#[allow(unsafe_code)]
fn open_a_draft_whose_process_left_an_orphan(fork: unsafe extern "C" fn() -> libc::pid_t) {
    use std::io::Read;

    let there = TempDir::new().unwrap();
    let (store, (mut reader, writer)) = (folder(&there), std::io::pipe().unwrap());
    let (mut has_started, starting) = std::io::pipe().unwrap();
    // SAFETY: no other thread of this process is at work, and the children end without unwinding.
    unsafe {
        let parent = libc::fork();
        if parent == 0 {
            let _draft = store.draft("a", 1);
            if fork() == 0 {
                // It lives until the test ends.
                libc::close(writer.as_raw_fd());
                libc::close(starting.as_raw_fd());
                let _ = reader.read(&mut [0]);
            }
            libc::_exit(0);
        }
        assert_eq!(libc::waitpid(parent, std::ptr::null_mut(), 0), parent);
    }
    drop(starting);
    assert_eq!(has_started.read(&mut [0]).unwrap(), 0);
    assert_eq!(store.draft("a", 1).err().map(|error| error.kind()), None);
}

/// A library's constructor may wait for `fork` in turn, or for a lock that the forking thread holds.
#[test]
#[allow(unsafe_code)]
fn a_fork_does_not_wait_for_a_library_that_another_thread_is_loading() {
    lanebreak_test_support::in_own_process(|| {
        let there = TempDir::new().unwrap();
        let (_draft, library) = (folder(&there).draft("a", 1).unwrap(), there.path().join("library"));
        assert!(Command::new("mkfifo").arg(&library).status().unwrap().success());
        let name = std::ffi::CString::new(library.to_str().unwrap()).unwrap();
        let (step, has_forked) = (&std::sync::Barrier::new(2), &std::sync::atomic::AtomicBool::new(false));
        let has_forked_soon = || {
            let has = || has_forked.load(std::sync::atomic::Ordering::SeqCst);
            (0..10_000).map(|_| std::thread::sleep(Duration::from_millis(1))).any(|()| has())
        };
        std::thread::scope(|scope| {
            scope.spawn(|| {
                step.wait();
                step.wait();
                // SAFETY: the child ends at once.
                unsafe {
                    if libc::fork() == 0 {
                        libc::_exit(0);
                    }
                }
                has_forked.store(true, std::sync::atomic::Ordering::SeqCst);
            });
            step.wait();
            // SAFETY: the name outlives the call, and nothing is loaded from an empty pipe.
            scope.spawn(|| _ = unsafe { libc::dlopen(name.as_ptr(), libc::RTLD_NOW) });
            let being_read = fs::OpenOptions::new().write(true).open(&library).unwrap();
            step.wait();
            let has_forked = has_forked_soon();
            drop(being_read);
            assert!(has_forked, "it waited for the loader");
        });
    });
}

#[test]
#[allow(unsafe_code)]
fn a_fork_takes_no_draft_from_the_parent_and_no_other_descriptor_from_the_child() {
    lanebreak_test_support::in_own_process(|| {
        let there = TempDir::new().unwrap();
        let store = folder(&there);
        drop(store.draft("closed", 1).unwrap());
        // One of these has the number that that draft had.
        let others = [(); 8].map(|()| tempfile::tempfile().unwrap());
        let (mut draft, mut status) = (store.draft("a", 1).unwrap(), 0);
        // SAFETY: no other thread of this process is at work, and the child ends without unwinding.
        unsafe {
            let child = libc::fork();
            if child == 0 {
                let is_refused = draft.write_at(0, b"c").is_err();
                drop(draft);
                let has_the_others = others.iter().all(|file| file.write_all_at(b"x", 0).is_ok());
                libc::_exit(i32::from(!(is_refused && has_the_others)));
            }
            assert_eq!((libc::waitpid(child, &raw mut status, 0), status), (child, 0));
        }
        assert_eq!(store.draft("a", 1).err().map(|error| error.kind()), Some(std::io::ErrorKind::WouldBlock));
        draft.write_at(0, b"p").and_then(|()| draft.commit()).unwrap();
        assert_eq!(fs::read(there.path().join("a")).unwrap(), b"p");
    });
}
