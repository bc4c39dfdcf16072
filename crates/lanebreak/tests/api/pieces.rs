//! A message may leave from many buffers and arrive in many, and the two ends need not cut it alike.

use lanebreak::{Failure, Fault, Payload, Scatter};

use super::*;

/// Empty pieces, pieces within a packet, and pieces of many packets.
const CUTS: [&[usize]; 4] = [&[1 << 15], &[100], &[0, 1, 1_399, 0, 0, 7, 9_000, 70_001], &[usize::MAX]];

/// Lengths that add up to `total`, taken from `cuts` in turn.
fn lengths(mut total: usize, cuts: &[usize]) -> impl Iterator<Item = usize> {
    cuts.iter().cycle().map_while(move |&cut| {
        let length = (total > 0).then_some(cut.min(total))?;
        total -= length;
        Some(length)
    })
}

fn gathered(mut message: Bytes, cuts: &[usize]) -> Payload {
    lengths(message.len(), cuts).map(|length| message.split_to(length).to_vec()).collect()
}

fn pages(total: usize, cuts: &[usize]) -> Scatter<Vec<u8>> {
    lengths(total, cuts).map(|length| vec![0xee; length]).collect()
}

fn echo_in_pieces(cuts: &'static [usize]) -> Endpoint {
    let echo = Handler::deferred(|request, responder| {
        responder.respond_gathered(gathered(request.into_body(), cuts))
    });
    bind(builder().handle("echo", echo))
}

#[test]
fn a_message_arrives_whole_however_each_end_cuts_it_and_the_rest_of_the_room_is_untouched() {
    let client = bind(builder());
    for theirs in CUTS {
        let server = echo_in_pieces(theirs);
        for (ours, length) in
            CUTS.iter().flat_map(|ours| [0, 1, 5_000, 8_193, 200_000].map(|length| (ours, length)))
        {
            let (request, room) = (gathered(payload(length), ours), pages(length + 150, ours));
            let (room, filled) = client.call_into(server.address(), "echo", request, room).wait().unwrap();
            assert_eq!(filled, length);
            assert!(
                room.into_buffers().concat() == [&payload(length)[..], &[0xee; 150]].concat(),
                "{ours:?} {theirs:?}"
            );
        }
    }
}

#[test]
fn a_response_one_byte_longer_than_all_the_pages_is_too_large() {
    let (server, client) = (echo_in_pieces(CUTS[0]), bind(builder()));
    for length in [500, 100_000] {
        let call = client.call_into(server.address(), "echo", payload(length), pages(length - 1, CUTS[1]));
        let fault = Fault::BufferTooSmall { response_bytes: length, buffer_bytes: length - 1 };
        assert_eq!(call.wait().unwrap_err().failure, Failure::Executed(fault));
    }
}
