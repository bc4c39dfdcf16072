//! A chart as inline SVG: two axes, shaded spans behind, and lines or areas in front.

use super::axis::Axis;
use super::escape;

const WIDTH: f64 = 1032.0;
const LEFT: f64 = 72.0;
const RIGHT: f64 = 24.0;
const TOP: f64 = 16.0;
const BOTTOM: f64 = 24.0;

pub(super) struct Chart {
    x: Axis,
    y: Axis,
    height: f64,
    shapes: String,
    legend: String,
}

impl Chart {
    pub fn new(x: Axis, y: Axis, height: f64) -> Self {
        Self { x, y, height, shapes: String::new(), legend: String::new() }
    }

    /// Shades the chart between two values of x. The `tip` shows under the pointer.
    pub fn shade(&mut self, from: f64, to: f64, colour: &str, tip: &str) {
        let (left, height) = (across(self.x.place(from)), self.height - TOP - BOTTOM);
        let width = (across(self.x.place(to)) - left).max(1.0);
        self.shapes += &format!(
            "<rect x={left:.1} y={TOP} width={width:.1} height={height} fill={colour}><title>{tip}</title></rect>"
        );
    }

    /// Draws a line through the points, with a gap at each `None`.
    pub fn line(&mut self, name: &str, colour: &str, points: impl Iterator<Item = Option<(f64, f64)>>) {
        for stretch in Vec::from_iter(points).split(Option::is_none) {
            let stretch = Vec::from_iter(stretch.iter().flatten().map(|&point| self.coordinates(point)));
            // A point that stands alone is drawn as a dot.
            let (path, width) = match &stretch[..] {
                [] => continue,
                [point] => (format!("{point}h0"), 7.0),
                _ => (stretch.join(" "), 1.8),
            };
            self.shapes += &format!("<path d='M{path}' fill=none stroke={colour} stroke-width={width} />");
        }
        self.explain(name, colour);
    }

    /// Fills the area under bars that stand side by side along the whole x axis.
    pub fn bars(&mut self, name: &str, colour: &str, heights: &[f64]) {
        let mut path = format!("M{LEFT} {}", self.down(0.0));
        for (done, &height) in (1..).zip(heights) {
            let right = across(f64::from(done) / heights.len() as f64);
            path += &format!("V{:.1}H{right:.1}", self.down(self.y.place(height)));
        }
        self.shapes += &format!("<path d='{path}V{}z' fill={colour} />", self.down(0.0));
        self.explain(name, colour);
    }

    /// Adds a colour to the legend.
    pub fn explain(&mut self, name: &str, colour: &str) {
        self.legend += &format!("<i style='background:{colour}'></i>{name}");
    }

    pub fn into_figure(self, title: &str) -> String {
        let (floor, edge) = (self.down(0.0), across(1.0));
        let columns = self.x.ticks(12.0).map(|(place, label)| {
            let (x, y) = (across(place), floor + 17.0);
            format!("<line x1={x:.1} x2={x:.1} y1={TOP} y2={floor} /><text x={x:.1} y={y} text-anchor=middle>{label}</text>")
        });
        let rows = self.y.ticks(5.0).map(|(place, label)| {
            let (x, y) = (LEFT - 8.0, self.down(place));
            format!("<line x1={LEFT} x2={edge} y1={y:.1} y2={y:.1} /><text x={x} y={y:.1} dy=4 text-anchor=end>{label}</text>")
        });
        let (grid, title) = (String::from_iter(columns.chain(rows)), escape(title));
        let Self { height, shapes, legend, .. } = &self;
        format!(
            "<figure><figcaption>{title}<span class=legend>{legend}</span></figcaption>\
             <svg viewBox='0 0 {WIDTH} {height}' role=img>{grid}{shapes}</svg></figure>\n"
        )
    }

    fn coordinates(&self, (x, y): (f64, f64)) -> String {
        format!("{:.1} {:.1}", across(self.x.place(x)), self.down(self.y.place(y)))
    }

    fn down(&self, place: f64) -> f64 {
        TOP + (1.0 - place) * (self.height - TOP - BOTTOM)
    }
}

fn across(place: f64) -> f64 {
    LEFT + place * (WIDTH - LEFT - RIGHT)
}
