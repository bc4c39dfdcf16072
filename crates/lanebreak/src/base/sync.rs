//! What the hand-over between threads is built from. Its model check, `tests/hand_over.rs`, puts Loom's types here.

pub(crate) use std::sync::atomic::{AtomicU8, AtomicU64};
pub(crate) use std::sync::{Mutex, MutexGuard};

pub(crate) use crossbeam_queue::SegQueue as Queue;
