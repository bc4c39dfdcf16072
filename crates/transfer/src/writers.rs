//! What shows of a file's writers beside a [lease](crate::lease).

use std::fs::{File, Metadata};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use crate::descriptors::is_shortage;

const LAST_LINES_BYTES: u64 = 4_096;

/// As `train.log`, `log.txt`, `slurm-7.out`, `metrics.jsonl` and `logs/rank-0` are.
pub(crate) fn is_named_like_a_log(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
    let mut words = name.split(|letter: char| !letter.is_alphabetic());
    words.any(|word| ["log", "stdout", "stderr", "metrics"].contains(&word))
        || path.extension().is_some_and(|end| end == "out" || end == "err")
        || path.parent().is_some_and(|folder| folder.ends_with("logs"))
}

/// The end of the file's first `length` bytes, if that is text and ends with a whole line.
pub(crate) fn last_lines(file: &File, length: u64) -> Option<Vec<u8>> {
    let start = length.saturating_sub(LAST_LINES_BYTES);
    let mut end = vec![0; (length - start) as usize];
    file.read_exact_at(&mut end, start).ok()?;
    (end.ends_with(b"\n") && !end.contains(&0)).then_some(end)
}

/// Whether a file whose lease misses maps is whole all the same. A map cannot add a line, and what it has yet to fill is zeros.
pub(crate) fn is_an_unmapped_log(file: &File, facts: &Metadata) -> bool {
    let path = std::fs::read_link(format!("/proc/thread-self/fd/{}", file.as_raw_fd()));
    path.is_ok_and(|path| is_named_like_a_log(&path))
        && last_lines(file, facts.len()).is_some()
        && !may_be_mapped(facts.ino())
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
