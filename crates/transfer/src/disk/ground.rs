//! What a served folder rests on. A server may come back before a volume does, and then serves the bare mount point. A push that
//! went on there would be hidden by the mount, and a pull would take whatever lies under it. So every transfer keeps its [`Ground`].
//!
//! The numbers of mounts and devices change at a reboot. A folder's inode and time of birth do not.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use cap_std::fs::Dir;
use rustix::fs::{Mode, OFlags, fstatvfs, openat};

use crate::common::descriptors::if_any;
pub(crate) use crate::common::message::Ground;
use crate::disk::locality::{FUSE, Mount, OVERLAY, is_mounted, kind_of, mount_of, open_to_look};
use crate::disk::root::{Root, real_path};
use crate::disk::source::hash_of;

pub(crate) const UNMOUNTED: &str =
    "a volume on its path is no longer mounted, or is another; if that is intended, start again";
const EXT4: u32 = 0xef53;
const TMPFS: u32 = 0x0102_1994;

impl Ground {
    /// Of the last folder on `path` that exists, and of any folders or files `within` that.
    pub fn of(root: &Root, path: &Path, within: &[PathBuf]) -> io::Result<Self> {
        Self::below(root.folder()?, path, within).map(|ground| Self { run: root.run, ..ground })
    }

    /// Of a folder that this process pulls into.
    pub fn of_local(folder: &Dir) -> io::Result<Self> {
        let path = hash_of(real_path(folder).ok());
        Self::below(folder, "".as_ref(), &[]).map(|ground| Self { path, ..ground })
    }

    fn below(base: &Dir, path: &Path, within: &[PathBuf]) -> io::Result<Self> {
        let open =
            |path: &Path| if_any(base.open_dir(Path::new(".").join(path)).map(|it| it.into_std_file()));
        let (mut mounts, mut last, mut inner) = (BTreeSet::new(), None, BTreeSet::new());
        for path in path.ancestors() {
            let Some(folder) = open(path)? else { continue };
            let volume = climb(&folder, &mut mounts)?;
            if last.is_none() {
                last = if_any(lasting_id(&folder))?.map(|id| (id, volume));
            }
        }
        let outer = mounts.len();
        for path in within {
            if let Some(folder) = open(path)? {
                inner.extend(climb(&folder, &mut mounts)?);
            } else if let Some(file) = if_any(open_to_look(base, path))?.filter(|file| is_mounted(file)) {
                mounts.insert(mount_of(&file));
                inner.extend(volume_of(&file, || lasting_id(&file))?);
            }
        }
        let (folder, volume) = last.ok_or(io::ErrorKind::NotFound)?;
        let with_inner = |id| lasting_hash(inner.iter().copied().chain(id));
        Ok(Self {
            run: 0,
            path: hash_of(path),
            mounted: hash_of(&mounts),
            mounts: mounts.len(),
            volumes: (volume.is_some() || !inner.is_empty()).then(|| with_inner(volume)),
            folder: lasting_hash([with_inner(Some(folder)), (mounts.len() - outer) as u64]),
        })
    }

    /// Whether a volume of `earlier` may have gone. A container has as many mounts either way.
    pub fn lacks_a_volume_of(&self, earlier: &Self) -> bool {
        let has_another = !self.is_led_elsewhere_than(earlier)
            && earlier.volumes.is_some()
            && self.volumes != earlier.volumes;
        !self.is_the_folder_of(earlier)
            && (self.mounts < earlier.mounts || self.mounts == earlier.mounts && has_another)
    }

    /// The same for a pull, which may follow a link that is switched to any other volume.
    pub fn is_bare_after(&self, earlier: &Self) -> bool {
        self.lacks_a_volume_of(earlier) && !self.is_led_elsewhere_than(earlier)
    }

    fn is_led_elsewhere_than(&self, earlier: &Self) -> bool {
        self.run == earlier.run && self.path != earlier.path
    }

    pub fn is_the_folder_of(&self, other: &Self) -> bool {
        self.folder == other.folder
    }

    /// Whether its server has run throughout, and nothing has been mounted or unmounted.
    pub fn has_stood_since(&self, earlier: &Self) -> bool {
        (self.run, self.mounted) == (earlier.run, earlier.mounted)
    }
}

/// Adds the mounts from `folder` up to `/`. If its own is new, and can outlast a restart, it gives the ID of the top of that.
fn climb(folder: &File, mounts: &mut BTreeSet<Mount>) -> io::Result<Option<u64>> {
    let own = mount_of(folder);
    if !mounts.insert(own) {
        return Ok(None);
    }
    let open =
        |path: &Path| Ok(File::from(openat(folder, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?));
    let place = |path: &Path| open(path).and_then(|it| Ok((mount_of(&it), it.metadata()?.ino())));
    let (mut path, mut top, mut last) = (PathBuf::from("."), PathBuf::from("."), None);
    while let Some(next) = if_any(place(&path))?.filter(|next| last.replace(*next) != Some(*next)) {
        mounts.insert(next.0);
        if next.0 == own {
            top.clone_from(&path);
        }
        path.push("..");
    }
    volume_of(folder, || lasting_id(&open(&top)?))
}

fn volume_of(file: &File, id_of_its_top: impl FnOnce() -> io::Result<u64>) -> io::Result<Option<u64>> {
    match kind_of(file) {
        // It goes with its container, so a new one is no sign that the old one is late.
        Some(TMPFS) => Ok(None),
        // These may number their inodes anew at each mount.
        Some(kind @ (FUSE | OVERLAY)) => Ok(Some(kind.into())),
        _ => if_any(id_of_its_top()),
    }
}

fn lasting_id(folder: &File) -> io::Result<u64> {
    let (facts, kind) = (folder.metadata()?, kind_of(folder).unwrap_or_default());
    let born = facts.created().ok().and_then(|at| at.duration_since(std::time::UNIX_EPOCH).ok());
    // That of ext4 comes from its UUID. Many others give their device's number.
    let system = if kind == EXT4 { fstatvfs(folder)?.f_fsid } else { 0 };
    Ok(lasting_hash([facts.ino(), born.unwrap_or_default().as_nanos() as u64, kind.into(), system]))
}

/// The same in every build.
fn lasting_hash(words: impl IntoIterator<Item = u64>) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&Vec::from_iter(words.into_iter().flat_map(u64::to_le_bytes)))
}
