//! Tests that join whole endpoints on a virtual clock. Each ends by checking that nothing is left.

mod addresses;
mod bounds;
mod bulk_lane;
mod calls;
#[cfg(test)]
mod deadlines;
mod failover;
pub mod hostile;
#[cfg(test)]
mod impostors;
#[cfg(test)]
mod long_messages;
mod members;
mod network;
mod one_packet;
mod overload;
#[cfg(test)]
mod paths;
mod recovery;
#[cfg(test)]
mod restarts;
mod sessions;
#[cfg(test)]
mod slow_handlers;
mod steps;
#[cfg(test)]
mod trickling;
#[cfg(test)]
mod wire;
