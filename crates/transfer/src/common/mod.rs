//! What both ends share: messages, errors, the fence, and bounded resources.

pub(crate) mod buffers;
pub(crate) mod delivery;
pub(crate) mod descriptors;
pub(crate) mod error;
pub(crate) mod fence;
pub(crate) mod folder_id;
pub(crate) mod message;
pub(crate) mod pages;
pub(crate) mod quota;
pub(crate) mod sweeper;
