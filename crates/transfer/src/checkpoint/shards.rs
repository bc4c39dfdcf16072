//! Shards whose names say how many there are, as `model-00001-of-00004.safetensors` does.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use super::listing::{Listing, may_be_weights, split};
use super::{incomplete, is_a_hubs_marker, is_a_number};
use crate::common::error::TransferError;

/// The folder, what precedes the number, and the extension. Saves of one model with different counts share it.
type Family<'a> = (&'a str, &'a str, &'a str);

struct Shard<'a> {
    path: &'a str,
    family: Family<'a>,
    number: u64,
    count: u64,
}

impl<'a> Shard<'a> {
    fn parse(path: &'a str) -> Option<Self> {
        let (folder, name) = split(path);
        let (stem, extension) = name.rsplit_once('.')?;
        let (start, count) = stem.rsplit_once("-of-").filter(|(_, count)| is_a_number(count))?;
        let (prefix, number) = start.split_at(start.trim_end_matches(|it: char| it.is_ascii_digit()).len());
        // Data sets are numbered in the same way, and a part of one is of use.
        let is_weights =
            matches!(extension, "safetensors" | "gguf") || may_be_weights(name) && prefix.contains("model");
        // Each rank of a distributed save writes `shard-RANK-` before the names of those shards of which it has a part.
        let ranked = prefix.strip_prefix("shard-").and_then(|it| it.split_once('-'));
        let prefix = ranked.filter(|(rank, _)| is_a_number(rank)).map_or(prefix, |(_, rest)| rest);
        let (family, number, count) =
            ((folder, prefix, extension), number.parse().ok()?, count.parse().ok()?);
        (is_weights && !name.starts_with('.') && !is_a_hubs_marker(path)).then_some(Self {
            path,
            family,
            number,
            count,
        })
    }
}

/// Fails unless each family has a whole series, or a shard that `is_indexed`. An index overrules the names, whose count can be wrong.
pub(super) fn check(listing: &Listing<'_>, is_indexed: impl Fn(&str) -> bool) -> Result<(), TransferError> {
    let (mut series, mut whole) = (BTreeMap::<_, (&str, BTreeSet<u64>)>::new(), HashSet::new());
    for Shard { path, family, number, count } in listing.files().filter_map(|(path, _)| Shard::parse(path)) {
        series.entry((family, count)).or_insert((path, BTreeSet::new())).1.insert(number);
        whole.extend(is_indexed(path).then_some(family));
    }
    let mut gaps = Vec::new();
    for ((family, count), (path, numbers)) in series {
        let first = u64::from(!numbers.contains(&0));
        match (0..count).map(|nth| first + nth).find(|number| !numbers.contains(number)) {
            Some(missing) => gaps.push((
                family,
                path,
                format!("is one of {count} shards, and number {missing} is missing"),
            )),
            None => whole.extend([family]),
        }
    }
    let gap = gaps.into_iter().find(|(family, ..)| !whole.contains(family));
    gap.map_or(Ok(()), |(_, path, flaw)| Err(incomplete(path, flaw)))
}
