use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::process::{Child, Command, ExitStatus, Stdio};

use lanebreak::{KEY_FILE_VARIABLE, Key};
use lanebreak_grpc_testbed::talk_client::TalkClient;
use lanebreak_grpc_testbed::{Witness, eventually};
use rustix::process::Signal;
use tempfile::NamedTempFile;
use tokio::runtime::{Builder, Runtime};
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Channel, Endpoint, Server};

pub use crate::address::own_address;

pub type Client = TalkClient<Channel>;

pub fn key_file() -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, Key::generate().to_hex()).unwrap();
    file
}

pub fn lanebreak(keys: &NamedTempFile) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lanebreak"));
    command.env(KEY_FILE_VARIABLE, keys.path());
    command
}

/// Killed when dropped.
pub struct Process(pub Child);

impl Process {
    /// Returns once the proxy has said that it listens.
    pub fn proxy(command: &mut Command) -> Self {
        let mut process = Self(command.stderr(Stdio::piped()).spawn().unwrap());
        let mut said = String::new();
        BufReader::new(process.0.stderr.as_mut().unwrap()).read_line(&mut said).unwrap();
        assert!(said.contains("listening"), "{said}");
        process
    }

    pub fn signal(&self, signal: Signal) {
        crate::signal::signal(&self.0, signal);
    }

    pub async fn exit(&mut self) -> ExitStatus {
        eventually("the process exits", async || self.0.try_wait().unwrap().is_some()).await;
        self.0.wait().unwrap()
    }

    pub fn kill(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    In,
    Out,
}

/// Both proxies, in front of a gRPC server.
pub struct Proxies {
    pub inlet: SocketAddr,
    commands: [Command; 2],
    processes: [Process; 2],
    _keys: NamedTempFile,
}

impl Proxies {
    pub fn start(upstream: SocketAddr) -> Self {
        Self::start_with(upstream, |_, _| ())
    }

    pub fn start_with(upstream: SocketAddr, adjust: impl Fn(Side, &mut Command)) -> Self {
        let (keys, inlet, outlet) = (key_file(), own_address(), own_address());
        let mut commands = [
            (Side::In, format!("proxy in --listen {inlet} --peer {outlet}")),
            (Side::Out, format!("proxy out --listen {outlet} --upstream {upstream}")),
        ]
        .map(|(side, line)| {
            let mut command = lanebreak(&keys);
            adjust(side, command.args(line.split(' ')));
            command
        });
        Self { inlet, processes: commands.each_mut().map(Process::proxy), commands, _keys: keys }
    }

    pub fn process(&mut self, side: Side) -> &mut Process {
        &mut self.processes[side as usize]
    }

    pub fn start_again(&mut self, side: Side) {
        *self.process(side) = Process::proxy(&mut self.commands[side as usize]);
    }

    pub fn client(&self) -> Client {
        client_of(self.inlet)
    }
}

/// tonic over HTTP/2, which knows nothing of Lanebreak.
pub fn client_of(inlet: SocketAddr) -> Client {
    TalkClient::new(Endpoint::from_shared(format!("http://{inlet}")).unwrap().connect_lazy())
}

/// A witness that tonic serves over HTTP/2. Dropping this closes its connections without a word, as a crash would.
pub struct Upstream(Option<Runtime>);

impl Upstream {
    pub fn start(witness: &Witness, address: SocketAddr) -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let _in_runtime = runtime.enter();
        let incoming = TcpIncoming::bind(address).unwrap().with_nodelay(Some(true));
        runtime.spawn(Server::builder().serve_with_incoming(witness.service(), incoming));
        Self(Some(runtime))
    }
}

impl Drop for Upstream {
    fn drop(&mut self) {
        let runtime = self.0.take();
        // A runtime cannot wait for its threads from within another.
        std::thread::spawn(|| drop(runtime)).join().unwrap();
    }
}
