//! Reads `LANEBREAK_LOG`. What must stay true: only a level that says so turns a warning off.

use tracing_subscriber::filter::{LevelFilter, Targets};

/// The resolver warns of every lookup that fails, and a service only of the first. h2 does not know of the ping with which
/// `proxy out` cuts an upload, and warns of its answer.
const WARNINGS: &str = "warn,hickory=error,h2::proto::ping_pong=error";

/// The value of `LANEBREAK_LOG`, unless that is blank.
pub fn wanted() -> Option<String> {
    std::env::var("LANEBREAK_LOG").ok().filter(|text| !text.trim().is_empty())
}

/// The warnings, and what `wanted` adds to them. A level with no target takes their place.
pub fn filter(wanted: &str) -> Result<Targets, String> {
    // `tracing` would take an empty level, and the "1" that turns other variables on, for `error`.
    let has_meaning = |directive: &&str| !matches!(directive.rsplit('=').next(), Some("" | "1"));
    let mut directives = Vec::from_iter(wanted.split(',').map(str::trim).filter(has_meaning));
    if directives.iter().all(|directive| directive.parse::<LevelFilter>().is_err()) {
        directives.insert(0, WARNINGS);
    }
    let unusable = |why| format!("cannot use LANEBREAK_LOG: {why}; try lanebreak=debug, or off");
    directives.join(",").parse().map_err(unusable)
}
