use super::*;

#[test]
fn it_follows_writes_of_any_order_and_overlap_and_shows_one_changed_byte() {
    for seed in 0..20 {
        let (mut random, file) = (fastrand::Rng::with_seed(seed), tempfile::tempfile().unwrap());
        let (mut sum, mut length, span) = (Checksum::default(), 0, 100 << seed);
        for _ in 0..30 {
            let (offset, piece) =
                (random.u64(..span), vec![random.u8(..3); random.usize(1..5 * BLOCK_BYTES)]);
            sum.write(&file, length, offset, &piece).unwrap();
            length = length.max(offset + piece.len() as u64);
        }
        assert_eq!(
            [Checksum::of(&file, length).unwrap(), Checksum::on_disk(&file, length).unwrap()],
            [sum; 2]
        );
        assert_eq!([1, 3].map(|threads| Checksum::afresh(&file, threads, &|| false).unwrap()), [sum; 2]);
        file.write_all_at(&[9], random.u64(..length)).unwrap();
        assert_ne!(Checksum::on_disk(&file, length).unwrap(), sum, "seed {seed}");
    }
}
