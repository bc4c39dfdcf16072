use super::*;

#[test]
fn a_buffer_is_used_again_only_after_its_piece_has_gone_and_few_are_kept() {
    let buffers = Buffers::default();
    let piece = |byte| {
        let fill = |into: &mut [u8]| {
            into.fill(byte);
            Ok(())
        };
        buffers.filled(100_000, fill).unwrap()
    };
    let pieces: Vec<_> = (0..2 * MAX_KEPT as u8).map(piece).collect();
    assert!(pieces.iter().zip(0..).all(|(piece, byte)| *piece == vec![byte; 100_000]));
    let last = pieces.last().unwrap().as_ptr();
    drop(pieces);
    assert_eq!(lock(&buffers.0).len(), MAX_KEPT);
    assert_eq!(piece(0).as_ptr(), last);
}
