//! `lanebreak clean`.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use rustix::process::Signal;

use crate::support::{Process, Site, assert_says, eventually};

fn entries(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}

fn has_data(path: &Path) -> bool {
    path.metadata().is_ok_and(|facts| facts.is_file() && facts.blocks() > 0)
        || entries(path).iter().any(|entry| has_data(entry))
}

/// Pulls of a folder and of a file, into new folders under `parent`, which have begun to write and are then stopped.
fn stopped_pulls(site: &Site, server: SocketAddr, parent: &str) -> [Process; 2] {
    [("-r", "model", "folder"), ("", "model/weights", "file")].map(|(flag, name, into)| {
        let folder = site.path(&format!("{parent}/{into}"));
        fs::create_dir_all(&folder).unwrap();
        let pull = site.start(&format!("cp {flag} {server}/{name} {parent}/{into}/copy --link-gbps 0.05"));
        eventually("its draft has data", || has_data(&folder));
        pull.signal(Signal::STOP);
        pull
    })
}

#[test]
fn the_drafts_of_killed_copies_go_and_running_copies_finish() {
    let site = Site::new();
    fs::create_dir(site.path("served/model")).unwrap();
    let weights = site.write_random("served/model/weights", 16 << 20);
    let (_server, address) = site.serve("127.0.0.1:0", "");
    drop(stopped_pulls(&site, address, "here/killed"));
    drop(stopped_pulls(&site, address, "outside"));
    symlink("../outside", site.path("here/link")).unwrap();
    let notes = site.write_random("here/notes", 10);
    let running = stopped_pulls(&site, address, "here/running");

    let said = site.run("clean here", 0);
    let count = |start| said.lines().filter(|line| line.starts_with(start)).count();
    let counts = (count("removed \"here/killed/"), count("kept \"here/running/"), count(""));
    assert_eq!(counts, (2, 2, 4), "{said}");
    for kind in ["folder", "file"] {
        assert!(entries(&site.path("here/killed").join(kind)).is_empty());
        assert!(has_data(&site.path("outside").join(kind)));
    }
    for mut pull in running {
        pull.signal(Signal::CONT);
        assert!(pull.wait().success(), "{}", pull.last_words());
    }
    assert_eq!(site.run("clean here", 0), "");
    for (name, bytes) in
        [("running/folder/copy/weights", &weights), ("running/file/copy", &weights), ("notes", &notes)]
    {
        assert!(fs::read(site.path("here").join(name)).unwrap() == *bytes, "{name}");
    }
}

#[test]
fn what_is_no_folder_is_refused_by_name() {
    let site = Site::new();
    for name in ["missing", "keys"] {
        assert_says(&site.run(&format!("clean {name}"), 1), &format!("cannot clean {name}"));
    }
}
