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
