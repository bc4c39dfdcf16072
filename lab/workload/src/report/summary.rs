//! A report in a few lines: warnings first, then the main figure, then the rest.

use std::fmt;

use super::Report;
use crate::promises::Status;

impl Report {
    /// What was run, and how.
    pub(super) fn title(&self) -> String {
        let setup = &self.facts.setup;
        let transport = match setup.transport.as_str() {
            "classic" => "classic (an imitation: this engine with Homa's default settings)",
            other => other,
        };
        let seed = format!("seed {}", setup.seed);
        let hosts = if setup.hosts.is_empty() { String::new() } else { format!("{} hosts", setup.hosts) };
        let flag = |is_set, words| if is_set { words } else { "" };
        let parts = [
            &setup.runner,
            transport,
            &hosts,
            &seed,
            flag(setup.warm, "warm"),
            flag(setup.no_priorities, "no priorities"),
        ];
        Vec::from_iter(parts.into_iter().filter(|part| !part.is_empty())).join(", ")
    }

    /// How the calls ended.
    pub(super) fn outcomes(&self) -> String {
        let outcomes = &self.figures.outcomes;
        let counts = outcomes.iter().map(|(outcome, count)| format!(", {count} {outcome}"));
        format!("{} calls{}", outcomes.values().sum::<usize>(), String::from_iter(counts))
    }

    /// The main figure: that of steps if there are any, else of short calls, else of all calls.
    pub fn headline(&self) -> String {
        let figures = &self.figures;
        let latency = if let Some(steps) = &figures.steps {
            format!("Steps: {}", steps.all.in_words())
        } else if let Some((group, _)) = figures.worst_short_calls() {
            format!("Short calls at worst ({}): {}", group.label, group.in_words())
        } else if figures.short_calls.loads().next().is_some() {
            format!("Short calls: {}", figures.short_calls.in_words())
        } else if let Some(ok) = figures.time_to_outcome.get("ok") {
            format!("{} calls succeeded, the slowest in {}", ok.count, ok.max_us)
        } else {
            "No call succeeded".into()
        };
        latency + &figures.goodput_gbps.map(|gbps| format!("; goodput {gbps:.2} Gbit/s")).unwrap_or_default()
    }

    fn write_verdicts(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdicts =
            self.verdicts.iter().map(|verdict| format!("{} {}", verdict.promise, verdict.status.words()));
        writeln!(f, "Promises: {}", Vec::from_iter(verdicts).join(" | "))?;
        let failures = Vec::from_iter(
            self.verdicts.iter().filter(|verdict| matches!(verdict.status, Status::Broken | Status::Missed)),
        );
        failures.iter().try_for_each(|verdict| writeln!(f, "  {}: {}", verdict.promise, verdict.detail))?;
        if !failures.is_empty() && !self.facts.setup.warnings.is_empty() {
            writeln!(
                f,
                "  The warnings above may explain slow or failed calls. Whole and Once must hold even so."
            )?;
        }
        Ok(())
    }

    fn write_steps(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(steps) = &self.figures.steps else { return Ok(()) };
        let beside = steps.from_issue.loads().zip(steps.issue_delay.loads());
        for ((load, all), ((_, issued), (_, late))) in steps.all.loads().zip(beside) {
            write!(f, "  {load:>7} steps: P50 {}, P99 {}, P99.9 {}", all.p50_us, all.p99_us, all.p999_us)?;
            write!(f, "; from their issue P50 {}, P99 {}", issued.p50_us, issued.p99_us)?;
            writeln!(f, "; issued late by P50 {}, P99 {}", late.p50_us, late.p99_us)?;
        }
        steps.cpu_a_quiet_step_us.iter().try_for_each(|cpu| {
            writeln!(f, "  A quiet step takes {cpu} of processor time, on all hosts together")
        })
    }

    fn write_counters(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let counters = &self.facts.counters;
        write!(f, "Drops: {} in switches, {} in the kernel", counters.switch_drops, counters.kernel_drops)?;
        write!(f, "; fullest port {} KB", counters.peak_port_buffer_bytes / 1000)?;
        if let Some(stall_ms) = counters.longest_stall_ms {
            write!(f, "; longest stall {stall_ms:.1} ms")?;
        }
        if let Some(held_back_ms) = counters.longest_held_back_ms {
            write!(f, "; longest held back {held_back_ms:.1} ms")?;
        }
        if let Some(refusals) = self.figures.time_to_outcome.get("not_executed") {
            write!(f, "; slowest refusal {}", refusals.max_us)?;
        }
        if let Some(cpu_s) = counters.host_cpu_s {
            write!(f, "; hosts' processor time {cpu_s:.1} s")?;
        }
        if let Some(echo_us) = counters.bare_echo_us {
            write!(f, "; bare UDP echo {echo_us:.1} us")?;
        }
        writeln!(f)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for warning in &self.facts.setup.warnings {
            writeln!(f, "WARNING: {warning}")?;
        }
        writeln!(f, "{}", self.headline())?;
        writeln!(f, "{} ({}): {}", self.facts.scenario, self.title(), self.outcomes())?;
        self.write_verdicts(f)?;
        self.write_counters(f)?;
        self.write_steps(f)
    }
}
