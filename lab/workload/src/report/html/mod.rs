//! `report.html`: one file with no script and nothing to fetch. Warnings, the main figure and the verdicts come first.

mod axis;
mod chart;
mod comparison;
mod plots;
mod tables;

use super::Report;
use crate::promises::Verdict;
use crate::{History, Workload};

const STYLE: &str = include_str!("style.css");

pub(super) fn page(report: &Report, workload: &Workload, history: &History) -> String {
    let (figures, timeline) = (&report.figures, plots::Timeline::new(workload, history));
    let body = [
        header(report, workload),
        section(
            "Latency",
            [plots::distributions(figures), tables::short_calls(figures), tables::steps(figures)],
        ),
        section("Over time", [timeline.latency(), timeline.goodput(), tables::waves(figures)]),
        section("The busiest ports", [timeline.ports()]),
        section("By size", [tables::doublings(figures)]),
        section("Counters", [tables::outcomes(figures), tables::counters(&report.facts)]),
    ];
    format!(
        "<!doctype html>\n<html lang=en><meta charset=utf-8><meta name=viewport content='width=device-width'>\
         <title>Lanebreak: {}</title><style>{STYLE}</style><main>{}</main></html>\n",
        escape(&report.facts.scenario),
        body.concat(),
    )
}

fn header(report: &Report, workload: &Workload) -> String {
    let (setup, topology) = (&report.facts.setup, &workload.topology);
    let paragraphs = |class, texts: &[String]| {
        String::from_iter(texts.iter().map(|text| format!("<p class={class}>{}</p>", escape(text))))
    };
    let network = format!(
        "{} racks of {}, links of {} and uplinks of {} Gbit/s, MTU {}",
        topology.racks, topology.hosts_per_rack, topology.link_gbps, topology.uplink_gbps, topology.mtu
    );
    format!(
        "{}<h1><span>Lanebreak</span> {}</h1>{}{}<div class=verdicts>{}</div>\
<details><summary>How it ran</summary>{}</details>",
        paragraphs("warning", &setup.warnings),
        escape(&report.facts.scenario),
        paragraphs("note", &[[report.title(), network, report.outcomes()].join(" · ")]),
        paragraphs("headline", &[report.headline()]),
        String::from_iter(report.verdicts.iter().map(card)),
        paragraphs("note", &setup.notes),
    )
}

fn card(verdict: &Verdict) -> String {
    let (promise, status, detail) = (verdict.promise, verdict.status, escape(&verdict.detail));
    format!("<div class={status:?}><h3>{promise} <b>{}</b></h3><p>{detail}</p></div>", status.words())
}

/// Nothing at all, if every part is empty.
fn section<const N: usize>(title: &str, parts: [String; N]) -> String {
    let body = parts.concat();
    if body.is_empty() { body } else { format!("<section><h2>{title}</h2>{body}</section>\n") }
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
