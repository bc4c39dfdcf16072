//! Cards as Markdown tables: a row for each family, ordinary and rare conditions apart, and then the worst loads.
//!
//! Counts are sums, and rates and times are geometric means. Loads with reserved seeds are counted, and never named.

use std::collections::BTreeMap;
use std::fmt;

use lanebreak_workload::scenarios::RESERVED_SEEDS;

use super::{Card, FAMILIES, Name};
use crate::STALL_MS;

const WORST_SHOWN: usize = 12;
/// A rate of 0 would make a geometric mean 0, so a rate counts as this much at least.
const LEAST_GBPS: f64 = 1e-3;

type Count = fn(&Card) -> u64;
type Figure = fn(&Card) -> Option<f64>;

const COUNTS: [(&str, Count); 7] = [
    ("failing", |card| u64::from(card.owed() > 0)),
    ("errors", |card| card.errors),
    ("bystanders", |card| card.bystanders),
    ("shed", |card| card.shed),
    ("unknown", |card| card.unknown),
    ("stalls", |card| u64::from(card.stall_ms >= STALL_MS)),
    ("drops", |card| card.drops),
];
const FIGURES: [(&str, Figure); 4] = [
    ("Gbit/s", |card| Some(card.goodput_gbps.max(LEAST_GBPS))),
    ("step P99, us", |card| card.step_p99_us),
    ("long mean, ms", |card| card.long_mean_ms),
    ("TCP's Gbit/s", |card| card.neighbour_gbps.map(|gbps| gbps.max(LEAST_GBPS))),
];

/// This build's cards, and perhaps an older one's. Its `Display` is the report.
#[derive(Debug)]
pub struct Table<'a> {
    pairs: Vec<Pair<'a>>,
    /// How many of this build's loads the older one did not run. They are left out.
    unmatched: usize,
}

#[derive(Clone, Copy, Debug)]
struct Pair<'a> {
    new: &'a Card,
    old: Option<&'a Card>,
}

impl<'a> Table<'a> {
    /// With `old` cards, only the loads that both have are counted.
    pub fn new(new: &'a [Card], old: Option<&'a [Card]>) -> Self {
        let by_name = BTreeMap::from_iter(old.into_iter().flatten().map(|card| (&card.name, card)));
        let pairs = new.iter().map(|new| Pair { new, old: by_name.get(&new.name).copied() });
        let pairs = Vec::from_iter(pairs.filter(|pair| pair.old.is_some() == old.is_some()));
        Self { unmatched: new.len() - pairs.len(), pairs }
    }

    fn write_families(&self, out: &mut fmt::Formatter, title: &str, is_rare: bool) -> fmt::Result {
        let all = Vec::from_iter(self.pairs.iter().copied().filter(|pair| pair.new.is_rare == is_rare));
        if all.is_empty() {
            return Ok(());
        }
        let headings =
            [title, "loads"].into_iter().chain(COUNTS.map(|it| it.0)).chain(FIGURES.map(|it| it.0));
        let mut rows = vec![Vec::from_iter(headings.map(String::from))];
        for family in FAMILIES {
            let is_member = |pair: &Pair| pair.new.name.split([':', '/']).next() == Some(family.name);
            let members = Vec::from_iter(all.iter().copied().filter(is_member));
            rows.extend((!members.is_empty()).then(|| row(family.name, &members)));
        }
        rows.push(row("all", &all));
        let widths = Vec::from_iter(
            (0..rows[0].len()).map(|nth| rows.iter().map(|it| it[nth].len()).fold(3, usize::max)),
        );
        rows.insert(1, widths.iter().map(|&width| "-".repeat(width)).collect());
        for row in rows {
            row.iter().zip(&widths).try_for_each(|(cell, width)| write!(out, "| {cell:width$} "))?;
            writeln!(out, "|")?;
        }
        writeln!(out)
    }

    fn write_worst(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let may_be_named =
            |pair: &&Pair| pair.new.name.parse().is_ok_and(|it: Name| !RESERVED_SEEDS.contains(&it.seed));
        let mut worst =
            Vec::from_iter(self.pairs.iter().filter(may_be_named).filter(|pair| pair.harm() >= 1.0));
        worst.sort_by(|a, b| b.harm().total_cmp(&a.harm()));
        for Pair { new, old } in worst.into_iter().take(WORST_SHOWN) {
            writeln!(
                out,
                "lanebreak scoreboard --replay {}{}",
                new.name,
                if new.is_rare { "  # rare" } else { "" }
            )?;
            old.iter().try_for_each(|old| writeln!(out, "    old: {old}"))?;
            writeln!(out, "    new: {new}")?;
        }
        Ok(())
    }
}

impl Pair<'_> {
    /// How much worse the new card is, in doublings of a time. Owed calls weigh most, and rare conditions a quarter.
    fn harm(&self) -> f64 {
        let flawless = Card::default();
        let (new, old) = (self.new, self.old.unwrap_or(&flawless));
        let doublings = |of: Count, floor: u64| ((of(new) + floor) as f64 / (of(old) + floor) as f64).log2();
        let slower =
            |of: Figure| of(new).zip(self.old.and_then(of)).map_or(0.0, |(new, old)| (new / old).log2());
        let harms = [
            1e3 * f64::from(new.is_broken),
            2.0 * doublings(Card::owed, 1),
            doublings(|card| card.unknown, 10),
            4.0 * f64::from(new.stall_ms >= STALL_MS && old.stall_ms < STALL_MS),
            doublings(|card| card.drops, 1_000) / 2.0,
            -4.0 * slower(FIGURES[0].1),
            slower(FIGURES[1].1),
        ];
        harms.into_iter().map(|harm| harm.max(0.0)).sum::<f64>() / if new.is_rare { 4.0 } else { 1.0 }
    }
}

/// A count is shown as `old > new`, and a figure as the new one and its ratio to the old.
fn row(label: &str, pairs: &[Pair]) -> Vec<String> {
    let new = Vec::from_iter(pairs.iter().map(|pair| pair.new));
    let old = Vec::from_iter(pairs.iter().filter_map(|pair| pair.old));
    let counts = COUNTS.map(|(_, count)| {
        match [&old, &new].map(|cards| cards.iter().map(|it| count(it)).sum::<u64>()) {
            [before, after] if old.is_empty() || before == after => after.to_string(),
            [before, after] => format!("{before} > {after}"),
        }
    });
    let figures = FIGURES.map(|(_, figure)| match [&old, &new].map(|cards| geometric_mean(cards, figure)) {
        [_, None] => String::new(),
        [None, Some(after)] => three_digits(after),
        [Some(before), Some(after)] => format!("{} x{:.2}", three_digits(after), after / before),
    });
    [label.to_owned(), pairs.len().to_string()].into_iter().chain(counts).chain(figures).collect()
}

fn geometric_mean(cards: &[&Card], figure: Figure) -> Option<f64> {
    let logarithms = Vec::from_iter(cards.iter().filter_map(|card| figure(card)).map(f64::ln));
    (!logarithms.is_empty()).then(|| (logarithms.iter().sum::<f64>() / logarithms.len() as f64).exp())
}

fn three_digits(value: f64) -> String {
    format!("{value:.*}", (2.0 - value.log10().floor()).max(0.0) as usize)
}

impl fmt::Display for Table<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.write_families(out, "Ordinary", false)?;
        self.write_families(out, "Rare", true)?;
        self.write_worst(out)?;
        if self.unmatched > 0 {
            writeln!(out, "Left out, since the old result lacks them: {} loads", self.unmatched)?;
        }
        match self.pairs.iter().filter(|pair| pair.new.is_broken).count() {
            0 => Ok(()),
            loads => writeln!(out, "BROKE Whole, Ends or Once, or panicked: {loads} loads"),
        }
    }
}
