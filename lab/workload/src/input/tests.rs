use std::fs;

use tempfile::TempDir;

use crate::{Action, Host, Payloads, Row, Target, Workload};

const TOPOLOGY: &str =
    r#"{"racks": 2, "hosts_per_rack": 2, "link_gbps": 0.5, "port_buffer_bytes": 9000, "uplink_gbps": 1}"#;
const TRACE: &str = "start_us,step,src,dst,request_bytes,response_bytes,service_us\n";
const FAULTS: &str = "at_us,action,target,duration_us,value\n";

/// A valid, empty input in which `file` holds `text`.
fn folder_with(file: &str, text: &str) -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    for (file, text) in
        [("topology.json", TOPOLOGY), ("trace.csv", TRACE), ("faults.csv", FAULTS), (file, text)]
    {
        fs::write(dir.path().join(file), text).unwrap();
    }
    dir
}

#[track_caller]
fn assert_refused(file: &str, text: &str, line: u64, words: &str) {
    let error = Workload::read(folder_with(file, text).path()).unwrap_err().to_string();
    assert!(error.contains(&format!("{file}:{line}: ")) && error.contains(words), "{error}");
}

#[test]
fn a_trace_may_have_fractions_empty_steps_carriage_returns_and_further_columns() {
    let text = format!("note,{TRACE}x,1.5,,0,3,1,2,0\r\ny, 2 ,-7,1,2,3,4,5\r\n");
    let trace = Workload::read(folder_with("trace.csv", &text).path()).unwrap().trace;
    let second = Row { step: Some(-7), service_ns: 5000, ..Row::new(2000, Host(1), Host(2), 3, 4) };
    assert_eq!(trace, [Row::new(1500, Host(0), Host(3), 1, 2), second]);
}

#[test]
fn a_bad_row_is_named_by_file_and_line() {
    for (row, words) in [
        ("4,,0,1,1,1,0", "sort"),
        ("5,,0,4,1,1,0", "dst is `4`"),
        ("5,,0,1,0,1,0", "request_bytes"),
        ("5,,0,1,1,268435457,0", "response_bytes"),
        ("5,x,0,1,1,1,0", "step"),
        ("NaN,,0,1,1,1,0", "start_us"),
        ("5,,0,1,1,1,-1", "service_us"),
        ("5,,0,1", "4 fields"),
    ] {
        assert_refused("trace.csv", &format!("{TRACE}5,,0,1,1,1,0\n{row}\n"), 3, words);
        assert_refused("trace.csv", &format!("{TRACE}5,,0,1,1,1,0\r\n\r\n{row}\r\n"), 4, words);
    }
    assert_refused("trace.csv", "start_us,src\n", 1, "lacks `step`");
}

#[test]
fn a_bad_fault_or_phase_is_named_by_file_and_line() {
    for (fault, words) in [
        ("0,melt,0,1,", "one of kill"),
        ("0,kill,4,1,", "target"),
        ("0,kill_switch,2,1,", "from 0 to 1"),
        ("0,loss,all,1,101", "percentage"),
        ("0,busy,0,1,101", "percentage"),
        ("0,jitter,0,1,-1", "microseconds"),
        ("0,neighbour,0,1,1.5", "value"),
        ("0,path_loss,2,1,100", "target"),
    ] {
        assert_refused("faults.csv", &format!("{FAULTS}{fault}\n"), 2, words);
    }
    assert_refused("phases.csv", "start_us,end_us,phase\n0,1,calm\n", 2, "one of lone");
    assert_refused("phases.csv", "start_us,end_us,phase\n2,1,lone\n", 2, "end_us");
}

#[test]
fn a_bad_topology_is_named_by_file_and_line() {
    let on_lines = TOPOLOGY.replace(", ", ",\n");
    assert_refused("topology.json", &on_lines.replace("0.5", "0"), 3, "link_gbps");
    assert_refused("topology.json", &on_lines.replace("9000", "-1"), 4, "-1");
    assert_refused("topology.json", &on_lines.replacen("{", "{\"paths\": 0, ", 1), 1, "paths");
    assert_refused("topology.json", "{}", 1, "racks");
}

#[test]
fn a_misspelt_key_is_refused_with_the_keys_that_exist() {
    let misspelt = TOPOLOGY.replace("}", ",\n\"delay_us\": 50}");
    assert_refused("topology.json", &misspelt, 2, "unknown field `delay_us`");
    assert_refused("topology.json", &misspelt, 2, "`delay_ns`");
}

#[test]
fn a_fault_that_a_runner_cannot_inflict_is_named_by_file_and_line_with_where_it_works() {
    let folder = folder_with("faults.csv", &format!("{FAULTS}9,busy,0,1,50\n0,jitter,0,1,20000\n"));
    let workload = Workload::read(folder.path()).unwrap();
    let error = workload.refuse(Action::Jitter, "the simulator").unwrap_err().to_string();
    assert!(error.contains("faults.csv:3: ") && error.contains("the simulator"), "{error}");
    assert!(workload.refuse(Action::Neighbour, "").is_ok() && workload.refuse_switch_limit("").is_ok());
}

#[test]
fn an_unknown_scenario_lists_the_known_ones() {
    assert!(Workload::load("outcast", 1, 1.0).unwrap_err().to_string().contains("incast-pull"));
}

#[test]
fn killing_a_switch_hits_the_hosts_of_its_rack() {
    let workload = Workload::read(folder_with("faults.csv", FAULTS).path()).unwrap();
    let hit: Vec<_> = Target::One(1).hosts(Action::KillSwitch, &workload.topology).collect();
    assert_eq!(hit, [Host(2), Host(3)]);
}

#[test]
fn input_is_copied_verbatim_even_onto_itself_and_leaves_no_stale_phases() {
    let (input, out) = (folder_with("faults.csv", FAULTS), folder_with("phases.csv", "stale"));
    let workload = Workload::read(input.path()).unwrap();
    for dir in [&input, &out] {
        workload.write(dir.path()).unwrap();
        assert_eq!(fs::read_to_string(dir.path().join("topology.json")).unwrap(), TOPOLOGY);
        assert!(!dir.path().join("phases.csv").exists());
    }
}

#[test]
fn a_payload_matches_its_own_row_and_direction_alone() {
    let row = Row::new(0, Host(0), Host(1), 100, 100);
    let payloads = Payloads::generate(&[row; 2], 1);
    let request = payloads.request(1, &row);
    assert!(
        payloads.is_request(1, &row, &request) && payloads.is_response(1, &row, &payloads.response(1, &row))
    );
    assert!(!payloads.is_request(0, &row, &request) && !payloads.is_response(1, &row, &request));
    assert!(!payloads.is_request(1, &row, &request[..99]));
}

#[test]
fn a_trace_may_name_a_backup_for_some_rows() {
    let header = format!("{},backup\n", TRACE.trim_end());
    let dir = folder_with("trace.csv", &format!("{header}1,,0,1,1,1,0,2\n1,,0,1,1,1,0,\n"));
    let workload = Workload::read(dir.path()).unwrap();
    assert_eq!(Vec::from_iter(workload.trace.iter().map(|row| row.backup)), [Some(Host(2)), None]);
    workload.write(dir.path()).unwrap();
    assert_eq!(Workload::read(dir.path()).unwrap().trace, workload.trace);
    assert_refused("trace.csv", &format!("{header}1,,0,1,1,1,0,4\n"), 2, "backup is `4`");
}

#[test]
fn the_last_number_of_endpoints_is_for_all_later_machines_of_each_rack() {
    let machines = |endpoints_per_machine| {
        let topology = crate::Topology { endpoints_per_machine, ..crate::Topology::new(2, 8, 1.0, 1.0) };
        let mut machines = Vec::from_iter((0..16).map(|host| topology.machine_of(crate::Host(host))));
        machines.dedup();
        machines
    };
    assert_eq!(machines(vec![]).len(), 16);
    assert_eq!(machines(vec![8]), [0..8, 8..16]);
    assert_eq!(machines(vec![3, 1, 3]), [0..3, 3..4, 4..7, 7..8, 8..11, 11..12, 12..15, 15..16]);
}
