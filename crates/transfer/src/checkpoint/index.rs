//! An index such as `model.safetensors.index.json`, whose `weight_map` names the shard of each tensor.

use std::collections::HashSet;
use std::fmt;

use serde::de::{DeserializeSeed, Deserializer, IgnoredAny, MapAccess, Visitor};

use super::files::{MAX_JSON_BYTES, read_json};
use super::listing::{Listing, split};
use super::{ReadAt, incomplete};
use crate::common::error::TransferError;
use crate::common::message::MAX_NAME_BYTES;
use crate::disk::folder::checked;

/// A variant's index is named like `model.safetensors.index.fp16.json`.
pub(super) fn is_an_index(name: &str) -> bool {
    name.ends_with(".json") && [".safetensors.index.", ".bin.index."].iter().any(|it| name.contains(it))
}

pub(super) struct Index<'a, 'b> {
    pub path: &'a str,
    pub listing: &'b Listing<'a>,
}

impl<'a> Index<'a, '_> {
    /// Gives the shards that it names, and fails if one is missing.
    ///
    /// An index with none of its shards passes if other weights are beside it. A download of one format brings the other
    /// formats' indexes along, and a save into one file leaves the last save's index behind.
    pub fn check(&self, length: u64, read: impl ReadAt) -> Result<HashSet<&'a str>, TransferError> {
        if length > MAX_JSON_BYTES {
            return Ok(HashSet::new());
        }
        let (folder, mut found, mut missing) = (split(self.path).0, HashSet::new(), None);
        let mut note = |name: &str| {
            if name.len() < MAX_NAME_BYTES && checked(name).is_ok() {
                match self.listing.find(&[folder, name].concat()) {
                    Some(shard) => found.extend([shard]),
                    None => _ = missing.get_or_insert_with(|| name.to_owned()),
                }
            }
        };
        match (read_json(0..length, read, Names { note: &mut note, is_the_map: false })?, missing) {
            (Err(error), _) if error.is_eof() => Err(incomplete(self.path, "is cut short")),
            (Ok(()), Some(name)) if !found.is_empty() || !self.listing.has_weights_in(folder) => {
                Err(incomplete(self.path, format!("names the shard {name:?}, which is missing")))
            }
            _ => Ok(found),
        }
    }
}

/// Passes each value of the `weight_map` on, and keeps none, since a large model has hundreds of thousands.
struct Names<'a> {
    note: &'a mut dyn FnMut(&str),
    is_the_map: bool,
}

impl<'de> Visitor<'de> for Names<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an index")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        while let Some(key) = map.next_key::<String>()? {
            if self.is_the_map {
                (self.note)(map.next_value::<String>()?.trim_start_matches("./"));
            } else if key == "weight_map" {
                map.next_value_seed(Names { note: self.note, is_the_map: true })?;
            } else {
                map.next_value::<IgnoredAny>()?;
            }
        }
        Ok(())
    }
}

impl<'de> DeserializeSeed<'de> for Names<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<(), D::Error> {
        json.deserialize_map(self)
    }
}
