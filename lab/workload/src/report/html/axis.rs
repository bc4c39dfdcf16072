//! An axis of a chart: where a value lies along it, and which values are labelled.

/// How the value of a tick is written.
pub(super) type Label = fn(f64) -> String;

pub(super) struct Axis {
    least: f64,
    most: f64,
    is_logarithmic: bool,
    label: Label,
}

impl Axis {
    /// From zero to `most`.
    pub fn linear(most: f64, label: Label) -> Self {
        Self { least: 0.0, most: if most > 0.0 { most } else { 1.0 }, is_logarithmic: false, label }
    }

    /// The whole powers of ten around `values`, of which zero and infinity are ignored.
    pub fn logarithmic(values: impl Iterator<Item = f64>, label: Label) -> Self {
        let powers = values.filter(|value| value.is_normal()).map(|value| (value.log10(), value.log10()));
        let (least, most) = powers.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).unwrap_or((0.0, 1.0));
        Self { least: least.floor(), most: most.ceil().max(least.floor() + 1.0), is_logarithmic: true, label }
    }

    /// How far along the axis `value` lies, from 0 to 1. What is beyond an end is drawn at that end.
    pub fn place(&self, value: f64) -> f64 {
        let position = if self.is_logarithmic { value.log10() } else { value };
        ((position - self.least) / (self.most - self.least)).clamp(0.0, 1.0)
    }

    /// The place and the label of each tick, of which a linear axis has `most_ticks` at most.
    pub fn ticks(&self, most_ticks: f64) -> impl Iterator<Item = (f64, String)> {
        let step = if self.is_logarithmic { 1.0 } else { round_up(self.most / most_ticks) };
        let positions =
            (0..).map(move |n| self.least + f64::from(n) * step).take_while(|&at| at <= self.most);
        let values = positions.map(|at| if self.is_logarithmic { 10_f64.powf(at) } else { at });
        values.map(|value| (self.place(value), (self.label)(value)))
    }
}

/// The least of 1, 2, 5, 10, 20 and so on, in either direction, that reaches `value`.
fn round_up(value: f64) -> f64 {
    let power = 10_f64.powf(value.log10().floor());
    [1.0, 2.0, 5.0].map(|digit| digit * power).into_iter().find(|&step| step >= value).unwrap_or(10.0 * power)
}

/// `value` without the noise of binary fractions.
pub(super) fn plain(value: f64) -> f64 {
    (value * 1e6).round() / 1e6
}

pub(super) fn microseconds(us: f64) -> String {
    match plain(us) {
        0.0 => "0".into(),
        us @ ..1e3 => format!("{us} us"),
        us @ ..1e6 => format!("{} ms", plain(us / 1e3)),
        us => format!("{} s", plain(us / 1e6)),
    }
}
