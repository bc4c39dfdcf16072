//! One 100 B call at a time: polling, as the defaults run it, and under Tokio.

use std::net::UdpSocket;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use lanebreak::Bytes;

use crate::cores::{self, Seat};
use crate::subject::{ECHO, Style, Subject};
use crate::{CALL_BYTES, Remote, pattern};

/// Long enough for every thread to fall asleep between calls.
const SPARSE: Duration = Duration::from_millis(1);

struct Figures {
    p50: Duration,
    p99: Duration,
    /// At both ends together.
    cores: f64,
}

pub fn run(remote: &Remote, span: Duration, print: &mut dyn FnMut(String)) -> anyhow::Result<()> {
    let bare = bare(remote, span)?;
    let mut line = |name: &str, Figures { p50, p99, cores }: &Figures| {
        let (p50_us, p99_us, ratio) =
            (p50.as_secs_f64() * 1e6, p99.as_secs_f64() * 1e6, p50.div_duration_f64(bare.p50));
        print(format!(
            "round trip, {name:<28} P50 {p50_us:7.1} us  P99 {p99_us:7.1} us  {cores:4.2} cores  {ratio:5.2}x bare"
        ));
    };
    line("bare polling echo", &bare);
    for (name, style, gap) in [
        ("polling", Style::PollingExpress, Duration::ZERO),
        ("default, back to back", Style::Sleeping, Duration::ZERO),
        ("default, 1,000 a second", Style::Sleeping, SPARSE),
        ("Tokio, back to back", Style::Tokio, Duration::ZERO),
        ("Tokio, 1,000 a second", Style::Tokio, SPARSE),
    ] {
        line(name, &endpoint(remote, span, style, gap)?);
    }
    Ok(())
}

fn bare(remote: &Remote, span: Duration) -> anyhow::Result<Figures> {
    let socket = UdpSocket::bind(remote.local())?;
    socket.connect(remote.show(Subject::BareEcho)?)?;
    socket.set_nonblocking(true)?;
    let mut packet = [0; CALL_BYTES];
    time(remote, span, Seat::Near(0), Duration::ZERO, || {
        let sent = Instant::now();
        socket.send(&packet)?;
        while socket.recv(&mut packet).is_err() {
            ensure!(sent.elapsed() < lanebreak::MAX_TIMEOUT, "the bare echo lost a packet");
            cores::pause();
        }
        Ok(())
    })
}

fn endpoint(remote: &Remote, span: Duration, style: Style, gap: Duration) -> anyhow::Result<Figures> {
    let server = remote.show(Subject::Endpoint { style, threads: 1 })?;
    let client = style.builder(remote.keys.clone(), Seat::Near).bind(remote.local())?;
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    let request = Bytes::from(pattern(CALL_BYTES));
    let seat = if style == Style::PollingExpress { Seat::Near(1) } else { Seat::Anywhere };
    time(remote, span, seat, gap, || {
        let call = client.call(server, ECHO, request.clone());
        let response = if style == Style::Tokio { runtime.block_on(call) } else { call.wait() };
        ensure!(response? == request, "a response was wrong");
        Ok(())
    })
}

fn time(
    remote: &Remote,
    span: Duration,
    seat: Seat,
    gap: Duration,
    mut call: impl FnMut() -> anyhow::Result<()>,
) -> anyhow::Result<Figures> {
    let cpu_time = || anyhow::Ok(cores::cpu_time() + remote.status()?.cpu_time);
    let (cpu_before, began, mut times) = (cpu_time()?, Instant::now(), Vec::new());
    seat.take();
    while times.is_empty() || began.elapsed() < span {
        let sent = Instant::now();
        call()?;
        times.push(sent.elapsed());
        if !gap.is_zero() {
            thread::sleep(gap);
        }
    }
    Seat::Anywhere.take();
    let cores = (cpu_time()? - cpu_before).div_duration_f64(began.elapsed());
    times.sort_unstable();
    Ok(Figures { p50: times[times.len() / 2], p99: times[times.len() * 99 / 100], cores })
}
