//! Whether this kernel sees every user of a file. A yes saves work: a name need not be looked up again, a resume need
//! not copy its draft, and a leased source need not be read twice. A wrong yes could deliver a mix, and a wrong no only
//! costs that work. So the answer is no for every file system that is not named here.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::Path;

use cap_std::fs::{Dir, OpenOptions, OpenOptionsExt};
use rustix::fs::{
    AtFlags, Mode, OFlags, ResolveFlags, StatxFlags, fcntl_get_seals, fstat, fstatfs, major, openat2, statx,
};
use rustix::io::Errno;

const STATX_MNT_ID_UNIQUE: u32 = 0x4000;
const EXT4_AND_XFS: [u32; 2] = [0xef53, 0x5846_5342];
const NFS: u32 = 0x6969;
pub(crate) const FUSE: u32 = 0x6573_5546;
pub(crate) const OVERLAY: u32 = 0x794c_7630;
pub(crate) const SMB: [u32; 2] = [0xff53_4d42, 0xfe53_4d42];

pub(crate) fn kind_of(file: impl AsFd) -> Option<u32> {
    fstatfs(file).ok().map(|system| system.f_type as u32)
}

/// Neither sign is enough alone. 9P reports its server's type, and hosts share a block device in a cluster's file system.
pub(crate) fn is_on_a_local_disk(file: impl AsFd) -> bool {
    fstat(&file).is_ok_and(|facts| major(facts.st_dev) != 0)
        && kind_of(&file).is_some_and(|kind| EXT4_AND_XFS.contains(&kind))
}

/// For a regular file. Only those in this kernel's shared memory have seals.
pub(crate) fn is_local(file: impl AsFd) -> bool {
    is_on_a_local_disk(&file) || fcntl_get_seals(&file).is_ok()
}

/// Whether a free lock on a file shows that no user of this mount has it open. The table of mounts names 9P truly.
pub(crate) fn has_only_local_locks(file: impl AsFd) -> bool {
    is_local_or_of(&["tmpfs", "overlay", "btrfs", "zfs"], file)
}

/// Whether a lease shows every writer. An overlay's misses a map whose descriptor is closed.
pub(crate) fn has_sound_leases(file: impl AsFd) -> bool {
    is_local_or_of(&["btrfs", "zfs"], file)
}

/// Tells a mount from those beside it, and where the kernel can, from every earlier one.
pub(crate) type Mount = Option<(u64, Option<u64>)>;

pub(crate) fn mount_of(file: impl AsFd) -> Mount {
    let unique_id = StatxFlags::MNT_ID | StatxFlags::from_bits_retain(STATX_MNT_ID_UNIQUE);
    let id = statx(&file, "", AtFlags::EMPTY_PATH, unique_id).map(|facts| facts.stx_mnt_id);
    Some((fstat(file).ok()?.st_dev, id.ok()))
}

/// Whether it is the top of a mount, as far as the kernel tells.
pub(crate) fn is_mounted(file: impl AsFd) -> bool {
    let facts = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::empty());
    facts.is_ok_and(|facts| facts.stx_attributes.contains(rustix::fs::StatxAttributes::MOUNT_ROOT))
}

fn is_local_or_of(kinds: &[&str], file: impl AsFd) -> bool {
    is_local(&file) || kind_of_mount(file).is_some_and(|kind| kinds.contains(&&*kind))
}

/// Names a file system in a way that no snapshot of its disk shares, which rules out anything that is stored on it.
/// If the mount's source names a server, as `host:/path` and `//host/share` do, this is that source. Otherwise it is the
/// device in this boot, since a source such as `/dev/sdb` or a 9P tag means something else on each host.
pub(crate) fn live_file_system(file: impl AsFd) -> Option<String> {
    let source = mount_field(&file, 1).filter(|source| source.contains(":/") || source.starts_with("//"));
    source.or_else(|| {
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        Some(format!("{boot} {}", fstat(file).ok()?.st_dev))
    })
}

fn kind_of_mount(file: impl AsFd) -> Option<String> {
    mount_field(file, 0)
}

/// The table of mounts ends each line with the kind, the source and the options.
fn mount_field(file: impl AsFd, nth: usize) -> Option<String> {
    let id = format!("{} ", statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID).ok()?.stx_mnt_id);
    let mounts = std::fs::read_to_string("/proc/thread-self/mountinfo").ok()?;
    let (_, fields) = mounts.lines().find(|line| line.starts_with(&id))?.split_once(" - ")?;
    Some(fields.split(' ').nth(nth)?.into())
}

/// Opens what is below `folder` to read, unless that is on another mount, which may hang. Not every kernel can tell.
pub(crate) fn open_on_this_mount(folder: &Dir, path: impl AsRef<Path>, flags: OFlags) -> io::Result<File> {
    // `openat2` refuses `O_NONBLOCK` beside `O_PATH`.
    let flags = OFlags::CLOEXEC | if flags.contains(OFlags::PATH) { flags } else { flags | OFlags::NONBLOCK };
    match openat2(folder, path.as_ref(), flags, Mode::empty(), ResolveFlags::BENEATH | ResolveFlags::NO_XDEV)
    {
        Err(Errno::NOSYS | Errno::PERM) => open_with_flags(folder, path.as_ref(), flags),
        opened => Ok(opened?.into()),
    }
}

/// Opens a file below `folder` to look at it, and follows links.
///
/// Without `openat2`, cap-std asks `readlinkat` whether an `O_PATH` descriptor is a link. If it is none, Linux says `ENOENT`
/// and gVisor says `EINVAL`. There the file is opened to read instead.
pub(crate) fn open_to_look(folder: &Dir, path: &Path) -> io::Result<File> {
    match open_with_flags(folder, path, OFlags::PATH) {
        Err(error) if error.raw_os_error() == Some(libc::EINVAL) => open_to_read(folder, path),
        opened => opened,
    }
}

/// It does not wait for a writer of a named pipe.
pub(crate) fn open_to_read(folder: &Dir, path: &Path) -> io::Result<File> {
    open_with_flags(folder, path, OFlags::NONBLOCK | OFlags::NOCTTY)
}

pub(crate) fn open_with_flags(folder: &Dir, path: &Path, flags: OFlags) -> io::Result<File> {
    Ok(folder
        .open_with(path, OpenOptions::new().read(true).custom_flags(flags.bits().cast_signed()))?
        .into_std())
}

pub(crate) fn is_on_fuse(file: impl AsFd) -> bool {
    !is_local(&file) && kind_of_mount(file).is_some_and(|kind| kind.starts_with("fuse"))
}

pub(crate) fn is_on_an_overlay(file: impl AsFd) -> bool {
    kind_of(file) == Some(OVERLAY)
}

pub(crate) fn is_on_nfs(file: impl AsFd) -> bool {
    kind_of(file) == Some(NFS)
}

pub(crate) fn is_on_smb(file: impl AsFd) -> bool {
    #[cfg(test)]
    if crate::disk::file_draft::tests::IS_ON_SMB.get() {
        return true;
    }
    kind_of(file).is_some_and(|kind| SMB.contains(&kind))
}
