//! How the lab starts a host or a switch: as its own program again, with a plan in the environment and the file
//! that the two share as standard input.

use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::process::{self, Command};

use lanebreak_switch::{Config, Role};
use serde::{Deserialize, Serialize};

use crate::process::{Process, abort_on_panic, die_with_parent};
use crate::{HostPlan, Seat, socket_limit};

/// A host's plan has the run's secret. Any user can read a process's arguments, but only its own its environment.
const PLAN_VARIABLE: &str = "LANEBREAK_LAB_PLAN";

/// What one of the lab's processes is told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Child {
    lab_pid: u32,
    part: Part,
    socket_buffer_bytes: Option<u64>,
}

/// What a process is started in, and its program has no say in.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Surroundings {
    pub environment: &'static [(&'static str, &'static str)],
    /// The most that a socket may have, if less than the machine allows.
    pub socket_buffer_bytes: Option<u64>,
}

/// The part that a process plays.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Part {
    /// A host.
    Host(HostPlan),
    /// A rack's switch.
    Switch(SwitchPlan),
}

impl Child {
    /// Given this subcommand, the program must call [`Child::enter`], and play the part.
    pub const SUBCOMMAND: &str = "lab-child";

    pub(crate) fn spawn(part: Part, shared: &File, surroundings: Surroundings) -> io::Result<Process> {
        let Surroundings { environment, socket_buffer_bytes } = surroundings;
        let plan = serde_json::to_string(&Self { lab_pid: process::id(), part, socket_buffer_bytes })?;
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(Self::SUBCOMMAND).env(PLAN_VARIABLE, plan).envs(environment.iter().copied());
        Process::spawn(command.stdin(shared.try_clone()?))
    }

    /// Ties this process's life to the lab's, and returns its part.
    pub fn enter() -> io::Result<Part> {
        let plan = std::env::var(PLAN_VARIABLE).map_err(|_| io::Error::other("only the lab starts this"))?;
        let Self { lab_pid, part, socket_buffer_bytes } = serde_json::from_str(&plan)?;
        die_with_parent(lab_pid)?;
        abort_on_panic();
        socket_buffer_bytes.map(socket_limit::impose).transpose()?;
        Ok(part)
    }
}

/// All that a switch's process is told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SwitchPlan {
    pub(crate) config: Config,
    pub(crate) express: Vec<Seat>,
    pub(crate) bulk: Vec<Seat>,
    pub(crate) pool: Seat,
}

impl SwitchPlan {
    /// Is this switch until the lab kills the process. Returns only if it cannot start.
    pub fn run(&self) -> io::Result<Infallible> {
        lanebreak_switch::run(&self.config, |role| match role {
            Role::Express(nth) => self.express[nth].take(),
            Role::Bulk(nth) => self.bulk[nth].take(),
            Role::Monitor => self.pool.take(),
        })
    }
}
