//! Who may use a file. A replacement gets the rights of what it replaces, or fewer where it cannot have the same.

use std::ffi::OsStr;
use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};

use cap_std::fs::Dir;
use rustix::fs::{AtFlags, FileType, Mode, OFlags, XattrFlags};
use rustix::io::Errno;

use crate::descriptors::is_shortage;

const POSIX_ACL: &str = "system.posix_acl_access";
const ACL_ATTRIBUTES: [&str; 2] = [POSIX_ACL, "system.nfs4_acl"];
const LARGEST_ATTRIBUTE_BYTES: usize = 64 << 10;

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
    pub fn of(folder: &Dir, name: &OsStr) -> io::Result<Option<Self>> {
        let private = |owner, group, mode: u32| Self { owner, group, mode: mode & 0o700, acl: None };
        let facts = match rustix::fs::statat(folder, name, AtFlags::empty()) {
            Ok(facts) if FileType::from_raw_mode(facts.st_mode).is_file() => facts,
            Ok(_) | Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => return Ok(None),
            // To `fchown`, this number means no change.
            Err(_) => return Ok(Some(private(u32::MAX, u32::MAX, 0o600))),
        };
        let read = || {
            let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
            let file = File::from(rustix::fs::openat(folder, name, flags, Mode::empty())?);
            let facts = crate::page_cache::fresh_metadata(&file)?;
            let acl =
                ACL_ATTRIBUTES.into_iter().find_map(|name| attribute(&file, name).transpose()).transpose()?;
            Ok(Self { owner: facts.uid(), group: facts.gid(), mode: facts.mode() & 0o777, acl })
        };
        match read() {
            Err(error) if is_shortage(&error) => Err(error),
            // An ACL that cannot be read may shut anybody out.
            rights => Ok(Some(rights.unwrap_or_else(|_| private(facts.st_uid, facts.st_gid, facts.st_mode)))),
        }
    }

    /// At no step may anybody read `file` who could read neither it nor the old one. Some file systems refuse every
    /// step, so only the outcome is judged.
    pub fn give_to(&self, file: &File) -> io::Result<()> {
        let set_mode = |mode| _ = file.set_permissions(Permissions::from_mode(mode));
        set_mode(self.mode & 0o700);
        let has_group = file.metadata()?.gid() == self.group || fchown(file, None, Some(self.group)).is_ok();
        let mode = if has_group { self.mode } else { for_another_group(self.mode) };
        match &self.acl {
            Some((name, acl)) if has_group => {
                _ = rustix::fs::fsetxattr(file, *name, acl, XattrFlags::empty())
            }
            Some(_) => {}
            None => {
                // The folder's default ACL may have given it one.
                if rustix::fs::fremovexattr(file, POSIX_ACL).is_ok() || posix_acl(file)?.is_none() {
                    set_mode(mode);
                }
            }
        }
        let _ = fchown(file, Some(self.owner), None);
        if file.metadata()?.mode() & 0o044 & !mode == 0 {
            return Ok(());
        }
        Err(io::Error::other(
            "its file system would let more users read the new file than the old one; remove that first",
        ))
    }
}

/// In another group, a user may change from the group's class to the others', or back. So each keeps what both had.
pub(crate) fn for_another_group(mode: u32) -> u32 {
    let for_both = mode >> 3 & mode & 0o7;
    mode & !0o2077 | for_both << 3 | for_both
}

pub(crate) fn posix_acl(file: &File) -> io::Result<Option<Vec<u8>>> {
    Ok(attribute(file, POSIX_ACL)?.map(|(_, acl)| acl))
}

fn attribute(file: &File, name: &'static str) -> io::Result<Option<(&'static str, Vec<u8>)>> {
    let mut value = Vec::with_capacity(LARGEST_ATTRIBUTE_BYTES);
    match rustix::fs::fgetxattr(file, name, rustix::buffer::spare_capacity(&mut value)) {
        Ok(_) => Ok(Some((name, value.as_slice().into()))),
        Err(Errno::NODATA | Errno::OPNOTSUPP | Errno::NOSYS) => Ok(None),
        Err(error) => Err(error.into()),
    }
}
