//! Reads a fuzzer's bytes as choices. Past their end, every choice is the first.

use std::time::Duration;

pub(crate) struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    pub fn is_spent(&self) -> bool {
        self.0.is_empty()
    }

    pub fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    pub fn flag(&mut self) -> bool {
        self.byte() & 1 == 1
    }

    pub fn below(&mut self, count: usize) -> usize {
        usize::from(self.byte()) % count
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    /// Mostly a very small number, as of a call or a grant. Else any size up to `bits`, or just under a power of two.
    pub fn number(&mut self, bits: u32) -> u64 {
        let first = self.byte();
        let all_ones = u64::MAX >> (u64::BITS - bits);
        match first {
            0..128 => u64::from(first % 4),
            128..224 => u64::from(self.byte()) << (u32::from(first) % bits) & all_ones,
            224.. => (all_ones >> (u32::from(first - 224) % bits)).saturating_sub(self.below(32) as u64),
        }
    }

    pub fn micros(&mut self) -> Duration {
        Duration::from_micros(self.number(32))
    }

    /// Up to 255 bytes as they are.
    pub fn bytes(&mut self) -> &'a [u8] {
        let length = usize::from(self.byte()).min(self.0.len());
        self.0.split_off(..length).unwrap_or_default()
    }
}
