//! The simulator through its public interface: that it models what it claims, and what the protocol does in it.

mod conditions;
mod failover;
mod fast_links;
mod fitting;
mod loads;
mod lone_calls;
mod long_messages;
mod meshes;
mod model;
mod overload;
mod pages;
mod paths;
mod quota;
mod recovery;
mod scenarios;
mod sender;
mod shared_ports;
mod slow_links;
mod stalls;
mod swarm;
