use std::collections::BTreeSet;

use clap::Parser;

use super::*;
use crate::mesh::owner::Owner;

#[derive(Parser)]
struct Line {
    load: Load,
    #[command(flatten)]
    options: Options,
}

/// The hosts' plans for the first contender, as on a machine of eight cores.
fn plans(line: &str) -> anyhow::Result<Vec<Plan>> {
    let Line { load, options } = Line::try_parse_from(format!("mesh {line}").split(' '))?;
    let mesh = Mesh::new(load, &options, &[0, 1, 2, 3, 4, 5, 6, 7])?;
    Ok(mesh.plans(options.contenders()[0], mesh.rate)?.into_iter().map(|(plan, _)| plan).collect())
}

#[test]
fn every_call_of_a_sparse_step_goes_to_another_address_of_its_server() {
    for plan in
        ["sparse", "sparse --hosts 6", "sparse --hosts 40"].into_iter().flat_map(|it| plans(it).unwrap())
    {
        let (peers, step) = (plan.peers(Owner { index: 0, count: 1 }), plan.draw_step());
        assert_eq!(BTreeSet::from_iter(step.iter().map(|&(peer, _)| peers[peer])).len(), 36);
        for (peer, question) in step {
            assert_ne!(question.server, plan.host);
            assert_eq!(peers[peer].port(), plan.addresses[usize::from(question.server)].port());
        }
    }
}

#[test]
fn a_host_has_an_owner_for_each_core_and_its_callers_are_dealt_among_them() {
    assert_eq!(plans("busy").unwrap()[0].owners, None);
    assert_eq!(plans("busy --owners=1").unwrap()[0].owners, Some(vec![1; 4]));
    let plans = plans("hot --owners").unwrap();
    assert_eq!(plans[0].owners, Some(vec![3, 1, 1, 1, 1, 1]));
    let called = plans[1..].iter().map(|plan| plan.peers(Owner { index: 0, count: 1 })[0].port());
    assert_eq!(Vec::from_iter(called), [7002, 7004, 7000, 7002, 7004]);
}

#[test]
fn callers_share_a_servers_capacity_and_the_light_one_takes_no_part_in_a_burst() {
    let plans = plans("overload --hosts 3 --burn-microseconds 20000 --light 2 --burst 8").unwrap();
    let load = |plan: &Plan| match plan.pace {
        Pace::Rate(rate) => Some((plan.servers.clone(), rate, plan.warm_up.share)),
        _ => None,
    };
    let heavy = Some((vec![0], 25.0, 8.0));
    assert_eq!(
        Vec::from_iter(plans.iter().map(load)),
        [None, heavy.clone(), heavy, Some((vec![0], 2.0, 1.0))]
    );
}

#[test]
fn options_that_a_load_cannot_follow_are_refused() {
    for (line, reason) in [
        ("saturated --rate 1000", "leave out --rate"),
        ("limit --times 2", "leave out --times"),
        ("busy --light 20", "only `overload`"),
        ("overload --burst nan", "from 0.01 to 100"),
        ("overload --cores 1", "two cores"),
        ("sparse --aliases 2", "needs as many peers"),
        ("sparse --step-calls 1000", "needs as many peers"),
        ("crowded --hosts 20000 --aliases 2", "too few ports"),
    ] {
        assert!(plans(line).unwrap_err().to_string().contains(reason), "{line}");
    }
}

#[test]
fn the_search_finds_a_rate_that_was_carried_within_a_tenth_of_the_limit() {
    for limit in [900.0, 79_999.0, 80_000.0, 150_000.0, 2e6] {
        let found = highest_rate(80_000.0, |rate| Ok(rate <= limit)).unwrap();
        assert!((limit / 1.1..=limit).contains(&found), "{found} for {limit}");
    }
    assert!(highest_rate(80_000.0, |_| Ok(false)).is_err());
}
