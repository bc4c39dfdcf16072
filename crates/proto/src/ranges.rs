//! A set of integers kept as sorted, disjoint ranges. Nearly always there is one, held inline.

use std::ops::Range;

use smallvec::SmallVec;

#[derive(Clone, Debug, Default)]
pub(crate) struct Ranges(SmallVec<[Range<u64>; 1]>);

impl Ranges {
    /// How many separate ranges there are.
    pub fn pieces(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().cloned()
    }

    /// The memory that it holds beside itself.
    pub fn heap_bytes(&self) -> usize {
        if self.0.spilled() { self.0.capacity() * size_of::<Range<u64>>() } else { 0 }
    }

    pub fn shrink_to_fit(&mut self) {
        self.0.shrink_to_fit();
    }

    pub fn first(&self) -> Option<Range<u64>> {
        self.0.first().cloned()
    }

    pub fn last(&self) -> Option<Range<u64>> {
        self.0.last().cloned()
    }

    pub fn contains(&self, value: u64) -> bool {
        self.covers(&(value..value + 1))
    }

    pub fn covers(&self, wanted: &Range<u64>) -> bool {
        let candidate = self.0.get(self.0.partition_point(|range| range.end < wanted.end));
        wanted.is_empty() || candidate.is_some_and(|range| range.start <= wanted.start)
    }

    #[inline]
    pub fn insert(&mut self, new: Range<u64>) {
        if new.is_empty() {
            return;
        }
        match self.0.last_mut() {
            // Numbers nearly always come in order.
            Some(last) if (last.start..=last.end).contains(&new.start) => last.end = last.end.max(new.end),
            None => self.0.push(new),
            Some(_) => self.insert_anywhere(new),
        }
    }

    fn insert_anywhere(&mut self, new: Range<u64>) {
        let from = self.0.partition_point(|range| range.end < new.start);
        let to = self.0.partition_point(|range| range.start <= new.end);
        if from == to {
            return self.0.insert(from, new);
        }
        self.0[from] = self.0[from].start.min(new.start)..self.0[to - 1].end.max(new.end);
        self.0.drain(from + 1..to);
    }

    /// Inserts `values` that lie `within` a short range. The later ranges are moved twice, and not once for each value.
    pub fn insert_each(&mut self, within: Range<u64>, values: impl Iterator<Item = u64>) {
        let from = self.0.partition_point(|range| range.end < within.start);
        let to = self.0.partition_point(|range| range.start <= within.end);
        let mut near = Self(self.0.drain(from..to).collect());
        values.for_each(|value| near.insert(value..value + 1));
        self.0.insert_many(from, near.0);
    }

    #[inline]
    pub fn remove(&mut self, old: Range<u64>) {
        match &self.0[..] {
            [] => {}
            [only] if old.start <= only.start && only.end <= old.end => self.0.clear(),
            _ => self.remove_anywhere(old),
        }
    }

    fn remove_anywhere(&mut self, old: Range<u64>) {
        let from = self.0.partition_point(|range| range.end <= old.start);
        let to = self.0.partition_point(|range| range.start < old.end);
        if from >= to || old.is_empty() {
            return;
        }
        let ends = [self.0[from].start..old.start, old.end..self.0[to - 1].end];
        self.0.drain(from..to);
        self.0.insert_many(from, ends.into_iter().filter(|range| !range.is_empty()));
    }
}

#[cfg(test)]
#[path = "ranges_tests.rs"]
mod tests;
