//! A second process, which [cuts](super::c_core) an upload when the proxy cannot: because it has died, or is paused past
//! the upload's deadline. A server that is waiting for a message would take the closing of its socket, or its own timer,
//! for the end of the upload, whatever bytes it had been sent before.
//!
//! For each upload the standby has a copy of the socket, and shares a token with the proxy, which is the right to write.
//! The proxy offers it between two frames, and withdraws it before it writes anything. So the two never mix their bytes.
//! Without the token, the standby can only take over a write that is [staged](super::stage). Either says how much of a
//! [kept](super::kept) message must be sent first, so a cut never lands within a message.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rustix::event::{EventfdFlags, eventfd};
use rustix::io::Errno;
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType, sockopt,
};
use rustix::time::{ClockId, clock_gettime};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::unix::pipe;
use tokio::net::{TcpStream, UnixStream};
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::cut::Counted;
use super::kept::Kept;
use super::socket::and_reset;
use super::stage::{self, Mark, Stage};
use crate::proxy::frame::Head;
use crate::proxy::lock;

/// A message to the standby is when a cut is due, and then its bytes.
const MAX_MESSAGE_BYTES: usize = 128;
/// With it go the socket, the token, the stage and the kept messages.
const RIGHTS_SPACE: [MaybeUninit<u8>; rustix::cmsg_space!(ScmRights(4))] = [MaybeUninit::uninit(); _];
/// For uploads that the standby has yet to hear of, as while it starts. One that finds no room is passed again.
const CHANNEL_BYTES: usize = 4 << 20;
/// An upload is without a standby for so long at most, when that has died.
pub const RENEW_INTERVAL: Duration = Duration::from_millis(250);
const START_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Those of a [`Handover`].
pub const HANDOVER_DESCRIPTORS: u32 = 4;

/// Why an upload is refused: it could look complete if the proxy died. The text fits a brief status, with the advice first.
#[derive(Debug, thiserror::Error)]
pub enum NoStandby {
    #[error("an upload needs the proxy's standby; allow {0}, or give --no-standby: {1}")]
    Forbidden(&'static str, io::Error),
    #[error("the proxy has too many uploads; raise its `ulimit -n`")]
    Descriptors,
    #[error("each upload needs a connection; raise the `ulimit -n` of the proxy and the server")]
    Connection,
}

fn needs<E: Into<io::Error>>(calls: &'static str) -> impl Fn(E) -> NoStandby {
    move |error| match error.into() {
        error if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) => {
            NoStandby::Descriptors
        }
        error => NoStandby::Forbidden(calls, error),
    }
}

/// The proxy's way to its standby, which is started when an upload first needs it, and again if it has died.
#[derive(Debug)]
pub struct Standby(Mutex<Process>);

#[derive(Debug)]
struct Process {
    command: Command,
    /// With the channel to it.
    running: Option<(Child, OwnedFd)>,
    /// It tells one run from the next.
    started_at: Instant,
}

impl Standby {
    pub fn new(mut command: Command) -> Self {
        // What ends the proxy's group does not end it, and nobody waits for it to close their pipe.
        command.process_group(0).stdout(Stdio::piped()).stderr(Stdio::null());
        Self(Mutex::new(Process { command, running: None, started_at: Instant::now() }))
    }

    /// Returns once a standby is at work. That it could be spawned shows nothing, since a sandbox may kill it for its `exec`.
    pub async fn start(&self) -> Result<(), NoStandby> {
        let failed = needs("fork, exec, socketpair and pipe2");
        lock(&self.0).channel().map_err(&failed)?;
        while !lock(&self.0).is_at_work().map_err(&failed)? {
            sleep(START_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// The standby writes `cut` to `socket` once `handover` is dropped or it is `due`, if the token is on offer then or a write is staged.
    pub fn hand_over(&self, socket: BorrowedFd, handover: &mut Handover, cut: &[u8], due: Option<Instant>) {
        let due =
            due.map_or(Duration::MAX, |due| host_time() + due.saturating_duration_since(Instant::now()));
        let due = u64::try_from(due.as_nanos()).unwrap_or(u64::MAX).to_be_bytes();
        handover.message = [&due, cut].concat();
        let _ = lock(&self.0).pass(socket, handover);
    }

    /// Passes `handover` again, if the standby that is running does not have it. One that keeps dying is not started for each upload.
    pub fn renew(&self, socket: BorrowedFd, handover: &mut Handover) {
        let mut process = lock(&self.0);
        if process.started_at.elapsed() >= RENEW_INTERVAL || process.is_running() {
            let _ = process.pass(socket, handover);
        }
    }
}

impl Process {
    fn pass(&mut self, socket: BorrowedFd, handover: &mut Handover) -> io::Result<()> {
        if self.is_running() && handover.passed_to == Some(self.started_at) {
            return Ok(());
        }
        let (passed, mut space) =
            ([socket, handover.token.as_fd(), handover.stage.reader(), handover.kept.as_fd()], RIGHTS_SPACE);
        let mut rights = SendAncillaryBuffer::new(&mut space);
        rights.push(SendAncillaryMessage::ScmRights(&passed));
        let (message, flags) = ([IoSlice::new(&handover.message)], SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
        rustix::net::sendmsg(self.channel()?, &message, &mut rights, flags)?;
        handover.passed_to = Some(self.started_at);
        Ok(())
    }

    fn is_running(&mut self) -> bool {
        self.running.take_if(|(child, _)| !matches!(child.try_wait(), Ok(None)));
        self.running.is_some()
    }

    /// Whether it has said so yet. Fails if it has ended.
    fn is_at_work(&mut self) -> io::Result<bool> {
        self.is_running();
        let output = self.running.as_ref().and_then(|(child, _)| child.stdout.as_ref());
        Ok(rustix::io::ioctl_fionread(output.ok_or_else(|| io::Error::other("it ended at once"))?)? > 0)
    }

    fn channel(&mut self) -> io::Result<&OwnedFd> {
        self.is_running();
        let running = match self.running.take() {
            Some(running) => running,
            None => {
                self.started_at = Instant::now();
                let (ours, theirs) = rustix::net::socketpair(
                    AddressFamily::UNIX,
                    SocketType::SEQPACKET,
                    SocketFlags::CLOEXEC,
                    None,
                )?;
                sockopt::set_socket_send_buffer_size(&ours, CHANNEL_BYTES)?;
                let child = self.command.stdin(theirs).spawn();
                self.command.stdin(Stdio::null());
                (child?, ours)
            }
        };
        Ok(&self.running.insert(running).1)
    }
}

/// The proxy's side of one upload that the standby has.
#[derive(Debug)]
pub struct Handover {
    message: Vec<u8>,
    /// The run of the standby that has it.
    passed_to: Option<Instant>,
    token: OwnedFd,
    pub is_on_offer: bool,
    /// Its closing is what the standby waits for.
    pub stage: Arc<Stage>,
    pub kept: Arc<Kept>,
    _descriptors: OwnedSemaphorePermit,
}

impl Handover {
    /// Fails if a sandbox forbids any of what the standby would need to cut an upload on `socket`.
    pub fn new(socket: impl AsFd, descriptors: OwnedSemaphorePermit) -> Result<Self, NoStandby> {
        Ok(Self {
            message: Vec::new(),
            passed_to: None,
            token: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK).map_err(needs("eventfd2"))?,
            is_on_offer: false,
            stage: Arc::new(Stage::new(socket).map_err(needs("pipe2 and splice"))?),
            kept: Arc::new(Kept::new().map_err(needs("memfd_create"))?),
            _descriptors: descriptors,
        })
    }

    pub fn offer(&mut self, mark: Mark) {
        let token = mark.to_bits() + 1;
        self.is_on_offer = self.is_on_offer || rustix::io::write(&self.token, &token.to_ne_bytes()).is_ok();
    }

    /// Fails, now and ever after, if the standby has taken the token or a staged write.
    pub fn withdraw(&mut self) -> io::Result<()> {
        if self.stage.is_taken() || self.is_on_offer && take(&self.token).is_none() {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "the call's deadline passed"));
        }
        self.is_on_offer = false;
        Ok(())
    }
}

/// Gives what it was offered with.
fn take(token: &OwnedFd) -> Option<Mark> {
    let mut value = [0; size_of::<u64>()];
    rustix::io::read(token, &mut value).ok()?;
    Some(Mark::from_bits(u64::from_ne_bytes(value) - 1))
}

/// An `Instant` means nothing to another process.
fn host_time() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}

/// What the command of [`Upstream::with_standby`](super::Upstream::with_standby) must run. It returns once the proxy has
/// gone, and its server has been told of every upload that this cut short.
pub async fn stand_by() -> io::Result<()> {
    let channel = std::os::unix::net::UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    channel.set_nonblocking(true)?;
    let (channel, mut uploads) = (UnixStream::from_std(channel)?, JoinSet::new());
    // That it is at work. Not on the channel, which a proxy that died with this unread would reset.
    let _ = rustix::io::write(io::stdout(), b"\n");
    loop {
        let (mut message, mut space) = ([0; MAX_MESSAGE_BYTES], RIGHTS_SPACE);
        let mut rights = RecvAncillaryBuffer::new(&mut space);
        let received = channel.async_io(Interest::READABLE, || {
            let buffers = &mut [IoSliceMut::new(&mut message)];
            Ok(rustix::net::recvmsg(&channel, buffers, &mut rights, RecvFlags::empty())?.bytes)
        });
        let length = received.await.unwrap_or(0);
        let Some((&due, cut)) = message[..length].split_first_chunk() else {
            uploads.join_all().await;
            return Ok(());
        };
        if let Some(RecvAncillaryMessage::ScmRights(passed)) = rights.drain().next()
            && let Ok([socket, token, stage, kept]) = <[_; _]>::try_from(Vec::from_iter(passed))
        {
            let due = Duration::from_nanos(u64::from_be_bytes(due));
            uploads.spawn(watch([socket, token, stage], kept.into(), cut.to_vec(), due));
        }
        while uploads.try_join_next().is_some() {}
    }
}

pub(super) async fn watch(
    [socket, token, stage]: [OwnedFd; 3],
    kept: Kept,
    cut: Vec<u8>,
    due: Duration,
) -> io::Result<()> {
    // A pipe's reader is "writable" only once it has hung up, so no staged write wakes this.
    let stage = pipe::Sender::from_owned_fd_unchecked(stage)?;
    let take_over = || take(&token).map(|mark| (Vec::new(), mark)).or_else(|| stage::take_rest(&stage));
    let _ = timeout(due.saturating_sub(host_time()), stage.writable()).await;
    let mut rest = take_over();
    if rest.is_none() {
        // The upload is over, or the proxy is in a write that is not staged. It may yet die after that.
        stage.writable().await?;
        rest = take_over();
    }
    let Some((rest, Mark { kept_left, offset })) = rest else { return Ok(()) };
    let mut socket = TcpStream::from_std(socket.into())?;
    socket.write_all(&rest).await?;
    let mut counted = Counted { socket, offset };
    if kept_left > 0 {
        let head = Head::read(&cut).ok_or(io::ErrorKind::NotFound)?;
        if !kept.finish(kept_left, head.stream, &mut counted).await? {
            // The cut's own message could become the end of that one.
            return deliver(&and_reset(Vec::new(), head.stream), counted.socket).await;
        }
    }
    deliver(&counted.offset.place(&cut, true), counted.socket).await
}

/// Closing resets the connection, so that waits until the server has closed it. Nothing is read, since the proxy may wake.
async fn deliver(cut: &[u8], mut socket: TcpStream) -> io::Result<()> {
    socket.write_all(cut).await?;
    socket.shutdown().await?;
    while !socket.ready(Interest::READABLE).await?.is_read_closed() {
        let _ = socket.try_io(Interest::READABLE, || Err::<(), _>(io::ErrorKind::WouldBlock.into()));
    }
    Ok(())
}

#[cfg(test)]
#[path = "standby_tests.rs"]
mod tests;
