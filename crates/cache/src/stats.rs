//! A server's stats: on the wire, by name, and for Prometheus.

use std::fmt;

use bytes::Bytes;

/// What a server holds, and what it has done since it started. It displays as lines for Prometheus.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Stats {
    /// Keys that were looked up and had a value. Every load begins with a lookup.
    pub hits: u64,
    /// Keys that were looked up and had none.
    pub misses: u64,
    /// Values that were forgotten to make room.
    pub evictions: u64,
    /// Of the values that were sent to clients.
    pub loaded_bytes: u64,
    /// Of the values that were stored.
    pub stored_bytes: u64,
    /// How many have a value now.
    pub keys: u64,
    /// By the values, their keys and their bookkeeping.
    pub occupied_bytes: u64,
    /// The most that may be occupied.
    pub capacity_bytes: u64,
}

/// Each field's name, its kind of metric and its help, in the order of the wire.
const FIELDS: [(&str, &str, &str); 8] = [
    ("hits", "counter", "Keys that were looked up and had a value"),
    ("misses", "counter", "Keys that were looked up and had none"),
    ("evictions", "counter", "Values that were forgotten to make room"),
    ("loaded_bytes", "counter", "Bytes of the values that were sent to clients"),
    ("stored_bytes", "counter", "Bytes of the values that were stored"),
    ("keys", "gauge", "Keys that have a value"),
    ("occupied_bytes", "gauge", "Memory that the values, their keys and their bookkeeping occupy"),
    ("capacity_bytes", "gauge", "The most memory that they may occupy"),
];

impl Stats {
    /// Each field, with its name.
    pub fn by_name(mut self) -> [(&'static str, u64); FIELDS.len()] {
        let values = self.fields();
        std::array::from_fn(|index| (FIELDS[index].0, *values[index]))
    }

    pub(crate) fn write(mut self) -> Bytes {
        self.fields().into_iter().flat_map(|field| field.to_be_bytes()).collect()
    }

    pub(crate) fn read(message: &[u8]) -> Option<Self> {
        let (mut stats, mut values) = (Self::default(), message.as_chunks().0.iter());
        for field in stats.fields() {
            *field = u64::from_be_bytes(*values.next()?);
        }
        Some(stats)
    }

    fn fields(&mut self) -> [&mut u64; FIELDS.len()] {
        let Self {
            hits,
            misses,
            evictions,
            loaded_bytes,
            stored_bytes,
            keys,
            occupied_bytes,
            capacity_bytes,
        } = self;
        [hits, misses, evictions, loaded_bytes, stored_bytes, keys, occupied_bytes, capacity_bytes]
    }
}

impl fmt::Display for Stats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for ((name, value), (_, kind, help)) in self.by_name().into_iter().zip(FIELDS) {
            let name = format!("lanebreak_cache_{name}{}", if kind == "counter" { "_total" } else { "" });
            writeln!(f, "# HELP {name} {help}.\n# TYPE {name} {kind}\n{name} {value}")?;
        }
        Ok(())
    }
}
