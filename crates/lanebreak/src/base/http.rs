//! A small HTTP server. It has no key, so whatever a stranger sends, it takes one thread, a few descriptors
//! and a little memory, and it goes on listening.
//!
//! A connection carries one request. When there are too many, the oldest of the address that has most is closed. So neither
//! idle ones nor a flood from elsewhere keep a scraper out.

use std::cmp::Reverse;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;
use std::sync::{Arc, Weak};
use std::time::Duration;

use lanebreak_udp::Unshared;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinHandle};
use tokio::time::{sleep, timeout};

const MAX_CONNECTIONS: usize = 32;
/// The request line and the headers together.
const MAX_HEAD_BYTES: u64 = 16 << 10;
/// From accepting a connection to closing it. Prometheus gives a scrape as long by default.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// After `accept` has failed, as it does while the process has no descriptor to spare.
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(100);

pub const OK: &str = "200 OK";
pub const NOT_FOUND: &str = "404 Not Found";
pub const UNAVAILABLE: &str = "503 Service Unavailable";

/// Gives a path's status and text.
type Site = Arc<dyn Fn(&str) -> (&'static str, String) + Send + Sync>;

pub(crate) struct Server {
    pub address: SocketAddr,
    accepting: AbortHandle,
    /// The server's thread keeps this open.
    socket: Weak<Unshared<OwnedFd>>,
}

impl Server {
    pub fn start(
        listener: std::net::TcpListener,
        site: Site,
        on_thread_start: impl FnOnce() + Send + 'static,
    ) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        listener.set_nonblocking(true)?;
        // A probe that has yet to ask is then no connection that others could push out. A sandbox may refuse this.
        let _ = lanebreak_udp::defer_accept(&listener, CONNECTION_TIMEOUT);
        // Those that have yet to ask wait in the backlog, so it is the longest that the host allows.
        rustix::net::listen(&listener, i32::MAX)?;
        let (address, socket) =
            (listener.local_addr()?, Arc::new(Unshared::new(listener.try_clone()?.into())));
        let listener = {
            let _entered = runtime.enter();
            Unshared::new(TcpListener::from_std(listener)?)
        };
        let accepting = runtime.spawn(accept(listener, site));
        let server = Self { address, accepting: accepting.abort_handle(), socket: Arc::downgrade(&socket) };
        std::thread::Builder::new().name("lb-admin".into()).spawn(move || {
            on_thread_start();
            let _ = runtime.block_on(accepting);
            drop(socket);
        })?;
        Ok(server)
    }

    /// Frees the port at once. It does not wait for the thread, which may be writing a page.
    pub fn stop(&self) {
        if let Some(socket) = self.socket.upgrade() {
            let _ = rustix::net::shutdown(socket, rustix::net::Shutdown::Both);
        }
        self.accepting.abort();
    }
}

async fn accept(listener: Unshared<TcpListener>, site: Site) {
    // Oldest first.
    let mut open = Vec::<(IpAddr, JoinHandle<_>)>::new();
    loop {
        let Ok((connection, from)) = listener.accept().await else {
            sleep(ACCEPT_AGAIN_AFTER).await;
            continue;
        };
        open.retain(|(_, task)| !task.is_finished());
        let share = |&nth: &usize| Reverse(open.iter().filter(|(host, _)| *host == open[nth].0).count());
        if open.len() == MAX_CONNECTIONS
            && let Some(nth) = (0..open.len()).min_by_key(share)
        {
            let (_, oldest) = open.remove(nth);
            oldest.abort();
            let _ = oldest.await;
        }
        // Nobody looks at the result: a scraper that has gone away will be back.
        open.push((from.ip(), tokio::spawn(timeout(CONNECTION_TIMEOUT, answer(connection, site.clone())))));
        // A request that is here already is answered before a flood of connections can push it out.
        tokio::task::yield_now().await;
    }
}

async fn answer(mut connection: TcpStream, site: Site) -> io::Result<()> {
    let request_line = read_head(&mut connection).await?;
    let mut words = request_line.split([' ', '?']);
    let (method, path) = (words.next(), words.next());
    let (status, body) = site(path.unwrap_or_default());
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n\
         Content-Length: {}\r\nConnection: close\r\n\r\n{}",
        body.len(),
        if method == Some("HEAD") { "" } else { &body }
    );
    connection.write_all(response.as_bytes()).await?;
    connection.shutdown().await
}

/// Reads up to the empty line that ends the headers, and returns the request line.
async fn read_head(connection: &mut TcpStream) -> io::Result<String> {
    let mut head = BufReader::new(connection.take(MAX_HEAD_BYTES));
    let (mut request_line, mut header) = (String::new(), Vec::new());
    head.read_line(&mut request_line).await?;
    while !matches!(&header[..], b"\r\n" | b"\n") {
        header.clear();
        if head.read_until(b'\n', &mut header).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(request_line)
}

#[cfg(test)]
#[path = "http_tests.rs"]
mod tests;
