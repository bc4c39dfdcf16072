//! What h2 gets to see of a client's frames: all as they came, except header blocks and empty `DATA`.
//!
//! A call's metadata is charged as it arrives. If it is too long, is forbidden or finds no room, h2 gets a short block in its place,
//! and the ledger the status to answer it with.

use http::header::CONTENT_LENGTH;
use http::uri::{Authority, Builder, PathAndQuery};
use http::{HeaderMap, HeaderValue, Request};
use tonic::{Code, Status};

use super::Limits;
use super::hpack::{self, Expander, Sink};
use super::ledger::{Ledger, Place};
use crate::budget::Charge;
use crate::proxy::frame::{
    self, Breach, CONTINUATION, DATA, END_HEADERS, END_STREAM, HEADERS, Head, RST_STREAM, StreamId,
};
use crate::status;
use crate::wire::MAX_HEAD_BYTES;

/// The limit on the most that a header block could decode to. The channel applies the exact limit.
pub const MAX_BLOCK_BYTES: usize = 2 * MAX_HEAD_BYTES;
/// `POST http /`, from the static table.
const STAND_IN: &[u8] = &[0x83, 0x86, 0x84];
/// h2 resets a call whose authority is no URI's, such as gRPC's list of addresses. So it gets each under this name.
const AUTHORITY_KEY: &str = "lanebreak-authority";
/// The same for a method, which h2 would also cut at a `#`.
const PATH_KEY: &str = "lanebreak-path";
/// And for `content-length`, which is only metadata to gRPC. h2 would reset a call whose body has another length.
const CONTENT_LENGTH_KEY: &str = "lanebreak-content-length";
/// `/`, from the static table.
const ROOT_PATH: u8 = 0x84;

/// Gives a request its method and its `content-length` back, and its authority if a URI can have that. Otherwise its server sees
/// its own address.
pub fn restore<B>(request: &mut Request<B>) -> Result<(), Status> {
    let headers = request.headers_mut();
    let lengths = Vec::from_iter(headers.get_all(CONTENT_LENGTH_KEY).iter().cloned());
    headers.remove(CONTENT_LENGTH_KEY);
    for length in lengths {
        headers.try_append(CONTENT_LENGTH, length).map_err(|_| status::metadata_too_long())?;
    }
    if let Some(stated) = take_last(request.headers_mut(), PATH_KEY) {
        let is_whole = |path: &PathAndQuery| path.as_str() == stated && path.as_str().starts_with('/');
        let path = PathAndQuery::try_from(stated.as_bytes()).ok().filter(is_whole);
        let malformed = || status::refused(Code::Unimplemented, "the method is not /package.Service/Method");
        *request.uri_mut() = path.ok_or_else(malformed)?.into();
    }
    let stated = take_last(request.headers_mut(), AUTHORITY_KEY);
    if let Some(Ok(authority)) = stated.map(|stated| Authority::try_from(stated.as_bytes()))
        && let Ok(uri) = Builder::from(request.uri().clone()).scheme("http").authority(authority).build()
    {
        *request.uri_mut() = uri;
    }
    Ok(())
}

/// Any before the last are the client's own, and are dropped.
fn take_last(headers: &mut HeaderMap, name: &str) -> Option<HeaderValue> {
    let last = headers.get_all(name).iter().next_back().cloned();
    headers.remove(name).and(last)
}

pub struct Screen {
    limits: Limits,
    expander: Expander,
    /// The block that is arriving.
    block: Option<Block>,
    last_opened: StreamId,
}

struct Block {
    head: Head,
    /// Once it has been refused, nothing of it is kept.
    kept: Result<Kept, Status>,
}

struct Kept {
    fields: Vec<u8>,
    bytes: usize,
    charge: Charge,
}

impl Sink for Block {
    fn has_room_for(&mut self, bytes: usize) -> bool {
        if let Ok(kept) = &mut self.kept {
            if kept.bytes + bytes > MAX_BLOCK_BYTES {
                self.kept = Err(status::metadata_too_long());
            } else if !kept.charge.raise_to(kept.bytes + bytes) {
                self.kept = Err(status::no_room_for_metadata());
            }
        }
        self.kept.is_ok()
    }

    fn add(&mut self, bytes: usize) -> Option<&mut Vec<u8>> {
        self.has_room_for(bytes);
        let kept = self.kept.as_mut().ok()?;
        kept.bytes += bytes;
        Some(&mut kept.fields)
    }
}

impl Screen {
    pub fn new(limits: Limits) -> Self {
        Self { limits, expander: Expander::default(), block: None, last_opened: 0 }
    }

    /// Takes one whole frame, and adds what h2 is to read to `out`.
    pub fn pass(
        &mut self,
        head: Head,
        frame: &[u8],
        ledger: &mut Ledger,
        out: &mut Vec<u8>,
    ) -> Result<(), Breach> {
        let payload = &frame[frame::HEAD_BYTES..];
        let (mut block, fragment) = match (self.block.take(), head.kind) {
            (None, HEADERS) => {
                let kept = Kept { fields: Vec::new(), bytes: 0, charge: self.limits.metadata.open() };
                (Block { head, kept: Ok(kept) }, head.content(payload)?)
            }
            (Some(block), CONTINUATION) if block.head.stream == head.stream => (block, payload),
            (Some(_), _) => return Err(Breach),
            // An empty `DATA` frame says nothing, and h2 ends the connection after a hundred.
            (None, DATA) if payload.is_empty() && !head.has(END_STREAM) => return Ok(()),
            (None, kind) => {
                if kind == RST_STREAM {
                    ledger.close(head.stream);
                }
                out.extend_from_slice(frame);
                return Ok(());
            }
        };
        self.expander.expand(fragment, &mut block)?;
        if head.has(END_HEADERS) {
            self.expander.end_block()?;
            self.finish(block, ledger, out);
        } else {
            self.block = Some(block);
        }
        Ok(())
    }

    fn finish(&mut self, Block { head, kept }: Block, ledger: &mut Ledger, out: &mut Vec<u8>) {
        let mut put = |fields| frame::put_block(out, head.stream, head.has(END_STREAM), fields);
        if head.stream <= self.last_opened {
            // gRPC gives a request no trailers, so only their end is passed on.
            return put(&[]);
        }
        self.last_opened = head.stream;
        let admitted = kept.and_then(|mut kept| {
            if let Some(name) = hpack::forbidden_name(&kept.fields) {
                let why = format!("HTTP/2 forbids metadata named '{name}'; give it another name");
                return Err(status::refused(Code::InvalidArgument, why));
            }
            hpack::rename_all(&mut kept.fields, hpack::CONTENT_LENGTH, CONTENT_LENGTH_KEY);
            hpack::rename(&mut kept.fields, hpack::AUTHORITY, AUTHORITY_KEY);
            if hpack::rename(&mut kept.fields, hpack::PATH, PATH_KEY) {
                kept.fields.insert(0, ROOT_PATH);
            }
            let too_many = |_| status::not_executed("the proxy has too many calls open");
            Ok((kept, self.limits.calls.clone().try_acquire_owned().map_err(too_many)?))
        });
        put(admitted.as_ref().map_or(STAND_IN, |(kept, _)| &kept.fields));
        ledger.open(head.stream, admitted.map(|(kept, call)| Place { _call: call, _metadata: kept.charge }));
    }
}

#[cfg(test)]
#[path = "screen_tests.rs"]
mod tests;
