//! The cache's methods and their messages. Integers are big-endian.
//!
//! A value always travels alone, as a whole message, so that neither end copies it to add or strip a key. To store
//! one, a client offers its key, gets a ticket, and sends the value to the method that has the ticket's number.

use bytes::{Buf, BufMut, Bytes};
use lanebreak::{HandlerError, Method};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Keys in; the length of each one's value out, as a `u32`, or 0 if it has none.
pub const LOOK_UP: Method = Method::named("cache.look_up");
/// One bare key in; its value out, or nothing.
pub const GET: Method = Method::named("cache.get");
/// Keys in; a ticket for each out, as a `u64`.
pub const OFFER: Method = Method::named("cache.offer");
/// Keys in; a byte for each out, 1 if it had a value.
pub const DELETE: Method = Method::named("cache.delete");
/// The same, for whoever may store those keys elsewhere. Only a server that is spared takes it.
pub const FORGET: Method = Method::named("cache.forget");
/// Nothing in, nothing out. Every value is forgotten.
pub const CLEAR: Method = Method::named("cache.clear");
/// Nothing in; the fields of [`Stats`](crate::Stats) out, in order, each as a `u64`. Later versions may add more.
pub const STATS: Method = Method::named("cache.stats");
/// A [`Query`](crate::ownership::Query) in, and a [`Reply`](crate::ownership::Reply) out.
pub const CONFER: Method = Method::named("cache.confer");

/// The code with which a server refuses a [`Permit`](crate::ownership::Permit) that is out of date. It has then done nothing.
pub const OUTDATED: u16 = 409;

/// Lets logs and metrics show the [names](Method::name) of those methods.
pub fn name_methods() {
    for name in [
        "cache.look_up",
        "cache.get",
        "cache.offer",
        "cache.delete",
        "cache.forget",
        "cache.clear",
        "cache.stats",
        "cache.confer",
    ] {
        let _ = Method::from(name);
    }
}

/// Begins each message of [`ownership`](crate::ownership). Version 0.2.0 had a `bool` there, and so refuses these.
const VERSION: u8 = 2;

/// For the messages of [`ownership`](crate::ownership). A permit travels as its call's metadata.
pub fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_vec(&(VERSION, message)).expect("a vector has room").into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (message, rest) = postcard::take_from_bytes(bytes.strip_prefix(&[VERSION])?).ok()?;
    rest.is_empty().then_some(message)
}

/// The longest key.
pub const MAX_KEY_BYTES: usize = 1_024;
/// A list of keys is no longer than this, so that it is a short message and stays in the express lane.
pub const MAX_LIST_BYTES: usize = 8_000;

/// A key that begins with this promises to name its contents, as a hash does: every value stored under it is as good as any other.
///
/// Such a value survives whatever happens to the list, to clients and to other servers. A delete or clear reaches it wherever it is,
/// but for one case, which the cache's guide gives: a server that missed it returns while none that saw it answers.
pub const IMMUTABLE_PREFIX: &str = "lanebreak/immutable/";

pub fn is_immutable(key: &[u8]) -> bool {
    key.starts_with(IMMUTABLE_PREFIX.as_bytes())
}

/// What a key adds to a list: its length as a `u16`, and itself.
pub fn listed_bytes(key: &[u8]) -> usize {
    size_of::<u16>() + key.len()
}

pub fn write_keys<'a>(keys: impl IntoIterator<Item = &'a [u8]>) -> Bytes {
    let mut list = Vec::new();
    for key in keys {
        list.put_u16(key.len() as u16);
        list.put_slice(key);
    }
    list.into()
}

pub fn read_keys(mut list: &[u8]) -> Result<Vec<&[u8]>, HandlerError> {
    if list.len() > MAX_LIST_BYTES {
        return Err(format!("a list of keys may take at most {MAX_LIST_BYTES} bytes").into());
    }
    let mut keys = Vec::new();
    while !list.is_empty() {
        let length = list.try_get_u16().ok().map(usize::from).filter(|&length| length <= MAX_KEY_BYTES);
        keys.push(length.and_then(|length| list.split_off(..length)).ok_or("the list of keys is malformed")?);
    }
    Ok(keys)
}
