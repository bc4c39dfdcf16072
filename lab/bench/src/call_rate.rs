//! How many 100 B calls a server answers, from many peers at once.

use std::thread;
use std::time::Duration;

use crate::cores::{self, Seat};
use crate::crowd::Crowd;
use crate::subject::{Style, Subject};
use crate::{MANY_THREADS, Remote};

const PEERS: usize = 192;

pub fn run(remote: &Remote, span: Duration, print: &mut dyn FnMut(String)) -> anyhow::Result<()> {
    let endpoint = |style, threads| calls_per_second(remote, span, Subject::Endpoint { style, threads });
    let mut line = |name: &str, (rate, cores): (f64, f64), (base, of): (f64, &str)| {
        print(format!(
            "call rate,  {name:<28} {:7.0} k calls/s  {cores:4.2} server cores  {:5.2}x {of}",
            rate / 1e3,
            rate / base
        ));
    };
    let bare = calls_per_second(remote, span, Subject::BareBatchEcho)?;
    line("bare echo", bare, (bare.0, "bare"));
    let one = endpoint(Style::PollingExpress, 1)?;
    line("polling", one, (bare.0, "bare"));
    line("Tokio", endpoint(Style::Tokio, 1)?, (bare.0, "bare"));
    line("polling, four lane threads", endpoint(Style::PollingExpress, MANY_THREADS)?, (one.0, "one thread"));
    Ok(())
}

/// With the cores that the server used.
fn calls_per_second(remote: &Remote, span: Duration, subject: Subject) -> anyhow::Result<(f64, f64)> {
    let server = remote.show(subject)?;
    let keys = matches!(subject, Subject::Endpoint { .. }).then_some(&remote.keys);
    let threads = (cores::count() * 3 / 8).max(1);
    let mut crowds = (0..threads)
        .map(|_| Crowd::new(remote.local(), server, keys, PEERS / threads))
        .collect::<Result<Vec<_>, _>>()?;
    let mut call_for = |span| {
        thread::scope(|scope| {
            let running: Vec<_> = (crowds.iter_mut().enumerate())
                .map(|(index, crowd)| {
                    scope.spawn(move || {
                        Seat::Near(index).take();
                        crowd.call_for(span)
                    })
                })
                .collect();
            running
                .into_iter()
                .map(|thread| thread.join().expect("a crowd does not panic"))
                .sum::<anyhow::Result<u64>>()
        })
    };
    call_for(span / 8)?;
    let before = remote.status()?.cpu_time;
    let calls = call_for(span)?;
    Ok((calls as f64 / span.as_secs_f64(), (remote.status()?.cpu_time - before).div_duration_f64(span)))
}
