//! A client opens a stream.

use std::mem::MaybeUninit;
use std::time::Duration;

use lanebreak::{Bytes, Method};
use lanebreak_stream::Client;

use super::ends::{Reading, item_of, lb_stream};
use crate::arguments::{required, text};
use crate::calls::lb_call;
use crate::endpoint::lb_endpoint;
use crate::error::{guard, invalid, lb_error};

/// How a stream is opened. Zero gives each default.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct lb_stream_options {
    /// The stream ends after this long. By default it lasts for as long as both ends live.
    pub timeout_us: u64,
    /// It outlasts a pause of either end, or an outage, of this length. The default and the least is 0.9 s. A death is noticed that
    /// much later.
    pub silence_us: u64,
    /// The requests come by lb_stream_send, until lb_stream_finish. By default the call's request is the only one.
    pub sends_later: bool,
}

/// Opens a stream, and returns at once. Whether a server has taken it shows in lb_stream_receive. The call is copied, and may have
/// neither `into` nor a backup. `options` may be NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_stream_open(
    endpoint: Option<&lb_endpoint>,
    call: Option<&lb_call>,
    options: Option<&lb_stream_options>,
    stream: Option<&mut MaybeUninit<Option<Box<lb_stream>>>>,
) -> Option<Box<lb_error>> {
    guard(|| {
        let place = required(stream, "stream")?.write(None);
        let (this, call) = (lb_endpoint::checked(endpoint)?, required(call, "call")?);
        let lb_stream_options { timeout_us, silence_us, sends_later } = options.copied().unwrap_or_default();
        // SAFETY: the caller's pointers are null or valid.
        let (target, method, metadata, request) = unsafe {
            (
                call.target()?,
                text(call.method, "method")?,
                call.metadata.slice("metadata")?,
                item_of(&call.request)?,
            )
        };
        let peer = target.only_peer().ok().filter(|_| call.into.data.is_null());
        let peer =
            peer.ok_or_else(|| invalid("a stream takes neither a backup nor a buffer for its responses"))?;
        if sends_later && !request.is_empty() {
            return Err(invalid("with sends_later, give each request to lb_stream_send"));
        }

        let method = Method::from(method);
        let mut client =
            Client::new(&this.endpoint.with_metadata(Bytes::copy_from_slice(metadata)), peer, method);
        if timeout_us > 0 {
            client = client.with_timeout(Duration::from_micros(timeout_us));
        }
        if silence_us > 0 {
            client = client.with_silence(Duration::from_micros(silence_us));
        }
        let (mut sender, requests) = lanebreak_stream::channel();
        if !sends_later {
            sender.write([Bytes::copy_from_slice(request)], Some(Bytes::new()));
        }
        let opening = Reading::Opening(Box::pin(async move { client.open(requests).await }));
        *place = Some(lb_stream::new(opening, sends_later.then_some(sender), None, method, &this.queue));
        Ok(())
    })
}
