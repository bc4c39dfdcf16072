//! `lanebreak._native`: the half of the Python package that touches the library. `../lanebreak` is the other.
//!
//! No lane or worker ever takes the GIL. They see Python's memory only as `loan`s, and reach Python only by
//! completing an `operation` or filling an `inbox`.

#![cfg(feature = "extension")]

mod answers;
mod cache;
mod command;
mod endpoint;
mod error;
mod exit;
mod folder_id;
mod fork;
mod inbox;
mod loan;
mod log;
mod message;
mod operation;
mod pages;
mod peer;
mod push_source;
mod queue;
mod request;
mod sequence;
mod service;
mod settings;
mod slow_steps;
mod snapshot;
mod source;
mod stream;
mod transfer;

use std::sync::{Mutex, MutexGuard, PoisonError};

#[pyo3::pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use crate::{
        answers::Answers,
        cache::CacheClient,
        command::run_command,
        endpoint::Endpoint,
        exit::prepare_for_exit,
        folder_id::folder_id,
        fork::this_process,
        inbox::{Inbox, Taken},
        loan::{Reservation, release_returned_buffer, reserve, return_unsent},
        log::{collect_log, next_log_line},
        operation::Operation,
        pages::{Lent, Pages},
        push_source::snapshot_source,
        queue::{Bell, Queue},
        request::{Request, Responder},
        service::{Choice, Service, WithBackup},
        settings::{RoleGuard, Settings, generate_key},
        slow_steps::SlowSteps,
        snapshot::{snapshot, snapshot_call},
        source::Source,
        stream::Outlet,
        transfer::{MemoryStore, Share, Transfers},
    };

    #[pymodule_export]
    #[allow(non_upper_case_globals, reason = "it is Python's name")]
    const __version__: &str = env!("CARGO_PKG_VERSION");
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
