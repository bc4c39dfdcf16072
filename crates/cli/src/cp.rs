//! `lanebreak cp`: copies a file or a folder to or from a folder that `lanebreak serve` serves.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};
use lanebreak::Endpoint;
use lanebreak_log::say;
use lanebreak_transfer::{
    EndpointExt, FolderId, FolderOptions, Progress, Share, Source, Transfer, TransferError,
};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::id::Selection;
use crate::network::ClientArguments;
use crate::signals::{die_of, die_of_the_second};

const REDRAW_EVERY: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// A file or folder here, or HOST:PORT/PATH
    from: String,
    /// The copy's path here, or HOST:PORT/PATH. To copy into a folder, end it in a slash
    to: String,
    /// Copy a folder, which replaces nothing. Hosts that pull the same one at once serve each other
    #[arg(short, long, short_alias = 'R')]
    recursive: bool,
    /// Take only this version of the folder, as `lanebreak id` has printed it
    #[arg(long, value_name = "ID", requires = "recursive")]
    version: Option<FolderId>,
    #[command(flatten)]
    selection: Selection,
    /// How long to wait for a server that stops answering in the middle of the copy
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u64,
    #[command(flatten)]
    client: ClientArguments,
    /// The first SIGTERM or Ctrl-C, or 0 until then.
    #[arg(skip)]
    signal: Arc<AtomicUsize>,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let began = Instant::now();
        anyhow::ensure!(
            self.recursive || self.selection.exclude.is_empty(),
            "--exclude is for folders, and needs -r"
        );
        match (remote(&self.from), remote(&self.to), self.recursive) {
            (None, Some((peer, name)), false) => self.finish(self.push(peer, name)?, began)?,
            (None, Some((peer, name)), true) => self.finish(self.push_folder(peer, name)?, began)?,
            (Some((peer, name)), None, false) => self.finish(self.pull(peer, name)?, began)?,
            (Some((peer, name)), None, true) => {
                self.linger(&self.finish(self.pull_folder(peer, name)?, began)?)
            }
            _ => bail!("give one path here and one as HOST:PORT/PATH, such as 10.0.0.7:7400/weights.bin"),
        }
        Ok(ExitCode::SUCCESS)
    }

    fn finish<T: Send + 'static>(&self, transfer: Transfer<T>, began: Instant) -> anyhow::Result<T> {
        let (output, Progress { done_bytes, resumed_bytes, .. }) =
            follow(transfer, &self.signal, Duration::from_secs(self.wait))?;
        let (sent, seconds) = (done_bytes - resumed_bytes, began.elapsed().as_secs_f64());
        let rate = sent as f64 * 8e-9 / seconds;
        let mut summary = format!("copied {} in {seconds:.2} s at {rate:.2} Gbit/s", DecimalBytes(sent));
        if resumed_bytes > 0 {
            summary += &format!("; another {} had arrived before", DecimalBytes(resumed_bytes));
        }
        if let Err(error) = writeln!(std::io::stdout(), "{summary}") {
            say(format_args!("lanebreak: the copy is complete, but its summary cannot be written: {error}"));
        }
        Ok(output)
    }

    /// The copy is complete, so a signal ends only this wait.
    fn linger(&self, share: &Share) {
        if share.may_leave() {
            return;
        }
        say("lanebreak: serving the hosts that still pull it; to stop now costs them only time");
        while !share.may_leave() {
            if self.signal.load(SeqCst) != 0 {
                return;
            }
            std::thread::sleep(REDRAW_EVERY);
        }
        say("lanebreak: no other host needs this one any more");
    }

    fn options(&self) -> anyhow::Result<FolderOptions> {
        Ok(self.selection.options()?.version(self.version))
    }

    fn push_folder(&self, peer: &str, name: &str) -> anyhow::Result<Transfer<()>> {
        let path = Path::new(&self.from);
        let facts = path.metadata().with_context(|| format!("cannot read {}", self.from))?;
        anyhow::ensure!(facts.is_dir(), "{} is not a folder; copy it without -r", self.from);
        let named = if path.file_name().is_some() { path.into() } else { path.canonicalize()? };
        let own_name = named.file_name().unwrap_or_default().to_string_lossy();
        let name = [name, if name.is_empty() || name.ends_with('/') { &own_name } else { "" }].concat();
        let options = self.options()?;
        self.start(peer, |endpoint, peer| endpoint.push_folder_with(peer, &name, path, options))
    }

    /// Only the spelling says that the copy goes inside a folder. So a second run never puts a copy inside the first.
    fn pull_folder(&self, peer: &str, name: &str) -> anyhow::Result<Transfer<Share>> {
        let inside =
            matches!(file_name(&self.to), "" | "." | "..").then(|| file_name(name.trim_end_matches('/')));
        let (path, options) = (PathBuf::from_iter([&*self.to].into_iter().chain(inside)), self.options()?);
        self.start(peer, |endpoint, peer| endpoint.pull_folder_with(peer, name, path, options))
    }

    fn push(&self, peer: &str, name: &str) -> anyhow::Result<Transfer<()>> {
        let source = Source::file(&self.from).with_context(|| format!("cannot read {}", self.from))?;
        let source = source.keeping_its_place();
        let is_folder = name.is_empty() || name.ends_with('/');
        let name = [name, if is_folder { file_name(&self.from) } else { "" }].concat();
        self.start(peer, |endpoint, peer| match self.selection.as_is {
            true => endpoint.push_as_is(peer, &name, source),
            false => endpoint.push(peer, &name, source),
        })
    }

    fn pull(&self, peer: &str, name: &str) -> anyhow::Result<Transfer<()>> {
        let is_folder = self.to.ends_with('/') || Path::new(&self.to).is_dir();
        let path: PathBuf = [&*self.to].into_iter().chain(is_folder.then(|| file_name(name))).collect();
        self.start(peer, |endpoint, peer| match self.selection.as_is {
            true => endpoint.pull_to_file_as_is(peer, name, path),
            false => endpoint.pull_to_file(peer, name, path),
        })
    }

    /// From now on a signal is only noted. A second ends the process at once.
    fn start<T>(
        &self,
        peer: &str,
        begin: impl FnOnce(&Endpoint, &str) -> Transfer<T>,
    ) -> anyhow::Result<Transfer<T>> {
        let (endpoint, address) = self.client.reach(peer)?;
        let signals = Vec::from_iter([SIGTERM, SIGINT].into_iter().filter(|&signal| !is_ignored(signal)));
        die_of_the_second(&signals)?;
        for signal in signals {
            signal_hook::flag::register_usize(signal, self.signal.clone(), signal as usize)?;
        }
        // By its name, the copy follows a server that comes back at another address. Several addresses may be several servers'.
        let has_one_address = endpoint.resolve(peer).is_ok_and(|addresses| addresses == [address]);
        let transfer = begin(&endpoint, &if has_one_address { peer.into() } else { address.to_string() });
        transfer.require_name(peer, Duration::from_secs(self.wait));
        Ok(transfer)
    }
}

/// `HOST:PORT/PATH` as its two parts. A file whose name looks like that can be given with `./` before it.
fn remote(place: &str) -> Option<(&str, &str)> {
    let (peer, name) = place.split_once('/').unwrap_or((place, ""));
    peer.rsplit_once(':')?.1.parse::<u16>().ok().map(|_| (peer, name))
}

fn file_name(path: &str) -> &str {
    path.rsplit_once('/').map_or(path, |(_, name)| name)
}

/// Whether this process ignores `signal`, as it does Ctrl-C if a script has put it in the background.
fn is_ignored(signal: i32) -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    mask.is_some_and(|mask| mask >> (signal - 1) & 1 == 1)
}

/// Dies of `signal`, but first tells a peer that may be in the last sync, and would replace its file after that.
fn stop<T>(mut transfer: Transfer<T>, signal: usize) -> ! {
    transfer.cancel();
    if transfer.may_have_committed() {
        match transfer.wait() {
            Ok(_) => say("lanebreak: it was too late to stop, and the copy is complete"),
            Err(TransferError::Cancelled) => {}
            Err(TransferError::Call(_) | TransferError::Silent { .. }) => say(
                "lanebreak: the server did not say whether it stopped in time; see whether it has the copy",
            ),
            Err(error) => say(format_args!("lanebreak: {error}")),
        }
    }
    die_of(signal as i32)
}

/// Draws a bar, on a terminal, until the transfer ends. Once the server has answered, each outage is given `wait`.
fn follow<T: Send + 'static>(
    mut transfer: Transfer<T>,
    signal: &AtomicUsize,
    wait: Duration,
) -> anyhow::Result<(T, Progress)> {
    let template = "{wide_bar} {decimal_bytes} of {decimal_total_bytes}, {decimal_bytes_per_sec}, {eta} left";
    let bar =
        ProgressBar::no_length().with_style(ProgressStyle::with_template(template).expect("it is valid"));
    loop {
        if let signal @ 1.. = signal.load(SeqCst) {
            bar.finish_and_clear();
            stop(transfer, signal);
        }
        let (result, progress) = (transfer.try_result(), transfer.progress());
        if let Some(result) = result {
            let Some(outage) =
                transfer.outage().filter(|&outage| outage < wait && transfer.has_reached_peer())
            else {
                bar.finish_and_clear();
                return match (result, transfer.changed_file()) {
                    (Err(error @ TransferError::Changed), Some(file)) => {
                        bail!("{file:?}: {error}, or leave it out with --exclude")
                    }
                    (Err(error @ TransferError::Superseded), _) => {
                        bail!(
                            "{error}; this push is dropped, and the same command now starts a new one, which replaces that"
                        )
                    }
                    (result, _) => Ok((result?, progress)),
                };
            };
            if outage.is_zero() {
                bar.suspend(|| {
                    say(format_args!(
                        "lanebreak: the server is away; waiting up to {} s for it",
                        wait.as_secs()
                    ))
                });
            }
            transfer.resume();
        }
        bar.set_length(progress.total_bytes.unwrap_or(0));
        bar.set_position(progress.done_bytes);
        std::thread::sleep(REDRAW_EVERY);
    }
}
