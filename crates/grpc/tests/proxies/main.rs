//! The two proxies in one process, between clients and servers that speak HTTP/2 as they please.

mod authorities;
mod c_core;
mod connections;
mod cut_messages;
mod deadlines;
mod draining;
mod isolation;
mod memory;
mod metadata;
mod metrics;
mod outcomes;
mod raw;
mod retries;
mod revocation;
mod support;
