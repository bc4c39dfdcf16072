//! The lab from outside: the real command, real processes, and the files that they leave.
//!
//! The traces are small and their faults long, so that few tests depend on how fast the machine is. Those that do ask a stopwatch.

mod apart;
mod commands;
mod control;
#[path = "../common/exit.rs"]
mod exit;
mod faults;
#[path = "../common/judged.rs"]
mod judged;
mod kernel;
mod mesh;
mod processes;
mod stalls;
mod support;
mod transports;
