//! What shows of a file's writers beside a [lease](crate::lease).

use std::fs::{File, Metadata};
use std::os::unix::fs::{FileExt, MetadataExt};

use bytes::Bytes;

use crate::descriptors::is_shortage;

const LAST_LINES_BYTES: u64 = 4_096;

/// The end of the file's first `length` bytes, if that is text and ends with a whole line.
pub(crate) fn last_lines(file: &File, length: u64) -> Option<Bytes> {
    let start = length.saturating_sub(LAST_LINES_BYTES);
    let mut end = vec![0; (length - start) as usize];
    file.read_exact_at(&mut end, start).ok()?;
    // It may begin within a character.
    let is_utf8 = (0..end.len().min(4)).any(|skipped| str::from_utf8(&end[skipped..]).is_ok());
    (is_utf8 && end.ends_with(b"\n") && !end.contains(&0)).then(|| end.into())
}

/// Whether a file whose lease misses maps is finished all the same. A map cannot add a line, and what it has yet to fill is zeros.
pub(crate) fn is_unmapped_text(file: &File, facts: &Metadata) -> bool {
    last_lines(file, facts.len()).is_some() && !may_be_mapped(facts.ino())
}

/// Among the processes that this one may look into. On an overlay, kernels differ in the device that they give for a map.
fn may_be_mapped(inode: u64) -> bool {
    let (Ok(processes), inode) = (std::fs::read_dir("/proc/self/.."), inode.to_string()) else { return true };
    let shares_it = |line: &str| {
        let mut fields = line.split_ascii_whitespace();
        fields.nth(1).is_some_and(|rights| rights.ends_with('s')) && fields.nth(2) == Some(&inode)
    };
    processes.flatten().any(|process| match std::fs::read(process.path().join("maps")) {
        Ok(maps) => String::from_utf8_lossy(&maps).lines().any(shares_it),
        Err(error) => is_shortage(&error),
    })
}
