//! What lies in the lower layer of an overlay, as in a container's image.

use std::fs::{self, File};

use lanebreak_test_support::in_own_network;

use crate::cleaning::leave_a_folders_draft;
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

#[test]
fn a_folders_draft_in_the_lower_layer_can_be_resumed_or_cleaned() {
    in_own_network(|| {
        let (image, there) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        leave_a_folders_draft(&there, image.path());
        let names =
            |folder: &Path| Vec::from_iter(fs::read_dir(folder).unwrap().map(|it| it.unwrap().file_name()));
        over(image.path(), |here| {
            let (server, client) = (serve(folder(&there)), bind(builder()));
            let mut pull = client.pull_folder(server.address(), "", here.join("copy"));
            pull.wait().unwrap();
            assert!(fs::read(here.join("copy/shard")).unwrap() == object(20 * MB, 1));
            assert_eq!(pull.progress().resumed_bytes, 20 * MB as u64, "the last attempt fetched it again");
            assert_eq!(names(here), ["copy"]);
        });
        over(image.path(), |here| {
            Folder::open(here).unwrap().clean(|_, has_gone| assert!(has_gone)).unwrap();
            assert!(names(here).is_empty());
        });
    });
}
