//! The express lane on a virtual network. Every test ends by checking Once, Whole and Ends, and that no state is left.
//!
//! The fuzzers build `attacks` and its harness too.

mod arena;
pub mod attacks;
#[cfg(test)]
mod backlogs;
mod bounds;
#[cfg(test)]
mod calls;
#[cfg(test)]
mod doubts;
#[cfg(test)]
mod endings;
#[cfg(test)]
mod fleet;
#[cfg(test)]
mod flows;
#[cfg(test)]
mod gates;
#[cfg(test)]
mod hostile;
#[cfg(test)]
mod hosts;
#[cfg(test)]
mod idempotent;
#[cfg(test)]
mod liveness;
#[cfg(test)]
mod long;
mod member;
#[cfg(test)]
mod outages;
#[cfg(test)]
mod restarts;
#[cfg(test)]
mod sessions;
#[cfg(test)]
mod shedding;
#[cfg(test)]
mod slow_methods;
mod weather;
mod world;

pub(crate) use self::member::encode;
