//! A file that goes back and forth between two versions through a memory map, and so keeps its times.

use std::io;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Mutex};

use lanebreak_test_support::{expect_failure, in_own_network, skip};
use lanebreak_transfer::Draft;
use memmap2::MmapMut;
use tempfile::NamedTempFile;

use crate::*;

/// Each half is longer than all the pieces that are under way at once.
const LENGTH: usize = 40 * MB;

/// A store or a draft that gives the file one version while its first half is asked about, and another for the second.
struct Flipping<T>(Arc<Mutex<MmapMut>>, T);

impl<T> Flipping<T> {
    fn flip_for(&self, offset: u64) {
        let (mut map, version) = (self.0.lock().unwrap(), if offset < LENGTH as u64 / 2 { 1 } else { 2 });
        (map[0], map[LENGTH - 1]) = (version, version);
    }
}

impl Store for Flipping<MemoryStore> {
    fn source(&self, name: &str) -> io::Result<Source> {
        self.1.source(name)
    }

    fn draft(&self, name: &str, length: u64) -> io::Result<Box<dyn Draft>> {
        Ok(Box::new(Flipping(self.0.clone(), self.1.draft(name, length)?)))
    }
}

impl Draft for Flipping<Box<dyn Draft>> {
    fn held(&self) -> u64 {
        self.1.held()
    }

    fn read_at(&mut self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.flip_for(offset);
        self.1.read_at(offset, into)
    }

    fn write_at(&mut self, offset: u64, piece: &[u8]) -> io::Result<()> {
        self.flip_for(offset);
        self.1.write_at(offset, piece)
    }

    fn commit(self: Box<Self>) -> io::Result<()> {
        self.1.commit()
    }
}

/// Pushes such a file from `folder`, and gives the check that no mix has arrived.
#[allow(unsafe_code)]
fn push_from(folder: &Path) -> impl FnOnce() + use<> {
    let (file, store) = (NamedTempFile::new_in(folder).unwrap(), store());
    file.as_file().set_len(LENGTH as u64).unwrap();
    // SAFETY: nothing else writes to the file, or shortens it.
    let map = unsafe { MmapMut::map_mut(file.as_file()) }.unwrap();
    let flipping = Flipping(Arc::new(Mutex::new(map)), store.clone());
    flipping.flip_for(0);
    let server = serve(flipping);
    let result = bind(builder()).push(server.address(), "a", Source::file(&file).unwrap()).wait();
    assert!(matches!(result, Ok(()) | Err(TransferError::Changed)), "{result:?}");
    move || {
        let ends = store.get("a").map(|object| (object[0], object[LENGTH - 1]));
        assert!(ends.is_none_or(|(first, last)| first == last), "it is a mix: {result:?}");
    }
}

#[test]
fn a_file_that_is_changed_and_changed_back_through_a_map_is_not_delivered_as_a_mix() {
    let check = push_from(Path::new("/dev/shm"));
    expect_failure("bug-bytes-changed-back-through-a-map-go-unnoticed", "it is a mix", check);
}

#[test]
fn a_file_on_disk_that_is_changed_and_changed_back_through_a_map_is_not_delivered_as_a_mix() {
    if let Some(folder) = folder_on_disk() {
        push_from(folder.path())();
    }
}

/// As are the files of a container.
#[test]
fn a_file_on_an_overlay_that_is_changed_and_changed_back_through_a_map_is_not_delivered_as_a_mix() {
    in_own_network(|| {
        let Some(folder) = folder_on_disk() else { return };
        let sh =
            |line| Command::new("sh").args(["-c", line]).current_dir(&folder).status().unwrap().success();
        if !sh("mkdir l u w all && mount -t overlay overlay -o lowerdir=l,upperdir=u,workdir=w all") {
            return skip("it needs overlayfs");
        }
        let check = push_from(&folder.path().join("all"));
        sh("umount --lazy all");
        check();
    });
}

fn folder_on_disk() -> Option<TempDir> {
    const EXT4_XFS_AND_BTRFS: [u32; 3] = [0xef53, 0x5846_5342, 0x9123_683e];
    let folder = TempDir::new_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
    if !EXT4_XFS_AND_BTRFS.contains(&(rustix::fs::statfs(folder.path()).unwrap().f_type as u32)) {
        skip("it needs ext4, XFS or btrfs");
        return None;
    }
    Some(folder)
}
