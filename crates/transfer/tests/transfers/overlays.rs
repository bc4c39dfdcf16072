//! What lies in the lower layer of an overlay, as in a container's image.

use std::fs::{self, File};

use lanebreak_test_support::in_own_network;

use crate::rivals::with_a_mount;
use crate::turns::{contents, with_an_old_file};
use crate::*;

fn over(lower: &Path, test: impl FnOnce(&Path)) {
    let layers = [(); 2].map(|()| TempDir::new_in("/var/tmp").unwrap());
    let [lower, upper, work] = [lower, layers[0].path(), layers[1].path()].map(Path::display);
    let options = format!("index=off,redirect_dir=off,lowerdir={lower},upperdir={upper},workdir={work}");
    with_a_mount("overlay", &options, test);
}

#[test]
fn a_push_replaces_a_lower_file_that_has_a_second_name() {
    in_own_network(|| {
        let image = with_an_old_file();
        fs::hard_link(image.path().join("a"), image.path().join("twin")).unwrap();
        over(image.path(), |there| {
            let server = serve(Folder::open(there).unwrap());
            bind(builder()).push(server.address(), "a", "new").wait().unwrap();
            assert_eq!((&*contents(there), &*fs::read(there.join("twin")).unwrap()), ("new", &b"old"[..]));
        });
    });
}

#[test]
fn a_push_does_not_replace_a_later_file_of_the_old_ones_length_and_time() {
    in_own_network(|| {
        let image = with_an_old_file();
        over(image.path(), |there| {
            let (draft, later) = (written(&Folder::open(there).unwrap(), "a", b"new"), there.join("later"));
            let time = there.join("a").metadata().unwrap().modified().unwrap();
            fs::write(&later, "odd").and_then(|()| File::open(&later)?.set_modified(time)).unwrap();
            fs::rename(later, there.join("a")).unwrap();
            assert_eq!((draft.commit().is_ok(), &*contents(there)), (false, "odd"));
        });
    });
}
