//! A pull delivers one whole version, or fails as `Changed`.

use std::os::unix::fs::FileExt;

use lanebreak_test_support::{expect_failure, in_own_network, in_own_process};
use lanebreak_transfer::{FolderId, FolderOptions};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::changes::sender;
use super::*;

fn open_files_in(folder: &Path) -> usize {
    let targets = fs::read_dir("/proc/self/fd").unwrap().flat_map(|it| fs::read_link(it.unwrap().path()));
    targets.filter(|target| target.starts_with(folder) && target != folder).count()
}

#[test]
fn a_pull_delivers_its_whole_version_though_the_folder_is_being_removed() {
    for line in ["rm model/shard-3", "rm model/*", "rm -r model", "mv model away"] {
        let (client, server) = (Host::client(), sender());
        let (whole, pull) = (contents(&server.path("model")), client.pull(&server, "model", "copy"));
        has_begun(&pull);
        assert!(sh(server.root.path(), line));
        finish(pull).unwrap();
        assert!(client.has("copy", &whole), "{line}");
    }
}

#[test]
fn a_crowd_gets_its_whole_version_though_the_folder_is_removed() {
    let (hosts, server) = ([(); 4].map(|()| Host::client()), sender());
    let whole = contents(&server.path("model"));
    let pulls = hosts.each_ref().map(|host| host.pull(&server, "model", "copy"));
    pulls.iter().for_each(has_begun);
    fs::remove_dir_all(server.path("model")).unwrap();
    for (pull, host) in pulls.into_iter().zip(&hosts) {
        finish(pull).unwrap();
        assert!(host.has("copy", &whole));
    }
}

#[test]
fn pulls_of_two_versions_of_one_name_each_get_their_own() {
    let (hosts, server) = ([(); 2].map(|()| Host::client()), sender());
    (0..4).for_each(|shard| write(server.path(&format!("next/shard-{shard}")), 3 * MIB));
    write(server.path("model/shard-4"), 24 * MIB);
    let versions = ["model", "next"].map(|name| contents(&server.path(name)));
    let first = hosts[0].pull(&server, "model", "copy");
    has_begun(&first);
    assert!(sh(server.root.path(), "mv model old && mv next model && rm -r old"));
    let second = hosts[1].pull(&server, "model", "copy");
    has_begun(&second);
    assert!(sh(server.root.path(), "rm -r model"));
    finish(first).and(finish(second)).unwrap();
    assert!(hosts[0].has("copy", &versions[0]) && hosts[1].has("copy", &versions[1]));
}

/// Pulls `model` once `before` has run, and runs `during` amid the pull. Gives whether the version arrived, or was `Changed`.
fn is_delivered(before: &str, excluded: &[&str], during: &str) -> bool {
    let (client, server) = (Host::client(), sender());
    assert!(sh(server.root.path(), before));
    let options = FolderOptions::default().exclude(excluded.iter().copied()).unwrap();
    let id = FolderId::of(server.path("model"), options.clone()).unwrap();
    let pull =
        client.endpoint.pull_folder_with(server.endpoint.address(), "model", client.path("copy"), options);
    has_begun(&pull);
    assert!(sh(server.root.path(), during));
    match finish(pull) {
        Err(TransferError::Changed) => false,
        result => {
            result.is_ok_and(|_| FolderId::of(client.path("copy"), Default::default()).unwrap() == id)
                || panic!("{before}, then {during}: neither that version nor Changed")
        }
    }
}

#[test]
fn what_a_removal_has_left_is_not_delivered_if_the_removal_goes_on() {
    for (before, during) in [
        ("rm model/shard-0", "rm model/shard-3"),
        ("rm model/shard-0 && sleep 0.1 && cp -al model backup", "rm -r model"),
        ("mkdir model/sub && mv model/shard-[01] model/sub && sleep 0.1 && rm model/sub/*", "rm -r model"),
        ("rm model/shard-0 && sleep 1.1 && touch model/moving.log", "rm model/shard-3 && mv model away"),
    ] {
        assert!(!is_delivered(&format!("sleep 0.1 && {before}"), &["*.log"], during), "{before}");
    }
}

#[test]
fn a_mix_of_two_saves_is_not_delivered_if_the_older_one_is_then_deleted() {
    let save_over = "sleep 1.1 && echo new > model/new-shard";
    assert!(!is_delivered(save_over, &[], "rm model/shard-*"));
    assert!(!is_delivered(save_over, &[], "rm model/shard-* && mv model final"));
}

#[test]
fn a_mix_of_two_saves_is_not_delivered_though_the_older_one_has_just_been_linked_or_copied() {
    for backup in ["cp -al model backup", "mv model backup && cp -a backup model"] {
        let save_over = format!("sleep 1.1 && {backup} && echo new > model/new-shard");
        assert!(!is_delivered(&save_over, &[], "rm model/shard-*"), "{backup}");
    }
}

/// The same steps make [a mix](a_mix_of_two_saves_is_not_delivered_if_the_older_one_is_then_deleted), or
/// [remains](what_a_removal_has_left_is_not_delivered_if_the_removal_goes_on).
#[test]
fn a_whole_version_that_looks_like_a_step_of_a_save_or_a_removal_outlasts_its_files() {
    for (before, during) in [
        ("sleep 1.1 && echo last > model/shard-4", "rm model/shard-0"),
        ("touch model/lock && sleep 0.1 && rm model/lock", "rm -r model"),
    ] {
        let was_delivered = is_delivered(before, &[], during);
        expect_failure("bug-a-pull-fails-if-its-pinned-version-looks-half-done", "lost its pins", || {
            assert!(was_delivered, "it lost its pins: {before}");
        });
    }
}

#[test]
fn a_whole_version_outlasts_its_folder_after_new_links_and_changes_to_excluded_files() {
    for before in [
        "echo new > model/tmp && sleep 0.1 && mv model/tmp model/index && sleep 0.1 && cp -al model best",
        "sleep 1.1 && touch model/eval.log",
    ] {
        let was_delivered = is_delivered(before, &["*.log"], "rm -r model");
        expect_failure("bug-a-later-change-hides-a-folders-last-step", "lost its pins", || {
            assert!(was_delivered, "it lost its pins: {before}");
        });
    }
}

#[test]
fn remains_are_not_delivered_though_their_times_do_not_show_the_first_removal() {
    for before in [
        "ln model/shard-3 model/best && sleep 0.1 && rm model/best",
        "sleep 0.1 && rm model/shard-0 && touch -r model/shard-1 model",
    ] {
        let was_delivered = is_delivered(before, &[], "rm model/shard-3");
        expect_failure("bug-a-later-change-hides-a-folders-last-step", "remains", || {
            assert!(!was_delivered, "remains were delivered: {before}");
        });
    }
}

#[test]
fn a_version_whose_last_change_was_no_removal_outlasts_its_folder() {
    for before in [
        "echo new > model/tmp && sleep 0.1 && mv model/tmp model/index",
        "cp -al model backup && chmod -R a-w model/*",
        "cp -a model other && rm -r model && mv other model",
    ] {
        assert!(is_delivered(&format!("sleep 0.1 && {before}"), &[], "rm -r model"), "{before}");
    }
    assert!(is_delivered("sleep 0.1 && rm model/shard-0", &[], "mv model away"));
}

#[test]
fn a_pull_keeps_its_pins_after_a_pull_of_another_folder_with_the_same_contents() {
    let (hosts, server) = ([(); 2].map(|()| Host::client()), sender());
    write(server.path("model/shard-4"), 72 * MIB);
    assert!(sh(server.root.path(), "cp -al model best"));
    let (whole, earlier) = (contents(&server.path("model")), hosts[0].pull(&server, "best", "copy"));
    has_begun(&earlier);
    drop(earlier);
    let pull = hosts[1].pull(&server, "model", "copy");
    // That takes longer than idle pins last.
    eventually("most arrives", || pull.progress().done_bytes >= 72 * MIB as u64);
    fs::remove_dir_all(server.path("model")).unwrap();
    finish(pull).unwrap();
    assert!(hosts[1].has("copy", &whole));
}

/// The pull's version was a save in progress.
#[test]
fn a_version_whose_folder_gains_a_file_and_is_then_removed_is_not_delivered() {
    let (client, server) = (Host::client(), sender());
    write(server.path("model/shard-4"), 24 * MIB);
    let pull = client.pull(&server, "model", "copy");
    has_begun(&pull);
    write(server.path("model/index"), 10);
    eventually("most arrives", || pull.progress().done_bytes >= 36 * MIB as u64);
    assert!(sh(server.root.path(), "rm model/index model/shard-3"));
    let result = finish(pull);
    assert!(matches!(result, Err(TransferError::Changed)), "{result:?}");
}

/// No look at the folder could fall between the write and the rename.
#[test]
fn a_version_that_is_written_to_and_renamed_at_once_is_not_delivered() {
    type Write = fn(&Path);
    let writes: [Write; 4] = [
        |model| fs::write(model.join("sub/index"), "new").unwrap(),
        |model| fs::rename(model.with_file_name("next/shard-0"), model.join("shard-0")).unwrap(),
        |model| fs::write(model.join("empty"), "new").unwrap(),
        |model| {
            let file = fs::File::options().write(true).open(model.join("config")).unwrap();
            let time = file.metadata().unwrap().modified().unwrap();
            file.write_all_at(b"new", 0).and_then(|()| file.set_modified(time)).unwrap();
        },
    ];
    for (nth, write) in writes.into_iter().enumerate() {
        let (client, server) = (Host::client(), sender());
        assert!(sh(&server.path("model"), "mkdir sub && touch empty && echo old > config"));
        let pull = client.pull(&server, "model", "copy");
        eventually("the first files arrive", || pull.progress().done_bytes >= 8 * MIB as u64);
        write(&server.path("model"));
        fs::rename(server.path("model"), server.path("final")).unwrap();
        let result = finish(pull);
        assert!(matches!(result, Err(TransferError::Changed)), "write {nth}: {result:?}");
        assert!(!client.path("copy").exists());
    }
}

#[test]
fn a_version_that_is_written_to_behind_a_link_and_then_renamed_is_not_delivered() {
    for (link, target) in [("../next/shard-0", "next/shard-0"), ("logs/state", "model/logs/state")] {
        let (client, server) = (Host::client(), sender());
        assert!(sh(
            server.root.path(),
            &format!("mkdir model/logs && echo old > {target} && ln -s {link} model/linked")
        ));
        let options = FolderOptions::default().exclude(["logs"]).unwrap();
        let pull = client.endpoint.pull_folder_with(
            server.endpoint.address(),
            "model",
            client.path("copy"),
            options,
        );
        eventually("the first files arrive", || pull.progress().done_bytes >= 8 * MIB as u64);
        assert!(sh(server.root.path(), &format!("echo new > new && mv new {target} && mv model final")));
        let result = finish(pull);
        assert!(matches!(result, Err(TransferError::Changed)), "{link}: {result:?}");
    }
}

#[test]
fn a_pull_does_not_rely_on_the_watch_of_an_earlier_folder_with_the_same_files() {
    let (client, server) = (Host::client(), sender());
    assert!(sh(server.root.path(), "mkdir model/base && mv model/shard-* model/base"));
    finish(client.pull(&server, "model", "first")).unwrap();
    assert!(sh(server.root.path(), "mv model earlier && mkdir model && mv earlier/base model"));
    let other = Host::client();
    let pull = other.pull(&server, "model", "copy");
    has_begun(&pull);
    write(server.path("model/index"), 10);
    finish(pull).unwrap();
    assert!(other.has("copy", &contents(&server.path("model"))));
}

/// In tmpfs a write to a page that the map has read raises no event and moves no time.
#[test]
#[allow(unsafe_code)]
fn a_version_that_is_written_to_through_an_open_map_and_then_renamed_is_not_delivered() {
    let root = TempDir::new_in("/dev/shm").unwrap();
    let (client, server) = (Host::client(), Host { root, ..sender() });
    server.endpoint.replace_store(Folder::open(&server.root).unwrap());
    write(server.path("model/config"), 4_096);
    write(server.path("model/weights"), 24 * MIB);
    let pull = client.pull(&server, "model", "copy");
    eventually("the first file arrives", || pull.progress().done_bytes >= 8 * MIB as u64);
    let file = fs::File::options().read(true).write(true).open(server.path("model/config")).unwrap();
    // SAFETY: nobody shortens the file.
    let mut map = unsafe { memmap2::MmapMut::map_mut(&file) }.unwrap();
    map[0] = !std::hint::black_box(map[0]);
    fs::rename(server.path("model"), server.path("final")).unwrap();
    let result = finish(pull);
    assert!(matches!(result, Err(TransferError::Changed)), "{result:?}");
}

#[test]
fn a_write_to_a_subfolder_with_two_names_counts_unless_both_leave_it_out() {
    for link in ["latest", "the-latest"] {
        let (client, server) = (Host::client(), sender());
        let line = format!("mkdir step-1 && mv shard-* step-1 && ln -s step-1 {link}");
        assert!(sh(&server.path("model"), &line));
        let (source, options) =
            (server.endpoint.address(), FolderOptions::default().exclude(["/step-*/*"]).unwrap());
        let pull = client.endpoint.pull_folder_with(source, "model", client.path("copy"), options);
        has_begun(&pull);
        assert!(sh(server.root.path(), "echo new > model/step-1/index && mv model final"));
        let result = finish(pull);
        assert!(matches!(result, Err(TransferError::Changed)), "{link}: {result:?}");
    }
}

#[test]
fn a_version_that_gains_a_pushed_subfolder_and_is_then_renamed_is_not_delivered() {
    let (client, server) = (Host::client(), sender());
    // As a push leaves it until its commit.
    let mark = format!("model/optimizer/.lanebreak-draft-{:032}", 0);
    assert!(sh(server.root.path(), &format!("mkdir model/optimizer && touch {mark}")));
    let pull = client.pull(&server, "model", "copy");
    eventually("the first files arrive", || pull.progress().done_bytes >= 8 * MIB as u64);
    assert!(sh(
        server.root.path(),
        &format!("echo new > model/optimizer/state && rm {mark} && mv model final")
    ));
    let result = finish(pull);
    assert!(matches!(result, Err(TransferError::Changed)), "{result:?}");
}

#[test]
fn a_pull_that_is_resumed_after_an_outage_gets_its_pinned_version_though_the_folder_has_gone() {
    in_own_network(|| {
        let (client, server) = (Host::client(), sender());
        let (whole, mut pull) = (contents(&server.path("model")), client.pull(&server, "model", "copy"));
        has_begun(&pull);
        assert!(sh(server.root.path(), "ip link set lo down && rm -r model"));
        assert!(matches!(pull.wait(), Err(TransferError::Silent { .. })));
        assert!(sh(server.root.path(), "ip link set lo up"));
        pull.resume();
        match finish(pull) {
            Ok(_) => assert!(client.has("copy", &whole)),
            // On a slow machine the pins may have expired first.
            Err(error) => assert_eq!(open_files_in(&server.path("model")), 0, "{error}"),
        }
    });
}

#[test]
fn a_pull_delivers_its_whole_version_though_what_has_its_name_then_cannot_be_listed() {
    for line in
        ["rm model/shard-0", "rm -r model && touch model", "rm -r model && mkdir model && mkfifo model/pipe"]
    {
        let (client, server) = (Host::client(), sender());
        std::os::unix::fs::symlink("shard-0", server.path("model/best")).unwrap();
        assert!(sh(server.root.path(), "touch -h model/*"));
        let (whole, pull) = (contents(&server.path("model")), client.pull(&server, "model", "copy"));
        has_begun(&pull);
        assert!(sh(server.root.path(), line));
        finish(pull).expect(line);
        assert!(client.has("copy", &whole), "{line}");
    }
}

#[test]
fn what_a_pull_leaves_out_is_no_write_to_its_version() {
    let (client, server) = (Host::client(), sender());
    let (whole, options) =
        (contents(&server.path("model")), FolderOptions::default().exclude(["*.log"]).unwrap());
    let pull =
        client.endpoint.pull_folder_with(server.endpoint.address(), "model", client.path("copy"), options);
    has_begun(&pull);
    assert!(sh(server.root.path(), "echo line > model/train.log && rm -r model"));
    finish(pull).unwrap();
    assert!(client.has("copy", &whole));
}

#[test]
fn a_folder_with_too_many_files_to_pin_is_pulled_and_fails_as_changed_if_it_loses_one() {
    in_own_process(|| {
        setrlimit(Resource::Nofile, Rlimit { current: Some(1_024), ..getrlimit(Resource::Nofile) }).unwrap();
        let (client, server) = (Host::client(), sender());
        (0..300).for_each(|number| write(server.path(&format!("model/small/{number}")), 10));
        let pull = client.pull(&server, "model", "copy");
        has_begun(&pull);
        assert!(open_files_in(&server.path("model")) < 300);
        fs::remove_file(server.path("model/small/99")).unwrap();
        let result = finish(pull);
        assert!(matches!(result, Err(TransferError::Changed)), "{result:?}");
        finish(client.pull(&server, "model", "copy")).unwrap();
        assert!(client.has("copy", &contents(&server.path("model"))));
    });
}

/// The thread of this process that surveys a folder now.
fn surveyor() -> Option<PathBuf> {
    let mut threads = fs::read_dir("/proc/self/task").unwrap().flatten().map(|it| it.path());
    threads.find(|thread| fs::read_to_string(thread.join("comm")).is_ok_and(|name| name == "lb-survey\n"))
}

#[test]
fn an_unpinned_pull_does_not_take_what_a_removal_leaves_of_the_folder_that_replaced_its_own() {
    in_own_process(|| {
        setrlimit(Resource::Nofile, Rlimit { current: Some(1_024), ..getrlimit(Resource::Nofile) }).unwrap();
        let (client, server) = (Host::client(), sender());
        for folder in ["model", "next"] {
            (0..300).for_each(|number| write(server.path(&format!("{folder}/small/{number}")), 10));
        }
        let pull = client.pull(&server, "model", "copy");
        has_begun(&pull);
        assert!(sh(server.root.path(), "touch next/done && mv model old && mv next model"));
        // The removal goes on until the source's next survey has seen it, and then stops.
        let mut survey = None;
        for number in 0..300 {
            fs::remove_file(server.path(&format!("model/small/{number}"))).unwrap();
            std::thread::sleep(Duration::from_millis(100));
            survey = survey.or_else(surveyor);
            if survey.as_ref().is_some_and(|thread| !thread.exists()) {
                break;
            }
        }
        let result = finish(pull);
        assert!(matches!(result, Err(TransferError::Changed)), "{result:?}");
    });
}

#[test]
fn an_unpinned_pull_whose_folder_is_being_removed_goes_where_its_link_leads_now() {
    in_own_process(|| {
        setrlimit(Resource::Nofile, Rlimit { current: Some(1_024), ..getrlimit(Resource::Nofile) }).unwrap();
        let (client, server) = (Host::client(), sender());
        (0..300).for_each(|number| write(server.path(&format!("model/small/{number}")), 10));
        let pull = client.pull(&server, "latest", "copy");
        has_begun(&pull);
        assert!(sh(server.root.path(), "ln -s next link && mv -T link latest && rm model/shard-3"));
        finish(pull).unwrap();
        assert!(client.has("copy", &contents(&server.path("next"))));
    });
}

#[test]
fn a_source_closes_its_files_once_nobody_pulls_them_and_opens_them_for_the_next_pull() {
    let (client, server) = (Host::client(), sender());
    let (whole, pull) = (contents(&server.path("model")), client.pull(&server, "model", "first"));
    has_begun(&pull);
    assert!(open_files_in(&server.path("model")) >= 4);
    pull.cancel();
    eventually("the files are closed", || open_files_in(&server.path("model")) == 0);
    let pull = client.pull(&server, "model", "second");
    has_begun(&pull);
    fs::remove_dir_all(server.path("model")).unwrap();
    finish(pull).unwrap();
    assert!(client.has("second", &whole));
}

#[test]
fn a_push_of_a_folder_that_is_being_removed_fails_as_changed() {
    for line in ["rm model/shard-0", "rm model/shard-3", "rm -r model"] {
        let (client, archive) = (sender(), Host::server(builder()));
        let push = client.push(&archive, "model", "kept");
        has_begun(&push);
        assert!(sh(client.root.path(), line));
        let result = finish(push);
        assert!(matches!(result, Err(TransferError::Changed)), "{line}: {result:?}");
        assert!(!archive.path("kept").exists());
    }
}
