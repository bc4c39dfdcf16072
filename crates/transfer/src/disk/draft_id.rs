//! The name of one attempt at an object: `HOST.BOOT.MOUNT.RANDOM`. No name is used twice, and each says who wrote it.

use std::io;

use cap_std::fs::{Dir, MetadataExt};

use crate::common::message::Ticket;
use crate::disk::locality::{has_only_local_locks, is_on_a_local_disk};
use crate::disk::pusher::Pusher;

/// Stands for the mount on a local disk. Only one kernel at a time uses that, whatever its host is called.
const DISK: &str = "disk";
/// Begins the random part, in place of a digit, on any other file system that is this kernel's own.
const LOCAL: char = 'l';

/// How the writer of a draft is related to this process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Writer {
    OtherHost,
    /// It had this host's name under another boot, which may be another host of the same name. Or it used an earlier mount of this
    /// local file system, as a container does before its restart.
    EarlierMount,
    /// It used this very mount, or this host's disk. On a network file system that may be a clone of this machine.
    ThisMount,
}

pub(crate) fn new_id(folder: &Dir) -> io::Result<String> {
    let plain = |text: &[u8], length| -> String {
        let letter = |&byte: &u8| if byte.is_ascii_alphanumeric() { char::from(byte) } else { '-' };
        text.iter().take(length).map(letter).collect()
    };
    let host = plain(rustix::system::uname().nodename().to_bytes(), 64);
    let boot = match std::fs::read("/proc/sys/kernel/random/boot_id") {
        Err(error) if crate::common::descriptors::is_shortage(&error) => return Err(error),
        boot => plain(&boot.unwrap_or_default(), 13),
    };
    let mount =
        if is_on_a_local_disk(folder) { DISK.into() } else { format!("{:x}", folder.dir_metadata()?.dev()) };
    let first = if mount != DISK && has_only_local_locks(folder) { LOCAL } else { '0' };
    let random = format!("{}{:016x}", Pusher::current().digits(), Ticket::random().0);
    Ok(format!("{host}.{boot}.{mount}.{first}{random:.15}"))
}

/// Whether the [current pusher](Pusher::current) may learn what the draft `id` holds.
pub(crate) fn may_be_read(id: &str) -> bool {
    parts(id)
        .and_then(|[.., random]| random.get(1..))
        .is_some_and(|it| it.starts_with(&Pusher::current().digits()))
}

/// Who made the draft `id`, as seen by the maker of `own_id`. It is `None` if `id` is not a draft's name.
pub(crate) fn writer_of(id: &str, own_id: &str) -> Option<Writer> {
    let ([host, boot, mount, random], [own_host, own_boot, own_mount, _]) = (parts(id)?, parts(own_id)?);
    let is_this_boot = boot == own_boot && (!boot.is_empty() || host == own_host);
    (random.len() == 16).then_some(if mount == own_mount && (is_this_boot || mount == DISK) {
        Writer::ThisMount
    } else if host == own_host && !is_this_boot || was_made_locally(id) && was_made_locally(own_id) {
        Writer::EarlierMount
    } else {
        Writer::OtherHost
    })
}

/// Whether the maker of `id` used a local file system, where a rename does all or nothing, and its lock shows.
pub(crate) fn was_made_locally(id: &str) -> bool {
    parts(id).is_some_and(|[_, _, mount, random]| mount == DISK || random.starts_with(LOCAL))
}

fn parts(id: &str) -> Option<[&str; 4]> {
    Vec::from_iter(id.split('.')).try_into().ok()
}
