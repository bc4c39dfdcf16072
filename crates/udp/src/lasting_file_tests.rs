use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;

use tempfile::TempDir;

use super::*;

fn folder() -> TempDir {
    tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir_in("/dev/shm").unwrap()
}

fn with_a_word(folder: &TempDir, name: &str) -> LastingFile {
    let file = LastingFile::take(folder.path(), name).unwrap();
    file.grow().unwrap();
    file.store(3, 7);
    file
}

#[test]
fn a_successor_gets_the_words() {
    let folder = folder();
    drop(with_a_word(&folder, "a"));
    assert_eq!(LastingFile::take(folder.path(), "a").unwrap().load(3), 7);
}

#[test]
fn nobody_gets_the_words_of_an_owner_that_is_alive() {
    let folder = folder();
    let first = with_a_word(&folder, "a");
    assert_eq!(LastingFile::take(folder.path(), "a").unwrap().words(), 0);
    assert_eq!(first.load(3), 7);
}

#[test]
fn a_file_of_zeros_leaves_nothing_behind() {
    let folder = folder();
    with_a_word(&folder, "a").store(3, 0);
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

#[test]
fn a_folder_that_others_may_write_to_is_refused_and_so_is_a_link() {
    let (open, closed) = (folder(), folder());
    fs::set_permissions(open.path(), Permissions::from_mode(0o777)).unwrap();
    let link = open.path().join("link");
    std::os::unix::fs::symlink(closed.path(), &link).unwrap();
    for path in [open.path(), &link] {
        assert_eq!(LastingFile::take(path, "a").unwrap_err().kind(), ErrorKind::PermissionDenied);
    }
}

#[test]
fn a_file_is_removed_only_once_it_has_no_owner_and_has_not_been_written_for_two_minutes() {
    let folder = folder();
    let _alive = with_a_word(&folder, "alive");
    drop(with_a_word(&folder, "dead"));
    let paths = ["alive", "dead"].map(|name| folder.path().join(name));
    let exist_after = |age| {
        for file in paths.iter().flat_map(File::open) {
            file.set_modified(file.metadata().unwrap().modified().unwrap() - age).unwrap();
        }
        LastingFile::remove_abandoned(folder.path());
        paths.each_ref().map(|path| path.exists())
    };
    assert_eq!(exist_after(KEPT_FOR * 3 / 4), [true, true]);
    assert_eq!(exist_after(KEPT_FOR), [true, false]);
}

#[test]
fn an_old_copy_is_not_believed_though_its_owner_went_on_writing_to_it() {
    let folder = folder();
    let (file, path) = (with_a_word(&folder, "a"), folder.path().join("a"));
    file.grow().unwrap();
    let old = fs::read(&path).unwrap();
    file.store(3, 8);
    fs::write(&path, old).unwrap();
    file.store(file.words() - 1, 1);
    drop(file);
    assert_eq!(LastingFile::take(folder.path(), "a").unwrap().words(), 0);
}

#[test]
fn the_words_pass_through_successors_that_only_grow_the_file_or_do_nothing() {
    let folder = folder();
    drop(with_a_word(&folder, "a"));
    for grows in [true, false, false] {
        std::thread::sleep(Duration::from_millis(20));
        let file = LastingFile::take(folder.path(), "a").unwrap();
        assert_eq!(file.load(3), 7);
        if grows {
            file.grow().unwrap();
        }
    }
}

#[test]
fn a_copy_of_the_folder_is_not_believed_though_it_was_made_in_the_instant_of_a_write() {
    for _ in 0..20 {
        let (folder, copy) = (folder(), folder());
        let _file = with_a_word(&folder, "a");
        fs::copy(folder.path().join("a"), copy.path().join("a")).unwrap();
        assert_eq!(LastingFile::take(copy.path(), "a").unwrap().words(), 0);
    }
}

/// A successor of another format would make an upgrade after a crash end calls as unknown.
#[test]
fn the_format_is_that_of_the_last_release() {
    let (words, serial, digest, done_by_ns) = ([5, 6, 7, 0, 0, 0, 0, 0], 3, 0x03bd_7d30_6087_be9f, 1_000);
    let block = words.into_iter().chain([serial, digest, done_by_ns, 0, 0, 0, 0, 0]);
    let file = Vec::from_iter(block.flat_map(u64::to_ne_bytes));
    assert_eq!(Blocks::parse(&file, 42, Duration::from_nanos(done_by_ns)).unwrap().words(), words);
}
