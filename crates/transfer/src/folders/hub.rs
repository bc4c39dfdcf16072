//! Opens a folder to push. No link may lead out of it, or a push could give away any file of the sender's.
//!
//! A model hub's cache is the exception. It keeps a folder as `MODEL/snapshots/REVISION`, with links into `MODEL/blobs`. Those
//! may lead on into a `blobs` beside `MODEL`, which all models share.

use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use cap_std::fs::Dir;

use super::survey::Tree;

/// `folder` was opened by `path`.
pub fn tree_to_push(folder: Dir, path: &Path) -> io::Result<Tree> {
    let real_path = std::fs::read_link(format!("/proc/thread-self/fd/{}", folder.as_raw_fd()));
    let path = real_path.or_else(|_| path.canonicalize()).unwrap_or_default();
    let snapshots =
        path.ancestors().find(|it| it.ends_with("snapshots") && it.with_file_name("blobs").is_dir());
    let Some(model) = snapshots.and_then(Path::parent) else { return Ok(Tree::of(folder)) };
    // The hub names a model's folder like `models--OWNER--NAME`.
    let is_in_a_cache = model.file_name().is_some_and(|name| name.to_string_lossy().contains("--"));
    let root = model.parent().filter(|cache| is_in_a_cache && cache.join("blobs").is_dir()).unwrap_or(model);
    let within = |path: &Path| PathBuf::from(path.strip_prefix(root).expect("the root is an ancestor"));
    let bounds = vec![within(model), "blobs".into()];
    Ok(Tree {
        path: within(&path),
        bounds,
        ..Tree::of(Dir::open_ambient_dir(root, cap_std::ambient_authority())?)
    })
}
