//! The new lane on a virtual network. Every test ends by checking Once, Whole and Ends, and that no state is left.

mod calls;
mod hostile;
mod member;
mod restarts;
mod weather;
mod world;
