//! Software switches on threads of the test.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;

use lanebreak_switch::model::Fabric;
use lanebreak_switch::{AddressPlan, Config, Flaws, Panel, Reservation, run_until};
use tempfile::TempDir;

pub struct Racks {
    pub plan: AddressPlan,
    pub panels: Vec<Panel>,
    stop: Arc<AtomicBool>,
    switches: Vec<JoinHandle<()>>,
    _ports: Reservation,
    folder: TempDir,
}

impl Racks {
    pub fn start(fabric: Fabric) -> Self {
        Self::flawed(fabric, Flaws::default())
    }

    pub fn flawed(fabric: Fabric, flaws: Flaws) -> Self {
        let (plan, _ports) = AddressPlan::reserve(fabric).unwrap();
        let folder = TempDir::new_in("/dev/shm").unwrap();
        let mut racks =
            Self { plan, panels: Vec::new(), stop: Arc::default(), switches: Vec::new(), _ports, folder };
        for rack in 0..fabric.racks {
            let panel = racks.folder.path().join(rack.to_string());
            let config = Config { flaws, ..Config::new(racks.plan.clone(), rack, panel) };
            racks.panels.push(Panel::create(&config.panel, &fabric, rack).unwrap());
            let stop = racks.stop.clone();
            racks.switches.push(std::thread::spawn(move || run_until(&config, |_| {}, &stop).unwrap()));
        }
        racks
    }
}

impl Drop for Racks {
    fn drop(&mut self) {
        self.stop.store(true, Relaxed);
        self.switches.drain(..).for_each(|switch| _ = switch.join());
    }
}
