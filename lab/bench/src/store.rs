//! The far end of the bulk benchmark: it serves any range of one large pattern, by calls or over TCP.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::ops::Range;
use std::sync::LazyLock;
use std::thread;

use lanebreak::{Bytes, Handler, Method};
use lanebreak_peers::pipe;

pub const GET: Method = Method::named("get");
/// Takes any bytes, and answers with their [`checksum`].
pub const PUT: Method = Method::named("put");
/// A range of the store, as it is asked for.
pub type Request = [u8; 8];

/// Far larger than any cache. Both ends make the same, and no long run of it occurs twice.
pub static STORE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut bytes = vec![0; 1 << 30];
    fastrand::Rng::with_seed(1).fill(&mut bytes);
    bytes
});

pub fn request(range: Range<usize>) -> Request {
    ((range.start as u64) << 32 | range.end as u64).to_be_bytes()
}

/// Over TCP, says that so many bytes follow for a [`checksum`].
pub fn push_request(bytes: usize) -> Request {
    (u64::from(u32::MAX) << 32 | bytes as u64).to_be_bytes()
}

fn answer(request: &[u8]) -> &'static [u8] {
    let word = request.try_into().map_or(0, u64::from_be_bytes);
    STORE.get((word >> 32) as usize..word as u32 as usize).unwrap_or_default()
}

pub fn handler() -> Handler {
    Handler::inline(|request| Ok(Bytes::from_static(answer(request.body()))))
}

/// Reads every byte, at about the speed of a copy.
pub fn checksum(bytes: &[u8]) -> [u8; 8] {
    let words = bytes.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
    words.zip(0..).fold(0_u64, |sum, (word, place)| sum.wrapping_add(word ^ place)).to_le_bytes()
}

pub fn put_handler() -> Handler {
    Handler::inline(|request| Ok(Bytes::copy_from_slice(&checksum(request.body()))))
}

/// Serves the next so many `connections`, each on a thread of its own until its caller closes it. Returns the port.
pub fn listen(address: SocketAddr, connections: usize, has_tls: bool) -> anyhow::Result<u16> {
    let listener = TcpListener::bind(address)?;
    let port = listener.local_addr()?.port();
    thread::spawn(move || {
        for (index, stream) in listener.incoming().flatten().take(connections).enumerate() {
            thread::spawn(move || {
                crate::cores::Seat::Own(crate::cores::count() - 1 - index % crate::cores::count()).take();
                serve(stream, has_tls)
            });
        }
    });
    Ok(port)
}

fn serve(stream: TcpStream, has_tls: bool) -> anyhow::Result<()> {
    let (mut pipe, mut request) = (pipe::accept(stream, has_tls)?, Request::default());
    let mut pushed = Vec::new();
    loop {
        pipe.read_exact(&mut request)?;
        let bytes = u64::from_be_bytes(request) as u32 as usize;
        if request == push_request(bytes) {
            pushed.resize(bytes, 0);
            pipe.read_exact(&mut pushed)?;
            pipe.write_all(&checksum(&pushed))?;
        } else {
            pipe.write_all(answer(&request))?;
        }
        pipe.flush()?;
    }
}
