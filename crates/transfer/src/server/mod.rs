//! The handlers that serve a store.

pub(crate) mod memory_store;
pub(crate) mod service;
pub(crate) mod uploads;
