//! Whole folders, between real endpoints on loopback.

#[path = "../../../lanebreak/tests/common/address.rs"]
mod address;
mod certificates;
mod changes;
mod checkpoints;
mod copying;
mod crowds;
mod exclusions;
mod ids;
mod limits;
mod logs;
mod outages;
mod paths;
mod patience;
mod peers;
mod pins;
mod sandbox;
mod times;
mod versions;
mod volumes;
mod writers;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use lanebreak::{Builder, Endpoint, Key};
use lanebreak_transfer::{BuilderExt, EndpointExt, Folder, Progress, Share, Transfer, TransferError};
use tempfile::TempDir;

const MIB: usize = 1 << 20;

/// Each file's bytes, and `None` for each folder.
type Contents = BTreeMap<PathBuf, Option<Vec<u8>>>;

fn builder() -> Builder {
    Endpoint::builder().keys(Key::from([7; 32]))
}

fn write(path: PathBuf, bytes: usize) {
    let mut data = vec![0; bytes];
    getrandom::fill(&mut data).unwrap();
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, data).unwrap();
}

fn contents(folder: &Path) -> Contents {
    let (mut found, mut folders) = (Contents::new(), vec![folder.to_owned()]);
    while let Some(next) = folders.pop() {
        for path in fs::read_dir(next).unwrap().map(|entry| entry.unwrap().path()) {
            found.insert(path.strip_prefix(folder).unwrap().into(), fs::read(&path).ok());
            folders.extend(path.is_dir().then_some(path));
        }
    }
    found
}

fn names(folder: &Path) -> Vec<String> {
    let mut names = Vec::from_iter(
        fs::read_dir(folder).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap()),
    );
    names.sort();
    names
}

fn sh(folder: &Path, line: &str) -> bool {
    std::process::Command::new("sh").args(["-c", line]).current_dir(folder).output().unwrap().status.success()
}

fn eventually(what: &str, happened: impl Fn() -> bool) {
    let began = Instant::now();
    while !happened() {
        assert!(began.elapsed() < Duration::from_secs(20), "never happened: {what}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn finish<T>(mut transfer: Transfer<T>) -> Result<Progress, TransferError> {
    transfer.wait().map(|_| transfer.progress())
}

fn has_begun<T>(transfer: &Transfer<T>) {
    eventually("some pieces arrive", || transfer.progress().done_bytes >= 2 * MIB as u64);
}

/// An endpoint and a folder of its own.
struct Host {
    endpoint: Endpoint,
    root: TempDir,
}

impl Host {
    fn client() -> Self {
        Self { endpoint: builder().bind("127.0.0.1:0").unwrap(), root: TempDir::new().unwrap() }
    }

    fn server(builder: Builder) -> Self {
        let root = TempDir::new().unwrap();
        Self {
            endpoint: builder.serve(Folder::open(&root).unwrap()).bind(address::own_address()).unwrap(),
            root,
        }
    }

    /// Serves 24 MiB as `model`, which take it a second to send.
    fn slow_server() -> Self {
        let server = Self::server(builder().link_gbps(0.2));
        (0..4).for_each(|shard| write(server.path(&format!("model/shard-{shard}")), 6 * MIB));
        server
    }

    fn restart(&mut self) {
        self.endpoint.close();
        self.endpoint =
            builder().serve(Folder::open(&self.root).unwrap()).bind(self.endpoint.address()).unwrap();
    }

    fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn pull(&self, server: &Self, name: &str, to: &str) -> Transfer<Share> {
        self.endpoint.pull_folder(server.endpoint.address(), name, self.path(to))
    }

    fn push(&self, server: &Self, from: &str, name: &str) -> Transfer<()> {
        self.endpoint.push_folder(server.endpoint.address(), name, self.path(from))
    }

    fn has(&self, name: &str, expected: &Contents) -> bool {
        contents(&self.path(name)) == *expected
    }
}
