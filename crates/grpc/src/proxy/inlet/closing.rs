//! The end of a client's connection.
//!
//! Once the socket is closed, anything that the client writes resets the connection, and it loses the answers that it has
//! not read. So the socket stays until the client's host has been sent each answer that is within its deadline.

use std::future::pending;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec};
use socket2::SockRef;
use tokio::io::{self, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::ledger::{Deadline, Ledger};

/// How long a client has to read an answer that has reached its host.
const CLIENT_READS_WITHIN: Duration = Duration::from_secs(5);
pub const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Gives a status to each call that has started and has none, and closes the socket.
pub async fn close(mut socket: TcpStream, mut ledger: Ledger) -> io::Result<()> {
    let statuses = ledger.end_started_calls();
    let was_all_sent = statuses.is_empty() && is_all_sent(&socket);
    let (mut reader, mut writer) = socket.split();
    let discarding = async {
        io::copy(&mut reader, &mut io::sink()).await?;
        pending().await
    };
    let sending = async {
        writer.write_all(&statuses).await?;
        while !is_all_sent(writer.as_ref()) {
            sleep(CHECK_INTERVAL).await;
        }
        writer.shutdown().await
    };
    let unwanted = async {
        match ledger.unsent {
            Some(Deadline::Never) => pending().await,
            Some(Deadline::At(at)) => sleep_until(at).await,
            None => {}
        }
    };
    tokio::select! {
        biased;
        sent = sending => sent?,
        failed = discarding => return failed,
        () = unwanted => return Ok(()),
    }
    let Some(answered) = (if was_all_sent { ledger.last_answer } else { Some(Instant::now()) }) else {
        return Ok(());
    };
    timeout_at(answered + CLIENT_READS_WITHIN, io::copy(&mut reader, &mut io::sink())).await?.map(drop)
}

/// Whether all that was written has left `socket`, or the connection has failed.
pub fn is_all_sent(socket: &TcpStream) -> bool {
    // Now it is writable only when nothing is unsent. Tokio would say what it last saw.
    let _ = SockRef::from(socket).set_tcp_notsent_lowat(1);
    let ready = rustix::event::poll(&mut [PollFd::new(socket, PollFlags::OUT)], Some(&Timespec::default()));
    let _ = SockRef::from(socket).set_tcp_notsent_lowat(0);
    ready.is_ok_and(|count| count > 0)
}
