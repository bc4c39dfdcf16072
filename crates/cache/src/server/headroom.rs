//! Memory that is claimed ahead of the values that will need it.
//!
//! A virtual machine's idle memory often has no real memory behind it, and the first touch is then several times
//! slower than the network. So while the cache is idle and not yet full, a thread touches some, and it hands that back
//! to the kernel as values arrive. The kernel gives out first what it got back last. Values and headroom together stay
//! within the capacity, so a full cache has none.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

use lanebreak::fork::Process;
use memmap2::{Advice, MmapMut};

/// The largest burst that finds all its memory ready.
const MAX_BYTES: usize = 1 << 30;
/// Given back beyond what is needed when a burst begins, since each core keeps some of what is freed on it.
const LEAD_BYTES: usize = 256 << 20;
const BLOCK_BYTES: usize = 4 << 20;
const PAGE_BYTES: usize = 4_096;
/// Claiming during a burst would take back what was just given for it.
const IDLE_AFTER: Duration = Duration::from_millis(200);

/// The thread ends when this is dropped.
pub(super) struct Headroom {
    reports: Sender<usize>,
    /// The one that has the thread. In a child of `fork`, reports would pile up.
    process: Process,
}

impl Headroom {
    pub fn start(capacity_bytes: usize) -> Self {
        let (sender, reports) = mpsc::channel();
        // Without the thread, the cache only fills more slowly.
        let _ = std::thread::Builder::new()
            .name("lb-headroom".into())
            .spawn(move || keep(capacity_bytes, reports));
        Self { reports: sender, process: Process::current() }
    }

    /// Tells how much of the capacity is free now.
    pub fn report(&self, free_bytes: usize) {
        if self.process == Process::current() {
            let _ = self.reports.send(free_bytes);
        }
    }
}

fn keep(free_bytes: usize, reports: Receiver<usize>) {
    let (mut blocks, mut free_blocks, mut wait) = (Vec::new(), free_bytes / BLOCK_BYTES, IDLE_AFTER);
    let mut lead_blocks = 0;
    loop {
        match reports.recv_timeout(wait) {
            Ok(free_bytes) => {
                let before = std::mem::replace(&mut free_blocks, free_bytes / BLOCK_BYTES);
                if free_blocks < before {
                    let given = before - free_blocks + std::mem::take(&mut lead_blocks);
                    blocks.truncate(blocks.len().saturating_sub(given));
                }
                wait = IDLE_AFTER;
            }
            Err(RecvTimeoutError::Timeout) => {
                let block = (blocks.len() < free_blocks.min(MAX_BYTES / BLOCK_BYTES)).then(claim).flatten();
                wait = if block.is_some() { Duration::ZERO } else { Duration::MAX };
                blocks.extend(block);
                lead_blocks = LEAD_BYTES / BLOCK_BYTES;
            }
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

/// In huge pages if there are any, as the library's buffers are.
fn claim() -> Option<MmapMut> {
    let mut block = MmapMut::map_anon(BLOCK_BYTES).ok()?;
    let _ = block.advise(Advice::HugePage);
    block.iter_mut().step_by(PAGE_BYTES).for_each(|byte| *byte = 1);
    Some(block)
}
