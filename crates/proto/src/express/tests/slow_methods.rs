//! A backlog at one handler, beside quick methods of the same servers.

use bytes::Bytes;

use super::hosts::{Hosts, QUICK, Record};
use super::world::{MS, SECOND};
use crate::{Method, NewCall};

/// The last host calls the others, which each finish 500 slow calls a second. For some seconds it offers each so many `times` that, over
/// so many slow `methods`, and makes a quick call to each in every tenth millisecond. Returns the hosts, and the numbers of the quick calls.
fn run(
    servers: usize,
    methods: u64,
    times: &[u32],
    prepare: impl Fn(&mut Hosts, usize),
) -> (Hosts, Vec<usize>) {
    let (mut hosts, mut quick) = (Hosts::new(servers + 1), Vec::new());
    hosts.all.iter_mut().for_each(|host| host.burns = 2 * MS);
    for (second, &times) in times.iter().enumerate() {
        prepare(&mut hosts, second);
        for tick in 0..500 {
            for server in 0..servers {
                for _ in 0..times {
                    let method = Method(hosts.rng.u64(1..=methods));
                    hosts.step_with(servers, &[server], |call| NewCall { method, ..call });
                }
                if tick % 5 == 0 {
                    quick.push(hosts.records.len());
                    hosts.step_with(servers, &[server], |call| NewCall { method: QUICK, ..call });
                }
            }
            hosts.run(2 * MS);
        }
    }
    hosts.finish();
    (hosts, quick)
}

/// The same call to `method`, with metadata.
fn enveloped(method: Method, call: NewCall) -> NewCall {
    let start = Bytes::copy_from_slice(&method.0.to_be_bytes());
    let body = [start].into_iter().chain(call.body.pieces().iter().cloned()).collect();
    NewCall { method: Method::ENVELOPE, body, ..call }
}

fn is_prompt(call: &Record) -> bool {
    matches!(call.ended, Some((at, Ok(_))) if at < call.issued + 10 * MS)
}

#[test]
fn an_overloaded_handler_holds_up_no_quick_method_and_keeps_its_rate() {
    for (servers, methods) in [(1, 1), (1, 5), (12, 1)] {
        let (hosts, quick) = run(servers, methods, &[3; 6], |_, _| {});
        assert!(quick.iter().all(|&call| matches!(hosts.records[call].ended, Some((_, Ok(_))))));
        // The shared gate may shut before each of many servers has named its slow method.
        let settled = if servers > 1 { 20 * servers } else { 0 };
        let late = quick[settled..].iter().filter(|&&call| !is_prompt(&hosts.records[call])).count();
        let all = hosts.tally(servers..servers + 1, 0.0..6.0);
        assert_eq!((late, all.otherwise), (0, 0), "{servers} servers, {methods} methods: {all:?}");
        assert!(all.succeeded - quick.len() > 2_850 * servers, "{servers}, {methods}: {all:?}");
        hosts.assert_nothing_is_left();
    }
}

#[test]
fn a_hundred_methods_that_share_a_backlog_are_held_together() {
    let (hosts, _) = run(1, 100, &[3; 6], |_, _| {});
    let all = hosts.tally(1..2, 0.0..6.0);
    assert!(all.otherwise == 0 && all.succeeded > 2_850, "{all:?}");
}

#[test]
fn a_quick_method_that_a_pause_has_delayed_is_soon_spared_again() {
    let pause = |hosts: &mut Hosts, second| {
        if second == 3 {
            hosts.all[0].reads = 0;
            hosts.step_with(1, &[0], |call| NewCall { method: QUICK, ..call });
            hosts.run(SECOND / 5);
            hosts.all[0].reads = usize::MAX;
        }
    };
    let (hosts, quick) = run(1, 1, &[3; 6], pause);
    assert!(quick[400..].iter().all(|&call| is_prompt(&hosts.records[call])));
}

#[test]
fn metadata_does_not_hide_which_method_is_slow() {
    let (mut hosts, mut quick) = (Hosts::new(2), Vec::new());
    hosts.all[0].burns = 2 * MS;
    for _ in 0..2_000 {
        (0..3).for_each(|_| _ = hosts.step_with(1, &[0], |call| enveloped(Method(1), call)));
        quick.push(hosts.records.len());
        hosts.step_with(1, &[0], |call| enveloped(QUICK, call));
        hosts.run(2 * MS);
    }
    hosts.finish();
    assert_eq!(quick.iter().filter(|&&call| !is_prompt(&hosts.records[call])).count(), 0);
}
