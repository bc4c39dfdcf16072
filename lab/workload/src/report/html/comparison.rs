//! Several transports on one scenario, as one chart that stands alone: a row for each transport, with its
//! latencies on the left and its goodput on the right.

use super::axis::{Axis, microseconds};
use super::escape;
use crate::report::comparison::{Comparison, Standing};

const WIDTH: f64 = 860.0;
const TOP: f64 = 84.0;
const ROW: f64 = 36.0;
/// Where each panel begins, and how wide it is.
const LATENCY: (f64, f64) = (110.0, 440.0);
const GOODPUT: (f64, f64) = (640.0, 170.0);
const LONE: &str = "fill='white' stroke='#57606a' stroke-width='1.5'";
const QUIET: &str = "fill='#8c959f'";
const LOADED: &str = "fill='#cf222e'";

impl Comparison {
    /// The chart, as an SVG file.
    pub fn chart(&self) -> String {
        let times =
            self.standings.iter().flat_map(|it| [it.lone_median, it.quiet_p99, it.loaded_p99, it.worst_p99]);
        let latency = Axis::logarithmic(times.flatten().map(|time| time.0), microseconds);
        let goodput = Axis::linear(self.link_gbps, |gbps| format!("{}", super::axis::plain(gbps)));
        let floor = TOP + ROW * self.standings.len() as f64;
        let rows = (0..)
            .zip(&self.standings)
            .map(|(nth, standing)| row(standing, TOP + ROW * (f64::from(nth) + 0.5), &latency, &goodput));
        let warning =
            if self.standings.iter().any(|it| it.warned) { "* see the warnings in its report" } else { "" };
        let parts = [
            format!("<text x='16' y='28' font-size='16' font-weight='600'>{}</text>", escape(&self.title)),
            legend(),
            grid(&latency, LATENCY, floor),
            grid(&goodput, GOODPUT, floor),
            rows.collect(),
            text(16.0, floor + 38.0, "start", warning),
        ];
        format!(
            "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {WIDTH} {}' font-family='sans-serif' \
             font-size='13' fill='#1f2328'>\n<rect width='100%' height='100%' fill='white'/>\n{}\n</svg>\n",
            floor + 48.0,
            parts.join("\n")
        )
    }
}

fn legend() -> String {
    let keys = [
        (0.0, LONE, "median, alone"),
        (125.0, QUIET, "P99, no bulk"),
        (240.0, LOADED, "P99 in the flood, and worst run"),
    ];
    let key =
        |(x, style, name)| dot(LATENCY.0 + x, 60.0, style) + &text(LATENCY.0 + x + 10.0, 60.0, "start", name);
    keys.map(key).concat() + &text(GOODPUT.0, 60.0, "start", "goodput, Gbit/s")
}

fn grid(axis: &Axis, (left, width): (f64, f64), floor: f64) -> String {
    let tick = |(place, label): (f64, String)| {
        let x = left + place * width;
        format!("<path d='M{x:.1} {TOP}V{floor}' stroke='#d8dee4'/>")
            + &text(x, floor + 14.0, "middle", &label)
    };
    axis.ticks(5.0).map(tick).collect()
}

fn row(standing: &Standing, y: f64, latency: &Axis, goodput: &Axis) -> String {
    let across = |time: crate::figures::Time| LATENCY.0 + latency.place(time.0) * LATENCY.1;
    let mut row =
        text(16.0, y, "start", &format!("{}{}", standing.name, if standing.warned { " *" } else { "" }));
    if let (Some(p99), Some(worst)) = (standing.loaded_p99, standing.worst_p99) {
        let (from, to) = (across(p99), across(worst));
        row += &format!("<path d='M{from:.1} {y}H{to:.1}m0 -5v10' fill='none' stroke='#cf222e'/>");
        let rightmost = standing.quiet_p99.map_or(to, |quiet| to.max(across(quiet)));
        row += &format!("<g {LOADED}>{}</g>", text(rightmost + 10.0, y, "start", &p99.to_string()));
    }
    for (time, style) in
        [(standing.lone_median, LONE), (standing.quiet_p99, QUIET), (standing.loaded_p99, LOADED)]
    {
        row.extend(time.map(|time| dot(across(time), y, style)));
    }
    if let Some(gbps) = standing.goodput_gbps {
        let (left, width) = (GOODPUT.0, goodput.place(gbps) * GOODPUT.1);
        row += &format!("<rect x='{left}' y='{}' width='{width:.1}' height='16' fill='#218bff'/>", y - 8.0);
        row += &text(left + GOODPUT.1 + 8.0, y, "start", &format!("{gbps:.2}"));
    }
    row + "\n"
}

fn dot(x: f64, y: f64, style: &str) -> String {
    format!("<circle cx='{x:.1}' cy='{y}' r='5' {style}/>")
}

fn text(x: f64, y: f64, anchor: &str, words: &str) -> String {
    format!("<text x='{x:.1}' y='{y}' dy='4' text-anchor='{anchor}'>{}</text>", escape(words))
}
