//! The C library. `include/lanebreak.h` is generated from these files, so their public comments are written for C.
//!
//! What must stay true: every exported function runs in [`error::guard`], so that no panic leaves it.

#![allow(unsafe_code, non_camel_case_types, reason = "this is a C interface")]
#![allow(clippy::missing_safety_doc, reason = "the header's first lines hold for every function")]

mod arguments;
mod calls;
mod endpoint;
mod error;
mod grpc;
mod requests;
mod runtime;
mod service;
mod settings;
mod streams;
mod tasks;
mod threads;

/// No code that could leave the library's state half changed panics.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

#[cfg(test)]
#[path = "lib_tests.rs"]
mod tests;
