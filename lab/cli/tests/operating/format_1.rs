//! What users stored with the first release opens whole. That release wrote the archive: see `../format-1/make`.

use std::fs;
use std::process::Command;

use lanebreak::KEY_FILE_VARIABLE;

use crate::support::*;

const OBJECTS: [(&str, usize); 4] = [
    ("größe 100% \"final\".txt", 9_000),
    ("step-100/empty", 0),
    ("step-100/tokenizer/.hidden", 70),
    ("step-100/weights.bin", 2_500_000),
];

/// Serves the stored `folder`, with the stored file of two keys.
fn serve_stored(folder: &str) -> (Site, Process, std::net::SocketAddr) {
    let (site, archive) = (Site::new(), repository().join("lab/cli/tests/format-1/stored.tar.gz"));
    expect_exit(Command::new("tar").arg("-xof").arg(archive).current_dir(site.path("")), 0);
    fs::rename(site.path(folder), site.path("served")).unwrap();
    fs::rename(site.path("rotation.key"), site.path("keys")).unwrap();
    let (server, peer) = site.serve("127.0.0.1:0", "");
    (site, server, peer)
}

fn has_object(site: &Site, path: &str, (name, bytes): (&str, usize)) -> bool {
    fs::read(site.path(path)).unwrap().into_iter().eq(format!("{name}\n").bytes().cycle().take(bytes))
}

#[test]
fn each_stored_key_is_accepted_and_no_other() {
    let (site, _server, peer) = serve_stored("local");
    fs::write(site.path("other.key"), site.key.to_hex()).unwrap();
    for (file, code) in [("old.key", 0), ("new.key", 0), ("other.key", 1)] {
        expect_exit(
            site.command(&format!("cp {peer}/step-100/empty copy")).env(KEY_FILE_VARIABLE, file),
            code,
        );
    }
}

#[test]
fn stored_files_are_served_whole_and_their_drafts_are_not() {
    for folder in ["local", "shared"] {
        let (site, _server, peer) = serve_stored(folder);
        for object in OBJECTS {
            expect_exit(site.command("cp").args([&format!("{peer}/{}", object.0), "copy"]), 0);
            assert!(has_object(&site, "copy", object), "{object:?}");
        }
        site.run(&format!("cp {peer}/step-100/unfinished.bin copy"), 1);

        site.run(&format!("cp -r {peer}/step-100 ./"), 0);
        assert!(OBJECTS[1..].iter().all(|&object| has_object(&site, object.0, object)));
        let files = expect_exit(Command::new("find").arg(site.path("step-100")).args(["-type", "f"]), 0);
        assert_eq!(files.lines().count(), 3, "{files}");
    }
}

#[test]
fn a_copy_that_was_left_unfinished_can_be_run_again() {
    for folder in ["local", "shared"] {
        let (site, _server, peer) = serve_stored(folder);
        site.run(&format!("cp {peer}/step-100/weights.bin pulled/"), 0);
        assert!(has_object(&site, "pulled/weights.bin", OBJECTS[3]));
        assert_eq!(fs::read_dir(site.path("pulled")).unwrap().count(), 1, "the old draft is gone");

        let sent = site.write_random("source", 300_000);
        for name in ["step-100/weights.bin", "step-100/unfinished.bin"] {
            site.run(&format!("cp source {peer}/{name}"), 0);
            assert!(fs::read(site.path("served").join(name)).unwrap() == sent, "{name}");
        }
    }
}
