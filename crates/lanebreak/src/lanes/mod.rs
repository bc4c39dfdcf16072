//! The two lanes that move packets, and what they run and record: handlers, roles, memory and metrics. It imports only `base`.

pub(crate) mod bulk;
pub(crate) mod express;
pub(crate) mod health;
pub(crate) mod host;
pub(crate) mod lifecycle;
pub(crate) mod memory;
pub(crate) mod meter;
#[cfg(feature = "metrics")]
pub(crate) mod metrics;
pub(crate) mod operations;
#[cfg(feature = "tokio")]
pub(crate) mod relay;
pub(crate) mod roles;
pub(crate) mod serve;
pub(crate) mod settings;
pub(crate) mod slot;
pub(crate) mod slow_steps;
pub(crate) mod source_ports;
pub(crate) mod spans;
#[cfg_attr(not(feature = "tcp"), path = "tcp/absent.rs")]
pub(crate) mod tcp;
