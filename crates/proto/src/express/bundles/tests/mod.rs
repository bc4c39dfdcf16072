//! The new lane on a virtual network. Every test ends by checking Once, Whole and Ends, and that no state is left.

mod bounds;
mod calls;
mod endings;
mod fleet;
mod hostile;
mod liveness;
mod member;
mod restarts;
mod sessions;
mod weather;
mod world;
