use std::collections::BTreeSet;

use lanebreak_workload::{CallRecord, Execution, History, Host, MS, Outcome, Row};

use super::draw::Draw;
use super::{Card, Name, Selection, Table};

fn names(selection: Selection) -> Vec<String> {
    Selection { times: 1, ..selection }.names().iter().map(Name::to_string).collect()
}

#[test]
fn the_loads_for_deciding_are_as_many_as_those_for_tuning_and_share_none_with_them() {
    let [tuning, deciding] = [false, true]
        .map(|held_out| BTreeSet::from_iter(names(Selection { held_out, ..Selection::default() })));
    assert!(tuning.len() > 1_000 && tuning.len() == deciding.len() && tuning.is_disjoint(&deciding));
    let quick = names(Selection { quick: true, ..Selection::default() });
    assert!(quick.iter().all(|name| tuning.contains(name)), "a quick run needs no baseline of its own");
}

#[test]
fn a_name_that_was_printed_gives_the_same_card_again() {
    for name in ["fitting:3", "shared-ports:4"] {
        let [first, again] = [(); 2].map(|()| Card::play(&name.parse().unwrap()));
        assert!(
            first == again && first.name == name && !first.is_broken && first.goodput_gbps > 0.0,
            "{first}"
        );
    }
    for name in ["crowds", "crowds:x", "crowds/deep:1", "recovery:1", "recovery/none:1", "none:1"] {
        assert!(name.parse::<Name>().is_err(), "{name}");
    }
}

#[test]
fn a_call_that_shares_a_step_with_an_overloaded_one_is_shed_and_any_other_is_a_bystander() {
    let mut draw = Draw::new("", 0);
    let calls = [
        (0, 1, Outcome::Unknown),
        (0, 2, Outcome::NotExecuted),
        (1, 2, Outcome::NotExecuted),
        (2, 2, Outcome::Ok),
    ];
    let row = |(step, dst, _)| Row { step: Some(step), ..Row::new(0, Host(0), Host(dst), 1, 1) };
    (draw.workload.trace, draw.workload.topology.hosts_per_rack) = (calls.map(row).into(), 3);
    draw.is_exposed = Box::new(|row| row.dst == Host(1));
    let history = History {
        calls: calls
            .map(|(.., outcome)| CallRecord { issued_ns: Some(0), ended_ns: Some(MS), outcome })
            .into(),
        executions: vec![Execution { row: 3, host: Host(2), incarnation: 0, at_ns: 0, intact: true }],
        ..History::default()
    };
    let card = Card::new(&"meshes:0".parse().unwrap(), &draw.finish(), &history);
    assert_eq!((card.errors, card.shed, card.bystanders, card.unknown, card.is_broken), (0, 2, 1, 1, false));
    assert_eq!(card.step_p99_us, Some(2e6), "a failure counts as the deadline");
}

#[test]
fn the_table_keeps_rare_loads_apart_and_names_regressions_unless_their_seeds_are_reserved() {
    let card = |name: &str, is_rare, errors, goodput_gbps| Card {
        name: name.into(),
        is_rare,
        errors,
        goodput_gbps,
        ..Card::default()
    };
    let old =
        [card("pages:1", false, 9, 4.0), card("pages:2", false, 0, 4.0), card("pages:1000000", true, 0, 1.0)];
    let new = [
        card("pages:1", false, 0, 4.0),
        card("pages:2", false, 7, 1.0),
        card("pages:1000000", true, 5, 1.0),
        card("pages:3", false, 1, 1.0),
    ];
    let report = Table::new(&new, Some(&old)).to_string().replace(' ', "");
    assert!(report.contains("|pages|2|1|9>7|0|0|0|0|0|2.00x0.50|"), "{report}");
    assert!(report.contains("|pages|1|0>1|0>5|") && report.contains("lacksthem:1loads"), "{report}");
    assert_eq!(
        Vec::from_iter(report.lines().filter(|line| line.contains("--replay"))),
        ["lanebreakscoreboard--replaypages:2"]
    );
}
