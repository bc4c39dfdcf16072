//! The one way in which a link may lead out of a folder that is pushed. Any other could give away any file of the sender's.
//!
//! A model hub's cache keeps a folder as `MODEL/snapshots/REVISION`, with links into `MODEL/blobs`. A blob there may itself be a
//! link, `../../blobs/XX/HASH`, into a store beside `MODEL` that all models share. Only such a link is followed out of `MODEL`,
//! and only to a file. So nothing of that store is given away but the model's own blobs.

use std::fs::File;
use std::io;
use std::path::Path;

use cap_std::fs::Dir;

use super::tree::{Opener, Tree};
use crate::common::descriptors::if_any;
use crate::disk::root::real_path;

pub const SNAPSHOTS: &str = "snapshots";
const BLOBS: &str = "blobs";

/// `folder` was opened by `path`.
pub fn tree_to_push(folder: Dir, path: &Path) -> io::Result<Tree> {
    let path = real_path(&folder).or_else(|_| path.canonicalize()).unwrap_or_default();
    let snapshots = path.ancestors().find(|it| it.ends_with(SNAPSHOTS) && it.with_file_name(BLOBS).is_dir());
    let Some(model) = snapshots.and_then(Path::parent) else { return Ok(Tree::of(folder)) };
    let open = |path: &Path| Dir::open_ambient_dir(path, cap_std::ambient_authority());
    // The hub names a model's folder like `models--OWNER--NAME`.
    let is_in_a_cache = model.file_name().is_some_and(|name| name.to_string_lossy().contains("--"));
    let shared_blobs = if_any(open(&model.with_file_name(BLOBS)))?.filter(|_| is_in_a_cache);
    let path = path.strip_prefix(model).expect("it is an ancestor").into();
    Ok(Tree { path, shared_blobs, ..Tree::of(open(model)?) })
}

/// Opens the shared blob that `path` leads to, if it is a link to one of `model`'s blobs, and that is a link into `shared`.
pub fn open_shared_blob(model: &Dir, path: &Path, shared: &Dir, open: Opener) -> io::Result<Option<File>> {
    let Some(own) = if_any(model.read_link_contents(path))?.map(|it| path.with_file_name(it)) else {
        return Ok(None);
    };
    let is_a_blob =
        if_any(model.canonicalize(own.with_file_name(".")))?.is_some_and(|it| it == Path::new(BLOBS));
    let target = if_any(model.read_link_contents(&own))?.filter(|_| is_a_blob).unwrap_or_default();
    let is_a_hash = |name: &&str| name.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'/');
    let Some(name) = target.to_str().and_then(|it| it.strip_prefix("../../blobs/")).filter(is_a_hash) else {
        return Ok(None);
    };
    let blob = open(shared, name.as_ref())?;
    Ok(blob.metadata()?.is_file().then_some(blob))
}
