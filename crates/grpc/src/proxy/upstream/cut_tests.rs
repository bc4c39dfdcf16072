use super::*;
use crate::proxy::upstream::socket::{and_reset, data_frame};

#[test]
fn no_buffer_of_the_core_ends_between_the_last_byte_of_a_cuts_message_and_that_of_the_cut() {
    let cut = and_reset(data_frame(3, &[1; 21]), 3);
    for (written, may_ping) in (0..1 << 17).flat_map(|written| [(written, false), (written, true)]) {
        let mut offset = Offset::default();
        offset.advance(written);
        let placed = offset.place(&cut, may_ping);
        let start = placed.windows(cut.len()).position(|bytes| bytes == cut).unwrap();
        let buffer_of_last = |bytes: usize| (written + bytes - 1) / BUFFER_BYTES;
        assert_eq!(
            buffer_of_last(start + cut.len() - RESET_BYTES),
            buffer_of_last(placed.len()),
            "after {written} bytes"
        );
    }
}
