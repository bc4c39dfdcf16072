use super::*;

/// Each run is its quiet P99 and its flood P99.
fn results(entrants: &[(&str, &[(f64, f64)])]) -> Results<'static> {
    let run = |&(quiet, flood): &(f64, f64)| {
        let failed = if flood.is_finite() { 0.0 } else { 7.0 };
        let times = [(Measure::QuietP99, quiet), (Measure::FloodP99, flood)];
        times.into_iter().chain([(Measure::Failed, failed), (Measure::Calls, 100.0)]).collect()
    };
    let runs =
        entrants.iter().map(|(name, runs)| (name.to_string(), runs.iter().map(run).collect())).collect();
    Results {
        experiment: Experiment::named("default"),
        flags: "--rack kernel".into(),
        quick: false,
        has_steps: true,
        runs,
    }
}

#[track_caller]
fn assert_has_line(results: &Results, line: &str) {
    assert!(results.to_string().lines().any(|it| it == line), "{results}");
}

#[test]
fn a_ratio_is_of_medians_and_its_range_is_of_rounds_and_no_failure_is_hidden() {
    let results = results(&[
        (NEW, &[(1.0, 900.0), (1.0, 600.0), (1.0, f64::INFINITY)]),
        ("tcp-dscp", &[(300.0, 5000.0), (600.0, 7000.0), (450.0, 6000.0)]),
    ]);
    assert_has_line(&results, "| flood P99, us | 900 (600 to never) | 6000 (5000 to 7000) |");
    assert_has_line(&results, "| failed | 7 of 300 | 0 of 300 |");
    assert_has_line(&results, "| flood P99 over tcp-dscp's quiet P99 | 2.00 (1.00 to never) |");
    assert!(!results.to_string().contains("tcp-careful"));
}

#[test]
fn a_round_that_is_not_complete_is_left_out_and_a_failed_baseline_flatters_nothing() {
    let results = results(&[(NEW, &[(100.0, 200.0), (900.0, 900.0)]), (OLD, &[(400.0, f64::INFINITY)])]);
    assert_has_line(&results, "| quiet P99, us | 100 | 400 | 0.25 |");
    assert_has_line(&results, "| flood P99, us | 200 | never | no base |");
}

#[test]
fn a_document_keeps_all_but_what_lies_between_the_markers() {
    let results = results(&[(NEW, &[(100.0, 200.0)])]);
    let around =
        |tables: &str| format!("A\n<!-- figures default -->\n{tables}<!-- end -->\nB\n<!-- end -->\n");
    assert_eq!(results.put_into(&around("stale\n")), Some(around(&results.to_string())));
    assert_eq!(results.put_into("<!-- figures fifo -->\n<!-- end -->\n"), None);
}

#[test]
fn a_must_is_missed_by_a_failure_in_any_run_or_by_a_median_beyond_its_share_of_tcps() {
    let verdicts = results(&[
        (NEW, &[(1.0, 400.0), (1.0, 500.0), (1.0, f64::INFINITY)]),
        (OLD, &[(1.0, 400.0), (1.0, 501.0), (1.0, 600.0)]),
        ("tcp-dscp", &[(1.0, 1000.0); 3]),
    ])
    .verdicts();
    assert!(verdicts.contains("| default | failed <= 0 | 7 MISS | 0 | 0 |"), "{verdicts}");
    assert!(verdicts.contains("| flood P99, us <= 0.5 of TCP's | 500 | 501 MISS | 1000 |"), "{verdicts}");
    assert!(results(&[(NEW, &[(1.0, 400.0)])]).verdicts().contains("| 400? |"), "TCP did not run");
}
