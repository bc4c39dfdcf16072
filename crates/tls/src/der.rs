//! Walks DER where x509-parser has no view of it, or would take seconds for a long CRL.

use x509_parser::asn1_rs::{Any, FromDer};

/// One value.
pub struct Item<'a> {
    /// With its tag and its length.
    pub whole: &'a [u8],
    pub contents: &'a [u8],
}

impl<'a> Item<'a> {
    /// Takes the first value off `der`.
    pub fn take(der: &mut &'a [u8]) -> Option<Self> {
        let (rest, value) = Any::from_der(der).ok()?;
        let whole = &der[..der.len() - rest.len()];
        *der = rest;
        Some(Self { whole, contents: value.data })
    }

    /// All the values that make up `der`.
    pub fn all_in(mut der: &'a [u8]) -> Option<Vec<Self>> {
        let items = Vec::from_iter(std::iter::from_fn(|| Self::take(&mut der)));
        der.is_empty().then_some(items)
    }

    pub fn tag(&self) -> u8 {
        self.whole[0]
    }
}

/// A value with these `contents`, which are under 64 KiB.
pub fn wrap(tag: u8, contents: &[u8]) -> Vec<u8> {
    let header = match (contents.len() as u16).to_be_bytes() {
        [0, short @ ..0x80] => vec![tag, short],
        [0, low] => vec![tag, 0x81, low],
        [high, low] => vec![tag, 0x82, high, low],
    };
    [&header, contents].concat()
}
