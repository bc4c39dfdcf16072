//! The names and lengths in a folder, at every depth.

use std::collections::{BTreeMap, HashSet};

const WEIGHTS: [&str; 9] = ["bin", "ckpt", "gguf", "h5", "msgpack", "onnx", "pt", "pth", "safetensors"];
/// How the names begin of what a trainer saves beside its weights, with the same extensions.
const TRAINERS_STATE: [&str; 5] = ["optimizer", "rng_state", "scaler", "scheduler", "training_args"];

pub(crate) struct Listing<'a> {
    /// A folder has no length.
    lengths: BTreeMap<&'a str, Option<u64>>,
    folders_with_weights: HashSet<&'a str>,
}

impl<'a> FromIterator<(&'a str, Option<u64>)> for Listing<'a> {
    fn from_iter<I: IntoIterator<Item = (&'a str, Option<u64>)>>(entries: I) -> Self {
        let lengths = BTreeMap::from_iter(entries);
        let is_state = |name: &str| TRAINERS_STATE.iter().any(|start| name.starts_with(start));
        let weights =
            lengths.keys().map(|it| split(it)).filter(|(_, name)| may_be_weights(name) && !is_state(name));
        let folders_with_weights = weights.map(|(folder, _)| folder).collect();
        Self { lengths, folders_with_weights }
    }
}

impl<'a> Listing<'a> {
    pub(super) fn files(&self) -> impl Iterator<Item = (&'a str, u64)> {
        self.lengths.iter().filter_map(|(&path, &length)| Some((path, length?)))
    }

    pub(super) fn folders(&self) -> impl Iterator<Item = &'a str> {
        self.lengths.iter().filter(|(_, length)| length.is_none()).map(|(&path, _)| path)
    }

    pub(super) fn find(&self, path: &str) -> Option<&'a str> {
        self.lengths.get_key_value(path).map(|(&path, _)| path)
    }

    pub(super) fn has_weights_in(&self, folder: &str) -> bool {
        self.folders_with_weights.contains(folder)
    }
}

pub(super) fn may_be_weights(path: &str) -> bool {
    path.rsplit_once('.').is_some_and(|(_, extension)| WEIGHTS.contains(&extension))
}

/// Into its folder, which is empty or ends in `/`, and its name.
pub(super) fn split(path: &str) -> (&str, &str) {
    path.split_at(path.rfind('/').map_or(0, |slash| slash + 1))
}
