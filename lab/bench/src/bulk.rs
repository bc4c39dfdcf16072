//! How fast 64 MB messages move: from one sender, and from many into one endpoint.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use lanebreak::{Bytes, Lane};
use lanebreak_udp::{Ecn, Envelope, Options, Socket};

use crate::cores::{self, Seat};
use crate::subject::{SINK, Style, Subject};
use crate::{MANY_THREADS, Remote, pattern};

pub const MESSAGE_BYTES: usize = 64_000_000;
/// What an MTU of 1,500 carries over either IP version.
const PACKET_BYTES: usize = 1_452;
const BATCH_PACKETS: usize = 45;
const MANY_SENDERS: usize = 12;
/// A message is cut into so many calls, which is also the most bulk threads that an endpoint has by default.
pub const PARTS: usize = 8;

pub fn run(remote: &Remote, span: Duration, print: &mut dyn FnMut(String)) -> anyhow::Result<()> {
    let message = Bytes::from(pattern(MESSAGE_BYTES));
    let mut line = |name: &str, gbps: f64, (base, of): (f64, &str)| {
        print(format!("bulk rate,  {name:<28} {gbps:7.2} Gbit/s  {:5.2}x {of}", gbps / base));
    };
    let bare = bare(remote, span, &message)?;
    line("bare GSO stream", bare, (bare, "bare"));
    line("one message at a time", endpoints(remote, span, &message, 1, 1)?, (bare, "bare"));
    let one = in_parts(remote, span, &message, 1)?;
    line("eight calls, one thread", one, (bare, "bare"));
    line("eight calls, eight threads", in_parts(remote, span, &message, PARTS)?, (one, "one thread"));
    let senders = MANY_SENDERS.min(cores::count());
    let one = endpoints(remote, span, &message, senders, 1)?;
    line("many senders", one, (bare, "bare"));
    line(
        "the same, four lane threads",
        endpoints(remote, span, &message, senders, MANY_THREADS)?,
        (one, "one thread"),
    );
    Ok(())
}

/// Sends the message over and over with no flow control. Only what arrives counts.
fn bare(remote: &Remote, span: Duration, message: &[u8]) -> anyhow::Result<f64> {
    let to = remote.show(Subject::BareSink)?;
    let socket = Socket::bind(remote.local(), &Options::default())?;
    let envelope = Envelope { to, from: None, segment_bytes: PACKET_BYTES, dscp: 0, ecn: Ecn::NotEct };
    Seat::Near(0).take();
    let began = Instant::now();
    for batch in message.chunks(BATCH_PACKETS * PACKET_BYTES).cycle().take_while(|_| began.elapsed() < span) {
        // A full socket only means that the link is the limit.
        let _ = socket.send(&envelope, batch);
    }
    Seat::Anywhere.take();
    Ok(gbps(remote.status()?.received_bytes, span))
}

/// One peer sends each message as calls that start together. Threads sleep and are not pinned, as by default.
fn in_parts(remote: &Remote, span: Duration, message: &Bytes, threads: usize) -> anyhow::Result<f64> {
    let server = remote.show(Subject::Endpoint { style: Style::SleepingBulk, threads })?;
    let builder = Style::SleepingBulk.builder(remote.keys.clone(), Seat::Near);
    let (sender, part) =
        (builder.threads(Lane::Bulk, threads).bind(remote.local())?, message.slice(..message.len() / PARTS));
    let send_for = |span| {
        let (began, mut bytes) = (Instant::now(), 0);
        while bytes == 0 || began.elapsed() < span {
            let calls = [(); PARTS].map(|()| sender.call(server, SINK, part.clone()));
            calls.into_iter().try_for_each(|call| call.wait().map(drop))?;
            bytes += message.len() as u64;
        }
        anyhow::Ok(gbps(bytes, began.elapsed()))
    };
    send_for(span / 2)?;
    let rate = send_for(span)?;
    ensure!(remote.status()?.wrong_messages == 0, "a message arrived wrong");
    Ok(rate)
}

fn endpoints(
    remote: &Remote,
    span: Duration,
    message: &Bytes,
    senders: usize,
    threads: usize,
) -> anyhow::Result<f64> {
    let server = remote.show(Subject::Endpoint { style: Style::PollingBulk, threads })?;
    let sender = |index| {
        Style::PollingBulk
            .builder(remote.keys.clone(), move |_| Seat::Near(index))
            .threads(Lane::Bulk, 1)
            .bind(remote.local())
    };
    let senders = (0..senders).map(sender).collect::<Result<Vec<_>, _>>()?;
    let send_for = |span| {
        let began = Instant::now();
        let send = |sender: &lanebreak::Endpoint| {
            let mut bytes = 0;
            while bytes == 0 || began.elapsed() < span {
                sender.call(server, SINK, message.clone()).wait()?;
                bytes += message.len() as u64;
            }
            anyhow::Ok(bytes)
        };
        let bytes = thread::scope(|scope| {
            let running: Vec<_> = senders.iter().map(|sender| scope.spawn(|| send(sender))).collect();
            running
                .into_iter()
                .map(|thread| thread.join().expect("a sender does not panic"))
                .sum::<anyhow::Result<u64>>()
        });
        anyhow::Ok(gbps(bytes?, began.elapsed()))
    };
    // The first messages fault their buffers in.
    send_for(span / 2)?;
    let rate = send_for(span)?;
    ensure!(remote.status()?.wrong_messages == 0, "a message arrived wrong");
    Ok(rate)
}

fn gbps(bytes: u64, span: Duration) -> f64 {
    bytes as f64 * 8.0 / span.as_secs_f64() / 1e9
}
