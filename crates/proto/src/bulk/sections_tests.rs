use std::sync::atomic::Ordering::Relaxed;

use super::*;
use crate::memory::Heap;

/// Memory in runs of one length, of which it may show only the first.
struct Pages {
    bytes: Vec<u8>,
    page_bytes: usize,
    can_be_cut: bool,
}

impl Buffer for Pages {
    fn capacity(&self) -> usize {
        self.bytes.len()
    }

    fn window(&mut self, range: Range<usize>) -> &mut [u8] {
        &mut self.bytes[range.start..range.end.min((range.start + 1).next_multiple_of(self.page_bytes))]
    }

    fn runs(&mut self) -> Vec<&mut [u8]> {
        self.bytes.chunks_mut(self.page_bytes).take(if self.can_be_cut { usize::MAX } else { 1 }).collect()
    }

    fn is_lent(&self) -> bool {
        false
    }

    fn is_plain(&self) -> bool {
        false
    }

    fn finish(self: Box<Self>, length: usize) -> Bytes {
        Box::new(self.bytes).finish(length)
    }
}

#[test]
fn threads_that_race_with_copies_and_forgeries_write_each_chunk_once_and_one_finds_it_whole() {
    for seed in 0..200 {
        let mut chance = fastrand::Rng::with_seed(seed);
        let layout =
            Layout { length: chance.usize(300..40_000), head_bytes: 64, chunk_bytes: chance.usize(10..100) };
        let message = Vec::from_iter((0..layout.length).map(|_| chance.u8(1..)));
        let (bytes, page_bytes) =
            (vec![0; layout.length + chance.usize(..100)], chance.usize(1..1 << (1 + seed % 17)));
        let pages = Box::new(Pages { bytes, page_bytes, can_be_cut: seed % 4 > 0 });
        let copy = |chunk, place: &mut [u8]| {
            place.copy_from_slice(&message[layout.bytes(chunk)]);
            Ok(())
        };
        let mut assembly = Assembly::new(layout, Storage::starting_with(&message[..64], pages));
        let early = Chunk(chance.u32(..layout.end().0));
        assembly.fill(early, &mut Heap, &mut Vec::new(), |place: &mut [u8]| copy(early, place)).unwrap();

        let (sections, taken, wholes) = (Sections::new(assembly), AtomicUsize::new(1), AtomicUsize::new(0));
        let race = || {
            for chunk in (0..layout.end().0).map(Chunk) {
                let forge = |place: &mut [u8]| {
                    place.fill(0);
                    Err(Dropped::Unauthentic)
                };
                assert!(sections.fill(chunk, &mut Heap, &mut Vec::new(), forge).is_err());
                if let Ok(is_whole) =
                    sections.fill(chunk, &mut Heap, &mut Vec::new(), |place: &mut [u8]| copy(chunk, place))
                {
                    taken.fetch_add(1, Relaxed);
                    wholes.fetch_add(is_whole.into(), Relaxed);
                }
            }
        };
        std::thread::scope(|scope| (0..3).for_each(|_| _ = scope.spawn(race)));
        assert_eq!((taken.into_inner(), wholes.into_inner()), (layout.end().0 as usize, 1));
        assert_eq!(sections.arrived().iter().map(|bits| bits.count_ones()).sum::<u32>(), layout.end().0);
        assert!(sections.finish(layout.length) == message, "seed {seed}");
    }
}
