//! One 100 B call at a time, beside a bare UDP echo that waits in the same way.
//!
//! A virtual machine's wakings get slower and quicker from one second to the next. So the rows take turns, in
//! [`ROUNDS`] slices each.

use std::net::{SocketAddr, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use lanebreak::{Bytes, MAX_TIMEOUT};
use tokio::runtime::Runtime;

use crate::cores::{self, Seat};
use crate::subject::{ECHO, Style, Subject};
use crate::tally::Tally;
use crate::{CALL_BYTES, Remote, pattern};

/// Long enough for every thread to fall asleep between calls.
const SPARSE: Duration = Duration::from_millis(1);
const ROUNDS: u32 = 8;
/// The first calls of a slice open the session, and are not timed.
const WARM_UP_CALLS: usize = 8;

#[derive(Clone, Copy)]
enum Caller {
    BarePolling,
    BareSleeping { apart: bool },
    Endpoint(Style),
}

#[derive(Default)]
struct Figures {
    calls: Tally,
    /// At both ends together.
    cpu_time: Duration,
}

pub fn run(remote: &Remote, span: Duration, print: &mut dyn FnMut(String)) -> anyhow::Result<()> {
    let [polling, blocking, tokio] =
        [Style::PollingExpress, Style::Sleeping, Style::Tokio].map(Caller::Endpoint);
    let back_to_back = [
        ("bare polling echo", Caller::BarePolling),
        ("polling", polling),
        ("blocking, back to back", blocking),
        ("Tokio, back to back", tokio),
    ];
    let sparse = [
        ("bare echo, 1,000 a second", Caller::BareSleeping { apart: false }),
        ("the same, on separate cores", Caller::BareSleeping { apart: true }),
        ("blocking, 1,000 a second", blocking),
        ("Tokio, 1,000 a second", tokio),
    ];
    compare(remote, span, Duration::ZERO, &back_to_back, print)?;
    compare(remote, span, SPARSE, &sparse, print)
}

/// Each row is held against the first.
fn compare(
    remote: &Remote,
    span: Duration,
    gap: Duration,
    rows: &[(&str, Caller)],
    print: &mut dyn FnMut(String),
) -> anyhow::Result<()> {
    let mut figures = Vec::from_iter(rows.iter().map(|_| Figures::default()));
    for _ in 0..ROUNDS {
        for ((_, caller), figures) in rows.iter().zip(&mut figures) {
            Slice { remote, span: span / ROUNDS, gap, figures }.run(*caller)?;
        }
    }
    let bare_us = figures[0].calls.percentile_us(50);
    for ((name, _), Figures { mut calls, cpu_time }) in rows.iter().zip(figures) {
        let (cpu_us, ratio) =
            (cpu_time.as_secs_f64() * 1e6 / calls.len() as f64, calls.percentile_us(50) / bare_us);
        print(format!(
            "round trip, {name:<28} {}  CPU {cpu_us:5.1} us  {ratio:5.2}x bare",
            calls.percentiles()
        ));
    }
    Ok(())
}

/// One row's turn.
struct Slice<'a> {
    remote: &'a Remote,
    span: Duration,
    gap: Duration,
    figures: &'a mut Figures,
}

impl Slice<'_> {
    fn run(self, caller: Caller) -> anyhow::Result<()> {
        let show = |subject| self.remote.show(subject);
        match caller {
            Caller::BarePolling => {
                show(Subject::BareEcho).and_then(|server| self.bare(server, true, Seat::Near(0)))
            }
            Caller::BareSleeping { apart } => {
                let seat = if apart { Seat::NearHalf } else { Seat::Anywhere };
                show(Subject::SleepingEcho { apart }).and_then(|server| self.bare(server, false, seat))
            }
            Caller::Endpoint(style) => {
                show(Subject::Endpoint { style, threads: 1 }).and_then(|server| self.endpoint(server, style))
            }
        }
    }

    fn bare(self, server: SocketAddr, polls: bool, seat: Seat) -> anyhow::Result<()> {
        let socket = UdpSocket::bind(self.remote.local())?;
        socket.connect(server)?;
        socket.set_nonblocking(polls)?;
        socket.set_read_timeout(Some(MAX_TIMEOUT))?;
        let (request, mut response) = (pattern(CALL_BYTES), [0; CALL_BYTES]);
        self.time(seat, || {
            let sent = Instant::now();
            socket.send(&request)?;
            while socket.recv(&mut response).is_err() {
                ensure!(sent.elapsed() < MAX_TIMEOUT, "the bare echo lost a packet");
                cores::pause();
            }
            ensure!(*request == response, "a response was wrong");
            Ok(())
        })
    }

    fn endpoint(self, server: SocketAddr, style: Style) -> anyhow::Result<()> {
        let client = style.builder(self.remote.keys.clone(), Seat::Near).bind(self.remote.local())?;
        // As under `#[tokio::main]`.
        let runtime = (style == Style::Tokio).then(Runtime::new).transpose()?;
        let request = Bytes::from(pattern(CALL_BYTES));
        self.time(if style == Style::PollingExpress { Seat::Near(1) } else { Seat::Anywhere }, || {
            let call = || client.call(server, ECHO, request.clone());
            let response = match &runtime {
                Some(runtime) => runtime.block_on(async { call().await }),
                None => call().wait(),
            };
            ensure!(response? == request, "a response was wrong");
            Ok(())
        })
    }

    fn time(self, seat: Seat, mut call: impl FnMut() -> anyhow::Result<()>) -> anyhow::Result<()> {
        let cpu_time = || anyhow::Ok(self.remote.status()?.cpu_time + cores::cpu_time());
        seat.take();
        (0..WARM_UP_CALLS).try_for_each(|_| call())?;
        let (cpu_before, began) = (cpu_time()?, Instant::now());
        loop {
            thread::sleep(self.gap);
            let sent = Instant::now();
            call()?;
            self.figures.calls.add(sent.elapsed(), 0);
            if began.elapsed() >= self.span {
                break;
            }
        }
        Seat::Anywhere.take();
        self.figures.cpu_time += cpu_time()? - cpu_before;
        Ok(())
    }
}
