use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use lanebreak_workload::{Host, Row, Topology, Workload};

use crate::support::*;

/// One line for each packet, with these fields.
fn dissect(capture: &Path, fields: &[&str]) -> String {
    let mut tshark = Command::new("tshark");
    tshark
        .arg("-X")
        .arg(format!("lua_script:{}", repository().join("tools/wireshark/lanebreak.lua").display()));
    tshark.args(["-o", "udp.try_heuristic_first:TRUE", "-T", "fields", "-r"]).arg(capture);
    let output = tshark.args(fields.iter().flat_map(|field| ["-e", field])).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn every_packet_that_a_lab_switch_delivers_is_named() {
    let site = Site::new();
    let trace =
        vec![Row::new(0, Host(1), Host(0), 300_000, 100), Row::new(50_000_000, Host(0), Host(1), 100, 2_048)];
    Workload { trace, ..Workload::new(Topology::new(1, 2, 1.0, 10.0)) }.write(&site.path("input")).unwrap();
    site.run("lab input --out out --pcap", 0);
    let capture = site.path("out/rack-0-start-0.pcap");
    assert!(fs::metadata(&capture).unwrap().len() > 200 * 256);
    if has_tool("tshark") {
        let lines = dissect(&capture, &["_ws.col.Protocol", "_ws.col.Info", "_ws.lua.error"]);
        assert!(lines.lines().all(|line| line.starts_with("Lanebreak\t") && line.ends_with('\t')), "{lines}");
        let kinds: BTreeSet<_> = lines.lines().filter_map(|line| line.split(['\t', ' ']).nth(1)).collect();
        assert!(kinds.is_superset(&["Hello", "Welcome", "From", "Grant", "Data"].into()), "{kinds:?}");
    }
}

#[test]
fn the_fields_of_the_specifications_vectors_are_read_right() {
    if !has_tool("tshark") {
        return;
    }
    let (site, vectors) = (Site::new(), fs::read_to_string(repository().join("docs/vectors.txt")).unwrap());
    let hex =
        |name: &str| vectors.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')).unwrap();
    let (channel, tag) = ("channel=0133030405060708", &hex("keyed.data")[4..20]);
    let packets = [
        ("keyless.hello", "Hello version=4 key=00000000".into()),
        ("keyed.welcome", "Welcome session=0102030405060708".into()),
        ("reject", "Reject version=4".into()),
        ("misdirected", "Misdirected version=4".into()),
        ("reset", format!("Reset {channel}")),
        ("keyed.from_caller", format!("From caller {channel} number=3")),
        ("keyed.from_caller_by_path_5", format!("From caller {channel} number=3 path=5")),
        ("keyed.from_server", format!("From server {channel} number=16777219")),
        ("keyed.grant", format!("Grant tag={tag} grant=2 chunk=40 priority=7")),
        ("keyed.grant_by_path_5", format!("Grant tag={tag} grant=2 chunk=40 priority=7 path=5")),
        ("keyed.challenge", format!("Challenge {channel} seen_port=7400 path=5")),
        ("keyed.test", format!("Test {channel} test_bytes=40 path=5")),
        ("keyed.tested", format!("Tested {channel} test_bytes=40 path=5")),
        ("keyed.bulk_challenge", format!("Bulk challenge tag={tag} seen_port=7400 path=5")),
        ("keyed.bulk_echo", format!("Bulk echo tag={tag} seen_port=7400 path=5")),
        ("keyed.part", format!("Data tag={tag} grant=2 chunk=40[1/3] priority=7")),
        ("keyed.done", format!("Done tag={tag}")),
        ("keyed.data", format!("Data tag={tag} grant=2 chunk=40 priority=7")),
        ("keyed.marker", format!("Marker tag={tag} grant=2 priority=7")),
    ];
    let dump = packets.iter().map(|(name, _)| {
        let bytes = hex(name).as_bytes().chunks(2).map(|pair| format!(" {}", str::from_utf8(pair).unwrap()));
        format!("0000{}\n", bytes.collect::<String>())
    });
    fs::write(site.path("dump"), dump.collect::<String>()).unwrap();
    expect_exit(
        Command::new("text2pcap").args(["-u", "7400,7400"]).args([site.path("dump"), site.path("pcap")]),
        0,
    );

    let summaries = dissect(&site.path("pcap"), &["_ws.col.Info"]);
    assert_eq!(Vec::from_iter(summaries.lines()), packets.map(|(_, summary)| summary));
    let details =
        dissect(&site.path("pcap"), &["lanebreak.short_bytes", "lanebreak.held_us", "lanebreak.body"]);
    let servers = dissect(&site.path("pcap"), &["lanebreak.server_ip", "lanebreak.server_port"]);
    assert_says(&servers, "::ffff:10.0.0.1\t7400\n");
    assert_says(
        &dissect(&site.path("pcap"), &["lanebreak.address_age_ms", "lanebreak.watermark"]),
        "9\t0x800000000000000c\n",
    );
    assert_says(&dissect(&site.path("pcap"), &["lanebreak.salt"]), "3132333435363738\n");
    assert_says(&details, "8192\t\t\n");
    assert_says(&details, &format!("\t9\t{}\n", &hex("keyed.data")[56..64]));
}
