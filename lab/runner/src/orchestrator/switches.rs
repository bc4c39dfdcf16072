//! The switches' processes, and the panels through which the lab works them.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::PathBuf;

use anyhow::bail;
use lanebreak_switch::{self as switch, AddressPlan, Config, Panel, Threads};
use rustix::process::Signal;

use super::Options;
use crate::child::{Child, Part, Surroundings, SwitchPlan};
use crate::ledger::anonymous_file;
use crate::placement::{Load, Placement, Seat, Thread, Waiting, waiting_of};
use crate::process::Process;

pub struct Switch {
    pub panel: Panel,
    panel_file: File,
    plan: SwitchPlan,
    process: Process,
    killed: bool,
    /// How many switches had become ready on the panel before this process was started.
    earlier_starts: u64,
}

impl Switch {
    pub fn start(
        addresses: &AddressPlan,
        rack: usize,
        options: &Options,
        load: &Load,
        placement: &Placement,
    ) -> io::Result<Self> {
        let express = placement.lane_seats(Thread::SwitchExpress, rack, load.switch_express_threads(rack));
        let bulk = placement.lane_seats(Thread::SwitchBulk, rack, load.switch_bulk_threads(rack));
        let config = Config {
            seed: options.seed,
            pcap_folder: options.pcap_folder.clone(),
            express: threads(&express),
            bulk: threads(&bulk),
            helping: load.is_switch_pressed(rack),
            ..Config::new(addresses.clone(), rack, path_of(&io::stdin()))
        };
        let plan = SwitchPlan { config, express, bulk, pool: placement.pool().clone() };

        let panel_file = anonymous_file()?;
        let panel = Panel::create(&path_of(&panel_file), addresses.fabric(), rack)?;
        // Opening every session at once is a burst that no call of the trace waits for. Lag counts from time zero.
        panel.measure_lag_from(u64::MAX);
        let process = Child::spawn(Part::Switch(plan.clone()), &panel_file, Surroundings::default())?;
        Ok(Self { panel, panel_file, plan, process, killed: false, earlier_starts: 0 })
    }

    pub fn is_ready(&self) -> bool {
        !self.killed && self.panel.starts() > self.earlier_starts
    }

    pub fn kill(&mut self) {
        self.process.signal(Signal::KILL);
        self.killed = true;
    }

    /// Takes the next step toward having a killed switch back, and says whether it is.
    pub fn revive(&mut self) -> io::Result<bool> {
        if self.killed && self.process.exit_status().is_some() {
            self.earlier_starts = self.panel.starts();
            self.process =
                Child::spawn(Part::Switch(self.plan.clone()), &self.panel_file, Surroundings::default())?;
            self.killed = false;
        }
        Ok(self.is_ready())
    }

    /// Fails if the process has ended without being killed.
    pub fn check(&mut self) -> anyhow::Result<()> {
        match self.process.exit_status() {
            Some(status) if !self.killed => {
                bail!("the switch of rack {} died ({status})", self.plan.config.rack)
            }
            _ => Ok(()),
        }
    }
}

fn path_of(file: &impl AsRawFd) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

fn threads(seats: &[Seat]) -> Threads {
    let waiting = match waiting_of(seats) {
        Waiting::Polls => switch::Waiting::Poll,
        Waiting::Yields => switch::Waiting::Yield,
        Waiting::Sleeps => switch::Waiting::Sleep,
    };
    Threads { count: seats.len(), waiting }
}
