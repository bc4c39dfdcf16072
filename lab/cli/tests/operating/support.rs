use std::fs;
use std::io::{BufRead, BufReader, Lines};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStderr, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use lanebreak::{Builder, Endpoint, KEY_FILE_VARIABLE, Key};
use rustix::process::Signal;
use tempfile::TempDir;

pub use crate::exit::expect_exit;

pub const LANEBREAK: &str = env!("CARGO_BIN_EXE_lanebreak");

pub fn repository() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
}

/// A folder to run commands in, with a key file and a folder `served`.
pub struct Site {
    folder: TempDir,
    pub key: Key,
}

impl Site {
    pub fn new() -> Self {
        let site = Self { folder: TempDir::new().unwrap(), key: Key::generate() };
        site.write_keys(&[&site.key]);
        fs::create_dir(site.path("served")).unwrap();
        site
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn write_keys(&self, keys: &[&Key]) {
        fs::write(self.path("keys"), keys.iter().map(|key| key.to_hex() + "\n").collect::<String>()).unwrap();
    }

    pub fn write_random(&self, name: &str, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        fastrand::fill(&mut bytes);
        fs::write(self.path(name), &bytes).unwrap();
        bytes
    }

    pub fn builder(&self) -> Builder {
        Endpoint::builder().keys(self.key.clone())
    }

    /// `lanebreak`, with these words after it.
    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(LANEBREAK);
        command.args(words.split_whitespace()).current_dir(&self.folder).env(KEY_FILE_VARIABLE, "keys");
        command
    }

    #[track_caller]
    pub fn run(&self, words: &str, code: i32) -> String {
        expect_exit(&mut self.command(words), code)
    }

    pub fn start(&self, words: &str) -> Process {
        Process::start(&mut self.command(words))
    }

    pub fn serve(&self, listen: &str, flags: &str) -> (Process, SocketAddr) {
        let mut server = self.start(&format!("serve served --listen {listen} {flags}"));
        let address = server.wait_for("listening on ").parse().unwrap();
        (server, address)
    }
}

/// It is killed when this is dropped.
pub struct Process {
    child: Child,
    said: Lines<BufReader<ChildStderr>>,
}

impl Process {
    pub fn start(command: &mut Command) -> Self {
        let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        Self { said: BufReader::new(child.stderr.take().unwrap()).lines(), child }
    }

    #[allow(dead_code, reason = "the tests of operating use it")]
    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// The rest of its next line that starts so.
    #[track_caller]
    pub fn wait_for(&mut self, start: &str) -> String {
        let mut lines = self.said.by_ref().map(Result::unwrap).inspect(|line| println!("{line}"));
        lines.find_map(|line| line.strip_prefix(start).map(String::from)).expect("it ended without saying so")
    }

    /// All that it has yet to say.
    #[allow(dead_code, reason = "the tests of operating use it")]
    pub fn last_words(&mut self) -> String {
        self.said.by_ref().map(|line| line.unwrap() + "\n").collect()
    }

    pub fn signal(&self, signal: Signal) {
        crate::signal::signal(&self.child, signal);
    }

    pub fn peak_memory_bytes(&self) -> usize {
        let status = fs::read_to_string(format!("/proc/{}/status", self.child.id())).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
    }

    pub fn wait(&mut self) -> ExitStatus {
        self.child.wait().unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        self.wait();
    }
}

#[track_caller]
pub fn assert_says(text: &str, part: &str) {
    assert!(text.contains(part), "no {part:?} in:\n{text}");
}

pub fn eventually(what: &str, happened: impl Fn() -> bool) {
    let began = Instant::now();
    while !happened() {
        assert!(began.elapsed() < Duration::from_secs(20), "never happened: {what}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Whether an outside tool is here. If not, says so where the test harness cannot hide it.
pub fn has_tool(name: &str) -> bool {
    let found = Command::new(name).arg("--version").output().is_ok();
    if !found {
        let message =
            format!("SKIPPED: a check that needs `{name}`, which scripts/install-operating-tools installs\n");
        std::io::Write::write_all(&mut std::io::stderr(), message.as_bytes()).unwrap();
    }
    found
}
