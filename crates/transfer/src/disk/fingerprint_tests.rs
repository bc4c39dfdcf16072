use super::*;
use crate::common::message::hash;

#[test]
fn a_piece_has_its_usual_hash_until_a_block_that_it_touches_changes() {
    let mut memory = vec![0; 3 * BLOCK_BYTES + 5];
    fastrand::Rng::with_seed(1).fill(&mut memory);
    let (original, block) = (Fingerprint::of(&memory), BLOCK_BYTES as u64);
    let pieces = [0..0, 7..9, block - 1..block + 1, block..2 * block, 9..3 * block + 5];
    for piece in &pieces {
        let usual = hash(&memory[piece.start as usize..piece.end as usize]);
        assert_eq!(original.hash_if_unchanged(&memory, piece), Some(usual), "{piece:?}");
    }
    memory[BLOCK_BYTES + 100] ^= 1;
    let are_unchanged = pieces.map(|piece| original.hash_if_unchanged(&memory, &piece).is_some());
    assert_eq!(are_unchanged, [true, true, false, false, false]);
}
