//! The messages by which both ends of a connection prove that they hold one key (rule C2).
//!
//! ```text
//! knock     purpose:1
//! greeting  not_purpose:1 version:1
//! offer     port:2 number:4 nonce:16 count:1 key_id:4 ...
//! choice    index:1 nonce:16 trailer:16
//! proof     trailer:16
//! ```
//!
//! The port may be another program's, which could take any four bytes for the length of a message. So it is sent only the knock.
//!
//! The rest is the three-pass mutual authentication of ISO/IEC 9798-4: each trailer signs all that was said before it. It grants no
//! right and makes no key. The packets that follow are sealed as by UDP, so it only keeps strangers from holding connections.

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::sync::Arc;

use lanebreak_proto::carrier::carried;
use lanebreak_proto::{Credential, Key, KeyId, Keys, VERSION};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{PAGES, Port, RENEWAL, SLOTS, Slot};

/// A connection's first byte. The slot is added to it.
const FOR_EXPRESS: u8 = 0x21;
const FOR_BULK: u8 = 0x30;
/// In place of an index, with nothing after it.
const NO_KEY: u8 = u8::MAX;
const NONCE_BYTES: usize = 16;
const TRAILER_BYTES: usize = 16;

/// What a caller says of itself.
#[derive(Clone, Copy)]
pub struct Offer {
    pub stands_for: (Port, Slot),
    /// Its own express port.
    pub port: u16,
    /// Tells it from others with that IP address and port, as behind a router that translates addresses.
    pub number: NonZeroU32,
}

/// What a server knows of a caller that has proved a key.
#[derive(Debug)]
pub struct Proved {
    pub stands_for: (Port, Slot),
    /// Its address, as the lanes are to know it.
    pub from: SocketAddr,
    pub key: KeyId,
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("it holds none of our keys")]
    NoKey,
    #[error("it is another program's, or has another wire version")]
    Foreign,
    /// As a proxy does while its server is down.
    #[error("it has closed the connection without a word")]
    NoGreeting,
    #[error("{0}")]
    BrokenOff(#[from] io::Error),
}

/// The caller's part, with any of `keys`.
pub async fn call(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    Offer { stands_for, port, number }: Offer,
    keys: &[Arc<Credential>],
) -> Result<(), Failure> {
    let keys = &keys[..keys.len().min(NO_KEY.into())];
    let purpose = stands_for.1 as u8 + if stands_for.0 == Port::Bulk { FOR_BULK } else { FOR_EXPRESS };
    let mut said = vec![purpose];
    stream.write_all(&said).await.map_err(|_| Failure::NoGreeting)?;
    let [first] = hear(stream, &mut said).await.map_err(|_| Failure::NoGreeting)?;
    let [second] = hear(stream, &mut said).await?;
    if [first, second] != greeting(purpose) {
        return Err(Failure::Foreign);
    }
    let greeted = said.len();
    said.extend(port.to_be_bytes().into_iter().chain(number.get().to_be_bytes()).chain(nonce()));
    said.push(keys.len() as u8);
    said.extend(keys.iter().flat_map(|key| key.id.on_the_wire().to_be_bytes()));
    stream.write_all(&said[greeted..]).await?;
    let key = match hear(stream, &mut said).await? {
        [NO_KEY] => return Err(Failure::NoKey),
        [index] => keys.get(usize::from(index)).ok_or(Failure::Foreign)?,
    };
    hear::<{ NONCE_BYTES + TRAILER_BYTES }>(stream, &mut said).await?;
    // A restarted server may have given our pair key's id to another caller.
    key.verify(&said).then_some(()).ok_or(Failure::NoKey)?;
    Ok(stream.write_all(&key.sign(&said)).await?)
}

/// The server's part, with a caller at `peer`. `None` if the caller has been told that we hold none of its keys, which has cost no cryptography.
pub async fn answer(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    peer: SocketAddr,
    keys: impl FnOnce() -> Option<Keys>,
) -> io::Result<Option<Proved>> {
    let mut said = Vec::new();
    let stands_for = match hear(stream, &mut said).await? {
        [FOR_EXPRESS] => (Port::Express, 0),
        [purpose] if purpose == FOR_EXPRESS + PAGES as u8 => (Port::Express, PAGES),
        [purpose] if purpose == FOR_EXPRESS + RENEWAL as u8 => (Port::Express, RENEWAL),
        [purpose] if usize::from(purpose ^ FOR_BULK) < SLOTS => (Port::Bulk, (purpose ^ FOR_BULK).into()),
        _ => return Err(io::ErrorKind::InvalidData.into()),
    };
    said.extend(greeting(said[0]));
    stream.write_all(&said[1..]).await?;
    let mut from = peer;
    from.set_port(u16::from_be_bytes(hear(stream, &mut said).await?));
    let number = NonZeroU32::new(u32::from_be_bytes(hear(stream, &mut said).await?));
    let from = carried(from, number.ok_or(io::ErrorKind::InvalidData)?);
    let [.., count] = hear::<{ NONCE_BYTES + 1 }>(stream, &mut said).await?;
    let mut ids = vec![0; 4 * usize::from(count)];
    stream.read_exact(&mut ids).await?;
    said.extend(&ids);

    let keys = keys().ok_or(io::ErrorKind::NotConnected)?;
    let held = |(index, id): (u8, &[u8; 4])| Some((index, keys.of_carriers_offer(u32::from_be_bytes(*id))?));
    let Some((index, key)) = (0..NO_KEY).zip(ids.as_chunks().0).find_map(held) else {
        return stream.write_all(&[NO_KEY]).await.map(|()| None);
    };
    let offer_bytes = said.len();
    said.extend([index].into_iter().chain(nonce()));
    said.extend(key.sign(&said));
    stream.write_all(&said[offer_bytes..]).await?;
    hear::<TRAILER_BYTES>(stream, &mut said).await?;
    if key.verify(&said) {
        Ok(Some(Proved { stands_for, from, key: key.id }))
    } else {
        Err(io::ErrorKind::PermissionDenied.into())
    }
}

/// A program that echoes what it is sent does not give it.
fn greeting(purpose: u8) -> [u8; 2] {
    [!purpose, VERSION]
}

/// Reads exactly so many bytes, since frames may follow them, and adds them to what has been `said`.
async fn hear<const N: usize>(
    stream: &mut (impl AsyncRead + Unpin),
    said: &mut Vec<u8>,
) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).await?;
    said.extend(bytes);
    Ok(bytes)
}

fn nonce() -> impl Iterator<Item = u8> {
    <[u8; 32]>::from(Key::generate()).into_iter().take(NONCE_BYTES)
}

/// No peer that says `bytes` whatever it is told may pass, at either end.
#[cfg(any(test, fuzzing))]
pub fn check_any_peer(bytes: &[u8]) {
    use std::task::{Context, Poll, Waker};
    fn finish<T>(work: impl Future<Output = T>) -> T {
        let Poll::Ready(output) = std::pin::pin!(work).poll(&mut Context::from_waker(Waker::noop())) else {
            panic!("it waits for more than the peer has said")
        };
        output
    }
    let (keys, peer) = (Keys::from(Key::from([7; 32])), SocketAddr::from(([10, 0, 0, 1], 7400)));
    let stream = || tokio::io::join(bytes, tokio::io::sink());
    let offer = Offer { stands_for: (Port::Bulk, 5), port: 1, number: NonZeroU32::MIN };
    assert!(finish(call(&mut stream(), offer, &keys.for_carrier(peer))).is_err());
    assert!(!matches!(finish(answer(&mut stream(), peer, || Some(keys.clone()))), Ok(Some(_))));
}

#[cfg(test)]
#[path = "handshake_tests.rs"]
mod tests;
