use super::*;

fn stream_of(batches: &[(usize, Vec<u8>)]) -> Vec<u8> {
    let frames = batches.iter().flat_map(|(segment_bytes, bytes)| of_batch(*segment_bytes, bytes));
    frames.flat_map(|(header, packets)| [&header, packets].concat()).collect()
}

#[test]
fn packets_come_out_as_they_went_in_wherever_the_stream_is_cut() {
    let batch = |(segment_bytes, bytes): (usize, usize)| {
        (segment_bytes, Vec::from_iter((0..bytes).map(|it| (it % 251) as u8)))
    };
    let batches =
        [(1, 1), (112, 112), (1_400, 40), (10, 5_000), (1_400, 65_507), (9_000, 400_000)].map(batch);
    let packets = Vec::from_iter(
        batches.iter().flat_map(|(segment_bytes, bytes)| bytes.chunks(*segment_bytes).map(Vec::from)),
    );
    for cut in [3, 5, 1_448, 65_511, 300_000, usize::MAX] {
        assert!(packets_in(&stream_of(&batches), cut) == (packets.clone(), true), "cut at {cut}");
    }
}

#[test]
fn a_frame_that_is_empty_or_too_long_or_of_too_many_packets_ends_the_stream() {
    for (length, segment_bytes) in [(0_u32, 100), (100, 0), (65_508, 1_400), (129, 1)] {
        let mut stream = stream_of(&[(5, vec![7; 5])]);
        stream.extend((length << 16 | segment_bytes).to_be_bytes());
        assert_eq!(packets_in(&stream, usize::MAX), (vec![vec![7; 5]], false));
        check_any_cut(&[&[2], &stream[..]].concat());
    }
}
