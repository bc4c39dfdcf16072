use super::*;
use crate::wire::TRAILER_BYTES;

/// An `Open` and its answer are never sent again, and cannot be cut to suit a slow link.
#[test]
fn a_trailer_goes_with_a_streams_first_call_only_if_it_is_short() {
    for (length, goes_first) in [(0, true), (WHOLE_FIRST_BYTES / 2, true), (TRAILER_BYTES, false)] {
        let (pipe, end) = (Pipe::default(), Some(Ok(vec![1; length].into())));
        pipe.add(Piece::all_of("an item".into()), end.clone());
        let first = pipe.take_first();
        assert_eq!((first.pieces.len(), first.end.is_some()), (1, goes_first), "{length} bytes");
        assert!(pipe.take(0).end == end);
    }
}
