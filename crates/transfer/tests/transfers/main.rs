//! Transfers, between real endpoints on loopback.

#[path = "../../../lanebreak/tests/common/address.rs"]
mod address;
mod cancels;
mod cleaning;
mod disk;
mod disks;
mod folders;
mod gate;
#[path = "../../../lanebreak/tests/common/hosts.rs"]
mod hosts;
mod key_file;
mod load;
mod maps;
mod modes;
mod moving;
mod operators;
mod overlays;
mod patience;
mod remote_file;
mod replicas;
mod reruns;
mod restarts;
mod rights;
mod rivals;
mod roles;
mod shared_folders;
mod turns;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use lanebreak::{Builder, Bytes, Endpoint, Key};
use lanebreak_transfer::{BuilderExt, Draft, EndpointExt, Folder, MemoryStore, Source, Store, TransferError};
use tempfile::TempDir;

use self::gate::Gate;

const MB: usize = 1_000_000;

fn builder() -> Builder {
    Endpoint::builder().keys(Key::from([7; 32]))
}

fn bind(builder: Builder) -> Endpoint {
    builder.bind("127.0.0.1:0").unwrap()
}

fn serve(store: impl Store) -> Endpoint {
    bind(builder().serve(store))
}

fn store() -> MemoryStore {
    MemoryStore::new(1 << 30)
}

fn folder(directory: &TempDir) -> Folder {
    Folder::open(directory).unwrap()
}

fn object(length: usize, seed: u64) -> Bytes {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes.into()
}

/// The drafts that are in a folder, whether or not they have the turn.
fn drafts_in(folder: &Path) -> Vec<PathBuf> {
    let within = |folder| std::fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let is_hidden = |path: &PathBuf| path.to_string_lossy().contains(".lanebreak-draft-");
    within(folder.to_owned()).filter(is_hidden).flat_map(within).flat_map(within).collect()
}

fn written(folder: &Folder, name: &str, bytes: &[u8]) -> Box<dyn Draft> {
    let mut draft = folder.draft(name, bytes.len() as u64).unwrap();
    draft.write_at(0, bytes).unwrap();
    draft
}

fn eventually(what: &str, happened: impl Fn() -> bool) {
    let began = Instant::now();
    while !happened() {
        assert!(began.elapsed() < Duration::from_secs(20), "never happened: {what}");
        std::thread::sleep(Duration::from_millis(1));
    }
}
