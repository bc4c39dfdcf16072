use std::fs;

use tempfile::TempDir;

use crate::example::{Example, short};
use crate::{Load, US, check, conclude};

fn concluded() -> TempDir {
    let mut run = Example::new();
    run.workload.built_in = Some("incast");
    run.history.setup.warnings.push("2 cores < 32".into());
    run.phase(Load::Lone, 0, 1);
    run.call(short(0, 1), 10 * US);
    run.call(short(1, 1), 25 * US);
    let dir = tempfile::tempdir().unwrap();
    conclude(dir.path(), &run.workload, &run.history).unwrap();
    dir
}

fn exit_code_after_editing(file: &str, from: &str, to: &str) -> u8 {
    let dir = concluded();
    let path = dir.path().join(file);
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(from, to)).unwrap();
    check(dir.path()).map_or(2, |report| report.exit_code())
}

#[test]
fn the_summary_opens_with_the_warning_and_then_the_main_figure() {
    let summary = check(concluded().path()).unwrap().to_string();
    assert!(summary.starts_with("WARNING: 2 cores"), "{summary}");
    assert!(
        summary.lines().nth(1).unwrap().ends_with("flood P99 25.0 us, 2.5x the lone median (10.0 us)"),
        "{summary}"
    );
}

#[test]
fn a_failure_on_a_machine_with_warnings_says_what_they_can_explain() {
    let dir = concluded();
    let explains = || check(dir.path()).unwrap().to_string().contains("The warnings above may explain");
    assert!(!explains());
    let path = dir.path().join("calls.csv");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("ok", "unknown")).unwrap();
    assert!(explains());
}

#[test]
fn the_json_has_the_agreed_keys_at_its_top() {
    let text = fs::read_to_string(concluded().path().join("report.json")).unwrap();
    let json: serde_json::Value = serde_json::from_str(&text).unwrap();
    for key in
        ["switch_drops", "kernel_drops", "peak_port_buffer_bytes", "longest_stall_ms", "peak_host_rss_bytes"]
    {
        assert!(json[key].is_number(), "{key}");
    }
}

#[test]
fn checking_again_believes_the_raw_files_and_remembers_that_the_scenario_was_built_in() {
    assert_eq!(exit_code_after_editing("calls.csv", "ok", "ok"), 0);
    assert_eq!(exit_code_after_editing("calls.csv", "ok", "unknown"), 1);
    assert_eq!(exit_code_after_editing("executions.csv", "\n1,0", "\n0,0"), 1);
    assert_eq!(exit_code_after_editing("report.json", "stall_ms\": 0.0", "stall_ms\": 600"), 1);
    assert_eq!(exit_code_after_editing("calls.csv", "ok", "fine"), 2);
}

#[test]
fn a_history_without_a_report_can_be_checked() {
    let dir = concluded();
    fs::remove_file(dir.path().join("report.json")).unwrap();
    assert_eq!(check(dir.path()).unwrap().exit_code(), 0);
}

#[test]
fn the_page_fetches_nothing_escapes_its_text_and_draws_no_impossible_point() {
    let page = fs::read_to_string(concluded().path().join("report.html")).unwrap();
    assert!(page.contains("2 cores &lt; 32"));
    assert!(["http", "src=", "NaN", "inf "].iter().all(|text| !page.contains(text)));
}

#[test]
fn an_empty_run_has_a_report_too() {
    let (run, dir) = (Example::new(), tempfile::tempdir().unwrap());
    assert_eq!(conclude(dir.path(), &run.workload, &run.history).unwrap().exit_code(), 0);
}
