//! The Lanebreak protocol.
