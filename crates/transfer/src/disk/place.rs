//! Where a file is to be put. A place is a path, and not a folder: it is looked up afresh each time, since folders
//! are renamed and links are switched while a transfer runs.

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use cap_std::fs::Dir;
use lanebreak::fork::PerProcess;
use rustix::fs::{AtFlags, Mode, OFlags, ResolveFlags, StatxFlags};
use rustix::io::Errno;

use crate::common::descriptors::{if_any, is_shortage, succeeds};
use crate::disk::file_times::unwritten_for;
use crate::disk::ground::{Ground, UNMOUNTED};
use crate::disk::locality::mount_of;
use crate::disk::name_cache::{open_afresh, refresh_name, refresh_path};
use crate::disk::on_disk::sync;
use crate::disk::room::remove_idle_drafts;
use crate::disk::root::Root;
use crate::disk::scaffold;
use crate::disk::store::if_found;
use crate::lock;

const ONLY_TO_LOOK: OFlags = OFlags::PATH.union(OFlags::CLOEXEC);
/// By default Linux writes a changed folder back within about 30 seconds.
const ON_DISK_AFTER: Duration = Duration::from_secs(600);

static LAST_WORKING_DIRECTORY: PerProcess<Mutex<Weak<Dir>>> = PerProcess::new();

#[derive(Clone)]
pub(crate) struct Place {
    base: Base,
    /// From the base to the file's folder.
    path: PathBuf,
    pub name: OsString,
    /// Of the last draft of a pull.
    ground: Arc<Mutex<Option<Ground>>>,
}

#[derive(Clone)]
enum Base {
    /// The path cannot lead out of it.
    Served(Arc<Root>),
    /// The path is this end's own. If it is relative, this was the working directory.
    Local(Option<Arc<Dir>>),
}

impl Place {
    pub fn served(root: Arc<Root>, path: &Path) -> io::Result<Self> {
        Self::new(Base::Served(root), path)
    }

    pub fn local(path: &Path) -> io::Result<Self> {
        match path.is_relative().then(working_directory).transpose() {
            Err(error) if is_shortage(&error) => {
                Self::new(Base::Local(None), &std::env::current_dir()?.join(path))
            }
            here => Self::new(Base::Local(here?), path),
        }
    }

    fn new(base: Base, path: &Path) -> io::Result<Self> {
        let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
        // `file_name` overlooks a `/` or a `/.` at the end, and those make it the path of a folder.
        let last = path.as_os_str().as_encoded_bytes().rsplit(|&byte| byte == b'/').next();
        let name = path.file_name().filter(|name| Some(name.as_encoded_bytes()) == last);
        let name = name.ok_or(io::ErrorKind::IsADirectory)?;
        Ok(Self { base, path: parent.into(), name: name.into(), ground: Arc::default() })
    }

    pub fn is_served(&self) -> bool {
        matches!(self.base, Base::Served(..))
    }

    pub fn path_of_folder(&self) -> &Path {
        &self.path
    }

    /// The folder to which the path leads now.
    pub fn folder(&self) -> io::Result<Dir> {
        self.folder_at(&self.path)
    }

    /// The same, even if another host has only just changed the path.
    pub fn fresh_folder(&self) -> io::Result<Dir> {
        let refresh = || match &self.base {
            Base::Served(root) => root.refresh(&self.path),
            Base::Local(_) => refresh_path(&self.path, |path| self.folder_at(path)),
        };
        open_afresh(|| self.folder(), refresh)
    }

    /// The same, unless a pull has lost the volume that it was writing to. A pusher [judges](crate::disk::home) for itself.
    pub fn folder_for_a_draft(&self) -> io::Result<Dir> {
        let folder = self.fresh_folder()?;
        if !self.is_served()
            && let Some(now) = if_any(Ground::of_local(&folder))?
        {
            let mut last = lock(&self.ground);
            if last.is_some_and(|last| now.is_bare_after(&last)) {
                return Err(io::Error::other(UNMOUNTED));
            }
            *last = Some(now);
        }
        Ok(folder)
    }

    /// For a pull to call as it begins, since its first draft may be minutes away.
    pub fn note_ground(&self) {
        let _ = self.folder_for_a_draft();
    }

    fn folder_at(&self, path: &Path) -> io::Result<Dir> {
        let (flags, mode) = (ONLY_TO_LOOK | OFlags::DIRECTORY, Mode::empty());
        Ok(match &self.base {
            Base::Served(root) => root.folder()?.open_dir(path)?,
            Base::Local(Some(here)) => rustix::fs::openat(&**here, path, flags, mode)?.into(),
            Base::Local(None) => rustix::fs::open(path, flags, mode)?.into(),
        })
    }

    /// Syncs each folder that its path names, and those above any of them, as a link's target has. Whoever made or renamed one
    /// may not have synced it. If one may not be opened, the whole file system of the file `below` it is synced.
    pub fn sync_folders_above(&self, below: &File) -> io::Result<()> {
        let identity = |folder: &File| folder.metadata().map(|facts| (facts.dev(), facts.ino()));
        let look_at = |path: &Path| self.folder_at(&Path::new(".").join(path)).map(Dir::into_std_file);
        let top = self.is_served().then(|| identity(&look_at("".as_ref())?)).transpose()?;
        let (own, mut seen) = (identity(&look_at(&self.path)?)?, HashSet::new());
        for path in self.path.ancestors() {
            let mut folder = look_at(path)?;
            // Another mount of this end's may be read-only, or hang.
            while (self.is_served() || mount_of(&folder) == mount_of(below))
                && seen.insert(identity(&folder)?)
            {
                if identity(&folder)? != own {
                    sync_folder(&folder, below)?;
                }
                let above =
                    || rustix::fs::openat(&folder, "..", ONLY_TO_LOOK, Mode::empty()).map_err(Into::into);
                match if_any(above())? {
                    Some(above) if top != Some(identity(&folder)?) => folder = above.into(),
                    _ => break,
                }
            }
        }
        Ok(())
    }

    pub fn on_commit(&self) {
        if let Base::Served(root) = &self.base
            && let Ok(root) = root.folder()
        {
            scaffold::unmark(root, &self.path);
        }
    }

    /// Removes the idle drafts beside it, or else those of the whole served folder. Returns whether there were any.
    pub fn make_room(&self) -> bool {
        self.folder().is_ok_and(|folder| remove_idle_drafts(&folder, false))
            || matches!(&self.base, Base::Served(root) if self.top_of_its_mount(root).is_some_and(|top| remove_idle_drafts(&top, true)))
    }

    /// The highest folder of its path that is on its file system.
    fn top_of_its_mount(&self, root: &Root) -> Option<Dir> {
        let device = |folder: &Dir| rustix::fs::fstat(folder).map(|facts| facts.st_dev);
        let folders = self
            .path
            .ancestors()
            .filter_map(|path| root.folder().ok()?.open_dir(Path::new(".").join(path)).ok());
        folders.reduce(|top, above| if device(&above) == device(&top) { above } else { top })
    }

    /// Opens what its name in `folder` leads to. A link is not followed out of a served folder.
    pub fn follow(&self, folder: &Dir, flags: OFlags) -> io::Result<File> {
        let open = |folder: &Dir, name: &OsStr, flags| {
            Ok(rustix::fs::openat(folder, name, flags, Mode::empty())?.into())
        };
        let Base::Served(root) = &self.base else { return open(folder, &self.name, flags) };
        if !folder.symlink_metadata(&self.name)?.is_symlink() {
            return open(folder, &self.name, flags | OFlags::NOFOLLOW);
        }
        let target = Self::served(root.clone(), &root.resolve(&self.path.join(&self.name))?)?;
        open(&target.folder()?, &target.name, flags | OFlags::NOFOLLOW)
    }

    /// What has the name in `folder`, held open though not to be read. A link is not followed.
    pub fn occupant(&self, folder: &Dir) -> io::Result<Option<File>> {
        refresh_name(folder, &self.name)?;
        let opened = rustix::fs::openat(folder, &self.name, ONLY_TO_LOOK | OFlags::NOFOLLOW, Mode::empty());
        if_found(opened.map(File::from).map_err(io::Error::from))
    }

    /// The [`occupant`](Self::occupant), or an error if a rename would destroy anything but a file or a link to one.
    pub fn replaceable_occupant(&self, folder: &Dir) -> io::Result<Option<File>> {
        let Some(occupant) = self.occupant(folder)? else { return Ok(None) };
        let kind = occupant.metadata()?.file_type();
        if kind.is_dir() || kind.is_symlink() && self.leads_to_a_folder(folder)? {
            Err(io::ErrorKind::IsADirectory.into())
        } else if kind.is_file() || kind.is_symlink() && (self.is_served() || self.is_plain_link(folder)?) {
            Ok(Some(occupant))
        } else {
            let reason = "it is not a regular file, and a transfer would replace it; give the path of a file";
            Err(io::Error::new(io::ErrorKind::InvalidInput, reason))
        }
    }

    /// A link in a served folder is followed only within that, since a peer sees the result.
    fn leads_to_a_folder(&self, folder: &Dir) -> io::Result<bool> {
        let Base::Served(root) = &self.base else {
            let flags = ONLY_TO_LOOK | OFlags::DIRECTORY;
            return succeeds(
                rustix::fs::openat(folder, &self.name, flags, Mode::empty()).map_err(Into::into),
            );
        };
        let by_an_absolute_path = || {
            let target = folder.read_link_contents(&self.name).ok()?;
            Some(Path::new(".").join(root.strip_from(&target)?))
        };
        let is_folder = |path| succeeds(root.folder()?.open_dir(path));
        Ok(is_folder(self.path.join(&self.name))? || by_an_absolute_path().map_or(Ok(false), is_folder)?)
    }

    /// Whether a link leads to a file or to nothing, and not by way of a descriptor, as `/dev/stdout` does.
    fn is_plain_link(&self, folder: &Dir) -> io::Result<bool> {
        let only_plain = ResolveFlags::NO_MAGICLINKS;
        let target = rustix::fs::openat2(folder, &self.name, ONLY_TO_LOOK, Mode::empty(), only_plain);
        match target.map_err(io::Error::from) {
            Ok(target) => Ok(File::from(target).metadata().is_ok_and(|target| target.is_file())),
            Err(error) if is_shortage(&error) => Err(error),
            Err(error) => Ok(error.kind() == io::ErrorKind::NotFound),
        }
    }
}

fn sync_folder(folder: &File, below: &File) -> io::Result<()> {
    match rustix::fs::openat(folder, ".", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()) {
        // That takes long, and would be due at every pull below a folder such as a private `/home`.
        Err(Errno::ACCESS) if unwritten_for(&folder.metadata()?) > ON_DISK_AFTER => Ok(()),
        Err(Errno::ACCESS) => Ok(rustix::fs::syncfs(below)?),
        opened => sync(&opened?.into()),
    }
}

/// Pulls share it. With a descriptor each, those that wait for one to spare could hold them all.
pub(crate) fn working_directory() -> io::Result<Arc<Dir>> {
    let here = Dir::open_ambient_dir(".", cap_std::ambient_authority())?;
    // From two mounts of one folder, a path can lead to two places.
    let identity = |folder: &Dir| {
        let mount = rustix::fs::statx(folder, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID)
            .map(|facts| facts.stx_mnt_id);
        rustix::fs::fstat(folder).map(|facts| (facts.st_dev, facts.st_ino, mount.ok()))
    };
    let last = lock(LAST_WORKING_DIRECTORY.get()).upgrade();
    match last {
        Some(last) if identity(&last) == Ok(identity(&here)?) => Ok(last),
        _ => {
            let here = Arc::new(here);
            *lock(LAST_WORKING_DIRECTORY.get()) = Arc::downgrade(&here);
            Ok(here)
        }
    }
}

pub(crate) fn is_same_folder(one: &Dir, other: &Dir) -> io::Result<bool> {
    let identity = |folder| rustix::fs::fstat(folder).map(|facts| (facts.st_dev, facts.st_ino));
    Ok(identity(one)? == identity(other)?)
}

#[cfg(test)]
#[path = "place_tests.rs"]
mod tests;
