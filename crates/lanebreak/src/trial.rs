//! Designs that are being measured against the default, chosen by `LANEBREAK_TRIAL`:
//! `one-lane`, `prefix=PACKETS`, `budget=BYTES`, `sendmmsg`, `uring-send` or `uring`.

use std::sync::LazyLock;

static TRIAL: LazyLock<String> = LazyLock::new(|| std::env::var("LANEBREAK_TRIAL").unwrap_or_default());

pub(crate) fn is(name: &str) -> bool {
    *TRIAL == name
}

pub(crate) fn number(name: &str) -> Option<usize> {
    TRIAL.strip_prefix(name)?.strip_prefix('=')?.parse().ok()
}
