//! The report's tables. One that would have no rows is left out, and so is a column with no figure.

use super::escape;
use crate::figures::{Figures, Group, Latency, Time};
use crate::report::Facts;

fn table<const N: usize>(
    caption: &str,
    header: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = rows.collect();
    if rows.is_empty() {
        return String::new();
    }
    let used: Vec<_> = (0..N).filter(|&column| rows.iter().any(|row| !row[column].is_empty())).collect();
    let line = |tag, cells: &[String; N]| {
        let cells = used.iter().map(|&column| format!("<{tag}>{}", escape(&cells[column])));
        format!("<tr>{}\n", String::from_iter(cells))
    };
    let (head, body) =
        (line("th", &header.map(String::from)), String::from_iter(rows.iter().map(|row| line("td", row))));
    format!("<div class=table><table><caption>{caption}</caption>{head}{body}</table></div>")
}

fn groups<'a>(caption: &str, groups: impl IntoIterator<Item = &'a Group>) -> String {
    let header = [
        "",
        "count",
        "lone P50",
        "lone P99",
        "quiet P50",
        "quiet P99",
        "flood P50",
        "flood P99",
        "flood P99.9",
        "P99 / lone P50",
        "P99 / quiet P99",
    ];
    let time = |latency: &Option<Latency>, pick: fn(&Latency) -> Time| {
        latency.as_ref().map(|latency| pick(latency).to_string()).unwrap_or_default()
    };
    let ratio = |ratio: Option<f64>| ratio.map(|ratio| format!("{ratio:.2}x")).unwrap_or_default();
    let rows = groups.into_iter().filter(|group| group.loads().next().is_some()).map(|group| {
        [
            group.label.clone(),
            group.loads().map(|(_, latency)| latency.count).sum::<usize>().to_string(),
            time(&group.lone, |lone| lone.p50_us),
            time(&group.lone, |lone| lone.p99_us),
            time(&group.quiet, |quiet| quiet.p50_us),
            time(&group.quiet, |quiet| quiet.p99_us),
            time(&group.flood, |flood| flood.p50_us),
            time(&group.flood, |flood| flood.p99_us),
            time(&group.flood, |flood| flood.p999_us),
            ratio(group.p99_over_lone_median),
            ratio(group.p99_over_quiet_p99),
        ]
    });
    table(caption, header, rows)
}

fn latencies<'a>(caption: &str, rows: impl Iterator<Item = (&'a str, &'a Latency)>) -> String {
    let rows = rows.map(|(label, latency)| {
        let [p50, p99, max] = [latency.p50_us, latency.p99_us, latency.max_us].map(|time| time.to_string());
        [label.to_owned(), latency.count.to_string(), p50, p99, max]
    });
    table(caption, ["", "count", "P50", "P99", "slowest"], rows)
}

/// The group at the waves' receivers, where it says something that `all` does not.
fn if_distinct<'a>(at_receivers: &'a Group, all: &Group) -> Option<&'a Group> {
    Some(at_receivers).filter(|group| group.flood.is_some() && group.flood != all.flood)
}

pub(super) fn short_calls(figures: &Figures) -> String {
    let at_receivers = if_distinct(&figures.short_calls_at_wave_receivers, &figures.short_calls);
    let by_fan_out = figures.steps.iter().flat_map(|steps| &steps.calls_by_fan_out);
    groups(
        "Short calls",
        figures
            .short_calls_by_size_and_rack
            .iter()
            .chain(by_fan_out)
            .chain(at_receivers)
            .chain([&figures.short_calls, &figures.short_calls_from_issue]),
    )
}

pub(super) fn steps(figures: &Figures) -> String {
    let Some(steps) = &figures.steps else { return String::new() };
    let bystanders =
        [("during an outage", &steps.bystanders_during_outages), ("otherwise", &steps.bystanders_otherwise)];
    let bystanders = bystanders.into_iter().filter_map(|(label, latency)| Some((label, latency.as_ref()?)));
    let at_receivers = if_distinct(&steps.at_wave_receivers, &steps.all).into_iter();
    let at_receivers = at_receivers.flat_map(|all| steps.at_wave_receivers_by_fan_out.iter().chain([all]));
    groups(
        "Steps",
        steps.by_fan_out.iter().chain(at_receivers).chain([
            &steps.all,
            &steps.from_issue,
            &steps.issue_delay,
        ]),
    ) + &latencies("Flood steps that avoid the faulted hosts", bystanders)
}

pub(super) fn doublings(figures: &Figures) -> String {
    groups("All calls, for each doubling of the longer message", &figures.calls_by_doubling)
}

pub(super) fn waves(figures: &Figures) -> String {
    let rows = figures.waves.iter().map(|wave| {
        [
            format!("host {}", wave.receiver),
            format!("{:.3} s", wave.start_ns as f64 / 1e9),
            Time::from_ns(wave.end_ns - wave.start_ns).to_string(),
            format!("{} of {}", wave.ok, wave.calls),
            format!("{:.2} Gbit/s", wave.goodput_gbps),
        ]
    });
    table("Waves", ["to", "start", "length", "succeeded", "goodput"], rows)
}

pub(super) fn outcomes(figures: &Figures) -> String {
    let outcomes = figures.time_to_outcome.iter().map(|(&outcome, latency)| (outcome, latency));
    let issue = figures.issue_delay.iter().map(|delay| ("handed to the transport", delay));
    latencies("From a row's start until it is", issue.chain(outcomes))
}

pub(super) fn counters(facts: &Facts) -> String {
    let counters = &facts.counters;
    let totals = [
        ("switch_drops", counters.switch_drops),
        ("kernel_drops", counters.kernel_drops),
        ("peak_port_buffer_bytes", counters.peak_port_buffer_bytes),
        ("peak_host_rss_bytes", counters.peak_host_rss_bytes),
    ];
    let details = counters.details.iter().map(|(name, &count)| (name.as_str(), count));
    let rows =
        totals.into_iter().chain(details).map(|(name, count)| [name.replace('_', " "), count.to_string()]);
    let echo = counters.bare_echo_us.map(|us| ["bare UDP echo".to_owned(), Time(us).to_string()]);
    let cpu = counters.host_cpu_s.map(|cpu_s| ["hosts' processor time".to_owned(), format!("{cpu_s:.2} s")]);
    table("Totals", ["", ""], rows.chain(cpu).chain(echo))
}
