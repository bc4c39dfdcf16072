//! Puts together a part that is pushed in [slices](super::window). Only a whole part can be checked, and so written.

use std::borrow::Cow;

use super::manifest::Part;
use crate::common::error::ServerError;

/// The start of at most one part.
#[derive(Default)]
pub struct Slices(Option<(Part, Vec<u8>)>);

impl Slices {
    /// Gives the part once it has all of its `part_bytes`. A slice may come twice.
    pub fn add<'a>(
        &mut self,
        part: Part,
        part_bytes: usize,
        offset: usize,
        slice: &'a [u8],
    ) -> Result<Option<Cow<'a, [u8]>>, ServerError> {
        let data = if offset == 0 {
            Cow::Borrowed(slice)
        } else {
            let start = self.0.take_if(|(begun, start)| *begun == part && start.len() >= offset);
            Cow::Owned([&start.ok_or(ServerError::Stale)?.1[..offset], slice].concat())
        };
        if data.len() >= part_bytes {
            return Ok(Some(data));
        }
        self.0 = Some((part, data.into_owned()));
        Ok(None)
    }
}
