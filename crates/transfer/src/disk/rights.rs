//! Who may use a file. A replacement gets the rights of what it replaces, or fewer where it cannot have the same.

pub(crate) mod mode;

use std::cell::RefCell;
use std::collections::HashSet;
use std::ffi::OsStr;
use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use cap_std::fs::Dir;
use rustix::fs::{Access, AtFlags, Mode, OFlags, XattrFlags};
use rustix::io::Errno;
use rustix::process::geteuid;

use crate::common::descriptors::is_shortage;
use crate::disk::name_cache::refresh_path;
use crate::disk::page_cache::{fresh_metadata, was_made};
use crate::disk::place::Place;

const POSIX_ACL: &str = "system.posix_acl_access";
/// On SMB the mode is only the mount's, so this alone says who may read a file.
const SMB_ACL: &str = "system.cifs_acl";
const ACL_ATTRIBUTES: [&str; 3] = [POSIX_ACL, "system.nfs4_acl", SMB_ACL];
const LARGEST_ATTRIBUTE_BYTES: usize = 64 << 10;
/// To `fchown`, this number means no change.
const UNCHANGED: u32 = u32::MAX;

pub(crate) struct Rights {
    owner: u32,
    group: u32,
    /// Without the set-ID bits, which new contents must not inherit.
    mode: u32,
    /// With the attribute that holds it.
    acl: Option<(&'static str, Vec<u8>)>,
}

impl Rights {
    /// The rights of the regular file that `name` leads to, by a link too.
    pub fn of(folder: &Dir, place: &Place) -> io::Result<Option<Self>> {
        let facts =
            match place.follow(folder, OFlags::PATH | OFlags::CLOEXEC).and_then(|file| file.metadata()) {
                Ok(facts) if facts.is_file() => facts,
                Err(error) if is_shortage(&error) => return Err(error),
                Err(error)
                    if !matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ENOTDIR | libc::ELOOP)) =>
                {
                    return Ok(Some(Self::private(UNCHANGED, UNCHANGED, 0o600)));
                }
                _ => return Ok(None),
            };
        let read = || {
            let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
            let file = place.follow(folder, flags)?;
            let facts = fresh_metadata(&file)?;
            let acl = acl_of(&file)?;
            let mut rights =
                Self { mode: facts.mode() & 0o777, acl, ..Self::private(facts.uid(), facts.gid(), 0) };
            // Root's powers reach only a file whose owner is mapped, and for writing its group too.
            if rights.owner == UNCHANGED && rustix::fs::fcntl_setfl(&file, OFlags::NOATIME).is_ok() {
                rights.owner = facts.uid();
            }
            let takes_powers = facts.uid() != geteuid().as_raw() && rights.mode & 0o022 == 0;
            let may_write =
                || rustix::fs::accessat(folder, &place.name, Access::WRITE_OK, AtFlags::EACCESS).is_ok();
            if rights.group == UNCHANGED && takes_powers && may_write() {
                rights.group = facts.gid();
            }
            if folder.symlink_metadata(&place.name)?.is_symlink() {
                rights.through_link(folder, &place.name)
            } else {
                Ok(rights)
            }
        };
        match read() {
            Err(error) if is_shortage(&error) => Err(error),
            // An ACL that cannot be read may shut anybody out.
            rights => {
                Ok(Some(rights.unwrap_or_else(|_| Self::private(facts.uid(), facts.gid(), facts.mode()))))
            }
        }
    }

    fn private(owner: u32, group: u32, mode: u32) -> Self {
        let known = |kind, id| if is_one(kind, id) { id } else { UNCHANGED };
        Self { owner: known("uid", owner), group: known("gid", group), mode: mode & 0o700, acl: None }
    }

    /// A replacement lies where the link was, so its own rights must shut out whom the folders on the link's way did.
    fn through_link(self, folder: &Dir, link: &OsStr) -> io::Result<Self> {
        let identity =
            |path: &Path| rustix::fs::statat(folder, path, AtFlags::empty()).map(|it| (it.st_dev, it.st_ino));
        let (mut above, mut path) = (HashSet::new(), PathBuf::from("."));
        while identity(&path).is_ok_and(|folder| above.insert(folder)) {
            path.push("..");
        }
        let rights = RefCell::new(self);
        refresh_path(link.as_ref(), |path| {
            let open = |flags| {
                rustix::fs::openat(folder, path, flags | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())
            };
            if !identity(path).is_ok_and(|folder| above.contains(&folder)) {
                rights.borrow_mut().keep_behind(open(OFlags::RDONLY).map(File::from).ok());
            }
            Ok(open(OFlags::PATH)?.into())
        })?;
        Ok(rights.into_inner())
    }

    /// Leaves rights only to those who surely may enter `folder`.
    fn keep_behind(&mut self, folder: Option<File>) {
        let facts = folder.filter(|it| matches!(acl_of(it), Ok(None))).and_then(|it| it.metadata().ok());
        match facts {
            Some(facts) if facts.mode() & 0o111 == 0o111 => {}
            Some(facts) if facts.uid() == self.owner => {
                let keeps_group =
                    facts.gid() == self.group && facts.mode() & 0o010 != 0 && self.acl.is_none();
                (self.mode, self.acl) = (self.mode & if keeps_group { 0o770 } else { 0o700 }, None);
            }
            _ => *self = Self::private(UNCHANGED, UNCHANGED, self.mode),
        }
    }

    /// At no step may anybody read `file` who could read neither it nor the old one. Some file systems refuse every
    /// step, so after a refusal only the outcome is judged.
    pub fn give_to(&self, file: &File) -> io::Result<()> {
        let set_mode = |mode| was_made(file.set_permissions(Permissions::from_mode(mode)));
        set_mode(self.mode & 0o700)?;
        let has_group = self.group != UNCHANGED
            && (file.metadata()?.gid() == self.group || was_made(fchown(file, None, Some(self.group)))?);
        let mode = if has_group { self.mode } else { for_another_group(self.mode) };
        match &self.acl {
            Some((SMB_ACL, acl)) if attribute(file, SMB_ACL)?.is_some_and(|(_, own)| own == *acl) => {}
            Some((SMB_ACL, acl)) => rustix::fs::fsetxattr(file, SMB_ACL, acl, XattrFlags::empty())?,
            Some((name, acl)) if has_group => {
                was_made(rustix::fs::fsetxattr(file, *name, acl, XattrFlags::empty()).map_err(Into::into))?;
            }
            Some(_) => {}
            None => {
                // The folder's default ACL may have given it one.
                if rustix::fs::fremovexattr(file, POSIX_ACL).is_ok() || posix_acl(file)?.is_none() {
                    set_mode(mode)?;
                }
            }
        }
        was_made(fchown(file, Some(self.owner), None))?;
        if file.metadata()?.mode() & 0o044 & !mode == 0 {
            return Ok(());
        }
        Err(io::Error::other(
            "its file system would let more users read the new file than the old one; remove that first",
        ))
    }
}

pub(crate) fn is_one_group(id: u32) -> bool {
    is_one("gid", id)
}

/// In a user namespace, one number stands for all the users or groups that it does not map.
fn is_one(kind: &str, id: u32) -> bool {
    let read = |path: String| std::fs::read_to_string(path).unwrap_or_default();
    id != read(format!("/proc/sys/kernel/overflow{kind}")).trim().parse().unwrap_or(65_534)
        || read(format!("/proc/self/{kind}_map")).split_whitespace().eq(["0", "0", "4294967295"])
}

/// In another group, a user may change from the group's class to the others', or back. So each keeps what both had.
pub(crate) fn for_another_group(mode: u32) -> u32 {
    let for_both = mode >> 3 & mode & 0o7;
    mode & !0o2077 | for_both << 3 | for_both
}

pub(crate) fn posix_acl(file: &File) -> io::Result<Option<Vec<u8>>> {
    Ok(attribute(file, POSIX_ACL)?.map(|(_, acl)| acl))
}

fn acl_of(file: &File) -> io::Result<Option<(&'static str, Vec<u8>)>> {
    ACL_ATTRIBUTES.into_iter().find_map(|name| attribute(file, name).transpose()).transpose()
}

fn attribute(file: &File, name: &'static str) -> io::Result<Option<(&'static str, Vec<u8>)>> {
    let mut value = Vec::with_capacity(LARGEST_ATTRIBUTE_BYTES);
    match rustix::fs::fgetxattr(file, name, rustix::buffer::spare_capacity(&mut value)) {
        Ok(_) => Ok(Some((name, value.as_slice().into()))),
        Err(Errno::NODATA | Errno::OPNOTSUPP | Errno::NOSYS) => Ok(None),
        Err(error) => Err(error.into()),
    }
}
