//! How a server that cannot look at its folder's path learns that this has changed. It may have given up its rights, or
//! have called `chroot`. All that it needs is opened beforehand, and none of that is a folder, which would be a way out.

use std::collections::HashSet;
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use cap_std::fs::Dir;
use lanebreak::internal::Process;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::fs::{Mode, OFlags, fstat};

use crate::lock;

#[derive(Debug)]
pub(crate) struct Clues {
    /// Where the folder was.
    pub real_path: PathBuf,
    links: Vec<Link>,
    mounts: Mounts,
    /// Has something to read once a folder or a link on the way has been renamed. A user may have only a few of
    /// these, so it is made only for root, who may call `chroot` and so lose `/proc`.
    renames: Option<OwnedFd>,
}

/// One that the path leads through. One that is switched is another file.
#[derive(Debug)]
struct Link {
    file: OwnedFd,
    real_path: PathBuf,
    target: PathBuf,
}

impl Clues {
    /// It needs `/proc`.
    pub fn gather(folder: &Dir, path: &Path) -> io::Result<Self> {
        let (real_path, links) = (real_path(folder)?, links_on(path)?);
        let ends = links.iter().map(|link| &link.real_path).chain([&real_path]);
        let steps =
            Vec::from_iter(ends.flat_map(|end| end.ancestors()).filter(|step| step.parent().is_some()));
        let renames = rustix::process::geteuid().is_root().then(|| watch_for_renames(&steps).ok()).flatten();
        Ok(Self { mounts: Mounts::over(&steps)?, real_path, links, renames })
    }

    /// Whether the path may lead elsewhere. After `chroot`, the process `is_shut_in`, and no path means what it did.
    pub fn show_a_change(&self, folder: &Dir, is_shut_in: bool) -> io::Result<bool> {
        let has_moved = match (!is_shut_in).then(|| self.has_moved(folder)) {
            Some(Ok(has_moved)) => has_moved,
            _ => self.has_ever_moved(folder)?,
        };
        Ok(has_moved || self.mounts.have_changed()?)
    }

    fn has_moved(&self, folder: &Dir) -> io::Result<bool> {
        let by_the_folder = real_path(folder)? != self.real_path;
        self.links.iter().try_fold(by_the_folder, |has_moved, link| Ok(has_moved || link.has_changed()?))
    }

    fn has_ever_moved(&self, folder: &Dir) -> io::Result<bool> {
        let renames = self.renames.as_ref().ok_or(io::ErrorKind::Unsupported)?;
        let mut files = self.links.iter().map(|link| link.file.as_fd()).chain([folder.as_fd()]);
        let is_any_removed = files.any(|file| !fstat(file).is_ok_and(|facts| facts.st_nlink > 0));
        Ok(is_any_removed || rustix::io::ioctl_fionread(renames)? > 0)
    }
}

impl Link {
    /// One that has been made anew counts as changed, unless it can be read.
    fn has_changed(&self) -> io::Result<bool> {
        let (now, mut removed) = (real_path(&self.file)?, OsString::from(&self.real_path));
        removed.push(" (deleted)");
        let is_as_it_was = || self.real_path.read_link().is_ok_and(|target| target == self.target);
        Ok(now != self.real_path && !(now == removed && is_as_it_was()))
    }
}

fn links_on(path: &Path) -> io::Result<Vec<Link>> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let (mut links, mut seen, mut paths) = (Vec::new(), HashSet::new(), vec![path.to_owned()]);
    while let Some(path) = paths.pop() {
        // With a `/` at its end, a link would be followed all the same.
        for step in PathBuf::from_iter(path.components()).ancestors() {
            let Ok(target) = step.read_link() else { continue };
            let file = rustix::fs::open(step, flags, Mode::empty())?;
            let real_path = real_path(&file)?;
            if seen.insert(real_path.clone()) {
                paths.push(step.with_file_name(&target));
                links.push(Link { file, real_path, target });
            }
        }
    }
    Ok(links)
}

/// The kernel tells it even to one who may not follow it. It changes when the file is renamed or removed.
pub(crate) fn real_path(file: &impl AsRawFd) -> io::Result<PathBuf> {
    std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))
}

fn watch_for_renames(steps: &[&Path]) -> io::Result<OwnedFd> {
    let watches = inotify::init(CreateFlags::CLOEXEC)?;
    for step in steps {
        inotify::add_watch(&watches, *step, WatchFlags::MOVE_SELF | WatchFlags::DONT_FOLLOW)?;
    }
    Ok(watches)
}

/// The mounts on a path. Their table goes on showing them as it did when it was opened, whatever `/` becomes.
#[derive(Debug)]
struct Mounts {
    table: File,
    /// Spelled as in the table.
    steps: HashSet<Vec<u8>>,
    at_first: HashSet<Vec<u8>>,
    /// Whether they differed from those, unless the table has changed since. It may be too long to read for each piece.
    verdict: Mutex<Option<bool>>,
    /// A change is reported once, and so a child of `fork` must not ask.
    process: Process,
}

impl Mounts {
    fn over(steps: &[&Path]) -> io::Result<Self> {
        let escaped = |byte: &u8| match byte {
            b' ' | b'\t' | b'\n' | b'\\' => format!("\\{byte:03o}").into_bytes(),
            _ => vec![*byte],
        };
        let spelled = |step: &&Path| step.as_os_str().as_encoded_bytes().iter().flat_map(escaped).collect();
        let (table, steps) = (File::open("/proc/self/mountinfo")?, steps.iter().map(spelled).collect());
        let at_first = mounts_at(&steps, &table)?;
        Ok(Self { table, steps, at_first, verdict: Mutex::new(Some(false)), process: Process::current() })
    }

    fn have_changed(&self) -> io::Result<bool> {
        let (mut verdict, at_once) = (lock(&self.verdict), Timespec::default());
        let mut table = [PollFd::new(&self.table, PollFlags::PRI)];
        if self.process != Process::current() || poll(&mut table, Some(&at_once)) != Ok(0) {
            *verdict = None;
        }
        match *verdict {
            Some(verdict) => Ok(verdict),
            None => Ok(*verdict.insert(mounts_at(&self.steps, &self.table)? != self.at_first)),
        }
    }
}

/// Each as its number and its mount point.
fn mounts_at(steps: &HashSet<Vec<u8>>, table: &File) -> io::Result<HashSet<Vec<u8>>> {
    let (mut text, mut page) = (Vec::new(), [0; 4096]);
    while let bytes @ 1.. = table.read_at(&mut page, text.len() as u64)? {
        text.extend(&page[..bytes]);
    }
    let mount = |line: &[u8]| match Vec::from_iter(line.split(|&byte| byte == b' '))[..] {
        [number, _, _, _, point, ..] if steps.contains(point) => Some([number, point].join(&b' ')),
        _ => None,
    };
    Ok(text.split(|&byte| byte == b'\n').filter_map(mount).collect())
}
