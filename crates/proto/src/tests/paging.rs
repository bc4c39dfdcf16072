//! Long messages that travel in their calls' channels, as pages (section E).

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::crossed::OneRunAtATime;
use super::network::*;
use crate::wire::kind;
use crate::*;

const PAGE: usize = 16_384;

/// Different for each `index`.
fn page(index: usize, length: usize) -> Bytes {
    payload(length + index).slice(index..)
}

/// Starts a pull from `server` into a buffer of this `capacity`, or with 0 into none. Its request is as long as its `index`.
fn pull(network: &mut Network, server: usize, index: usize, capacity: usize) -> (usize, CallHandle) {
    let into = (capacity > 0).then(|| Box::new(vec![0_u8; capacity]) as Box<dyn Buffer>);
    network.start(0, NewCall { into, ..network.new_call(server, HOLD, vec![0; index].into()) })
}

/// Runs until `calls` have ended, or for two seconds. Each request is answered after `delay`, by a page with the length at its index.
fn serve(network: &mut Network, calls: &[usize], lengths: &[usize], delay: Duration) {
    let (end, mut due) = (network.now + 2_000 * MS, std::collections::VecDeque::new());
    while network.now < end && !calls.iter().all(|&call| network.has_ended(call)) {
        let next = due.front().map_or(end, |&(at, _)| at);
        network.run_until(next, |it| !it.executed.is_empty() || calls.iter().all(|&call| it.has_ended(call)));
        let at = network.now + delay;
        due.extend(network.executed.drain(..).filter(|it| it.1.method == HOLD).map(|request| (at, request)));
        while let Some((_, (host, request))) = due.pop_front_if(|(at, _)| *at <= network.now) {
            let index = request.body.len();
            let response = Answer::Response(page(index, lengths[index]).into());
            network.hosts[host].express.answer(network.now, request.id, response);
        }
    }
}

/// Pulls pages of these `lengths` from the hosts after the first, all at once, and checks every byte. Returns the calls.
fn pull_all(network: &mut Network, lengths: &[usize], delay: Duration) -> Vec<usize> {
    let servers = network.hosts.len() - 1;
    let calls =
        Vec::from_iter((0..lengths.len()).map(|at| pull(network, 1 + at % servers, at, lengths[at]).0));
    serve(network, &calls, lengths, delay);
    for (index, &call) in calls.iter().enumerate() {
        assert!(
            network.finish(call) == Ok(page(index, lengths[index])),
            "{index}: {:?}",
            network.finish(call).err()
        );
    }
    calls
}

/// Host 0 has had a response of this `length` from each of so many `servers`.
fn network_that_expects(servers: usize, length: usize) -> Network {
    let mut network = Network::new(1 + servers);
    pull_all(&mut network, &vec![length; servers], Duration::ZERO);
    network.run(200 * MS);
    network.sent.clear();
    network
}

fn count(network: &Network, kind: u8) -> usize {
    network.sent.iter().filter(|packet| packet.bytes[0] == kind).count()
}

fn counters(network: &Network) -> Counters {
    network.hosts[0].express.counters()
}

/// Rule E1.
#[test]
fn a_lone_page_takes_one_round_trip_with_or_without_a_buffer() {
    for (length, capacity) in [(8_193, 8_193), (40_000, 0), (100_000, 1 << 20)] {
        let mut network = network_that_expects(1, length);
        network.script = Box::new(|_| vec![200 * US]);
        let (began, call) = (network.now, pull(&mut network, 1, 0, capacity).0);
        serve(&mut network, &[call], &[length], Duration::ZERO);
        assert!(network.finish(call) == Ok(page(0, length)));
        assert!(network.ended_at(call) - began < 600 * US, "{:?}", network.ended_at(call) - began);
        assert_eq!((count(&network, kind::GRANT), counters(&network).pages_received), (0, 1));
        network.assert_nothing_is_left();
    }
}

#[test]
fn a_page_of_any_length_arrives_whole_whatever_was_expected() {
    let mut network = network_that_expects(1, PAGE);
    for length in (8_100..11_100).step_by(7).chain([100, MAX_PAGE_BYTES, PAGE, MAX_PAGE_BYTES + 1]) {
        let call = pull(&mut network, 1, 0, MAX_PAGE_BYTES + 1).0;
        serve(&mut network, &[call], &[length], Duration::ZERO);
        assert!(network.finish(call) == Ok(page(0, length)), "{length}");
        network.sent.clear();
    }
    assert!(counters(&network).pages_received > 400);
    network.assert_nothing_is_left();
}

#[test]
fn a_page_is_gathered_from_its_pieces() {
    let mut network = network_that_expects(1, 50_000);
    let (call, whole) = (pull(&mut network, 1, 0, 0).0, page(0, 50_000));
    network.run_until(network.now + MS, |it| !it.executed.is_empty());
    let pieces = [0..1, 1..1, 1..20_000, 20_000..49_999, 49_999..50_000].map(|range| whole.slice(range));
    network.hosts[1].express.answer(
        network.now,
        network.executed[0].1.id,
        Answer::Response(pieces.into_iter().collect()),
    );
    assert!(network.finish(call) == Ok(whole));
    assert_eq!(counters(&network).pages_received, 1);
}

#[test]
fn a_page_that_is_longer_than_its_buffer_fails_only_its_call() {
    let mut network = network_that_expects(1, PAGE);
    let calls = [pull(&mut network, 1, 0, PAGE).0, pull(&mut network, 1, 1, PAGE).0];
    serve(&mut network, &calls, &[PAGE + 1, PAGE], Duration::ZERO);
    let too_small = Fault::BufferTooSmall { response_bytes: PAGE + 1, buffer_bytes: PAGE };
    assert_eq!(network.finish(calls[0]), Err(Failure::Executed(too_small)));
    assert!(network.finish(calls[1]) == Ok(page(1, PAGE)));
    network.assert_nothing_is_left();
}

/// Rule E4. The pages take the link for 15 ms.
#[test]
fn an_incast_of_pages_fills_the_link_and_keeps_its_queue_short() {
    let mut network = network_that_expects(12, 64_000);
    let began = network.now;
    let lengths = [64_000; 280];
    let calls = Vec::from_iter((0..lengths.len()).map(|at| pull(&mut network, 1 + at % 12, at, 64_000).0));
    for some in calls.chunks(70) {
        serve(&mut network, &some[..1], &lengths, Duration::ZERO);
        let (asked, short) = (network.now, network.call(0, 1, Method::named("short"), payload(100)));
        serve(&mut network, &[short], &lengths, Duration::ZERO);
        assert!(network.ended_at(short) - asked < 400 * US, "{:?}", network.ended_at(short) - asked);
    }
    serve(&mut network, &calls, &lengths, Duration::ZERO);
    assert!(network.now - began < 17 * MS, "{:?}", network.now - began);
    assert_eq!(counters(&network).pages_received, 280);
    network.assert_nothing_is_left();
}

/// Rule E1.
#[test]
fn a_short_page_passes_longer_ones_that_wait() {
    let mut network = network_that_expects(1, 1 << 20);
    let calls = pull_all(&mut network, &[[1 << 20; 8].as_slice(), &[PAGE]].concat(), Duration::ZERO);
    assert!(calls[..8].iter().all(|&long| network.ended_at(calls[8]) < network.ended_at(long)));
    assert_eq!(counters(&network).pages_received, 9);
}

/// Rule E2. Each would hold its credit for 100 ms.
#[test]
fn slow_handlers_hold_no_credit_and_their_pages_do_not_come_unasked() {
    let mut network = network_that_expects(1, 64_000);
    pull_all(&mut network, &[64_000], 100 * MS);
    let began = network.now;
    pull_all(&mut network, &[64_000; 100], 100 * MS);
    assert!(network.now - began < 107 * MS, "{:?}", network.now - began);
    assert_eq!(counters(&network).pages_received, 101);
    assert!(counters(&network).grants_sent >= 101);
    network.assert_nothing_is_left();
}

/// Rule E3.
#[test]
fn a_lost_chunk_is_asked_for_again_by_itself_within_a_few_round_trips() {
    let mut network = network_that_expects(1, 100_000);
    let mut chunks = 0;
    network.script = Box::new(move |packet| {
        chunks += usize::from(packet.priority == Priority::SCHEDULED);
        if chunks == 20 && packet.priority == Priority::SCHEDULED { vec![] } else { on_time() }
    });
    let began = network.now;
    pull_all(&mut network, &[100_000], Duration::ZERO);
    assert!(network.now - began < 200 * US, "{:?}", network.now - began);
    assert_eq!((counters(&network).pages_received, counters(&network).pages_repaired), (1, 1));
    assert!(network.hosts[1].express.counters().page_bytes_sent < 101_500);
}

/// Rules E3 and E5.
#[test]
fn pages_arrive_whole_through_loss_copies_and_reordering() {
    let (mut as_pages, mut repaired, mut in_bulk) = (0, 0, 0);
    for seed in 0..60 {
        let (mut network, mut chance) = (network_that_expects(3, 100_000), fastrand::Rng::with_seed(seed));
        let lengths = Vec::from_iter((0..30).map(|_| 100 + (chance.usize(..300_000) >> chance.u8(..4))));
        let (delay, odds) = (MS * chance.u32(..3), [12, 50, 1_000][seed as usize % 3]);
        network.script = Box::new(move |_| match chance.u32(..odds) {
            0 => vec![],
            1 => vec![US, 50 * US],
            2 => vec![300 * US],
            _ => on_time(),
        });
        pull_all(&mut network, &lengths, delay);
        (as_pages, repaired) =
            (as_pages + counters(&network).pages_received, repaired + counters(&network).pages_repaired);
        in_bulk += count(&network, kind::DATA);
        network.assert_nothing_is_left();
    }
    assert!(as_pages > 100 && repaired > 100 && in_bulk > 100, "CONTROL: {as_pages}, {repaired}, {in_bulk}");
}

/// Rule E3.
#[test]
fn the_bulk_lane_takes_over_a_page_whose_packets_have_become_too_long() {
    let mut network = network_that_expects(1, 100_000);
    network.script = Box::new(|packet| if packet.bytes.len() > 1_300 { vec![] } else { on_time() });
    pull_all(&mut network, &[100_000; 3], Duration::ZERO);
    network.assert_nothing_is_left();
}

/// Rule E5.
#[test]
fn pages_keep_off_a_long_path_and_soon_leave_a_slow_one() {
    let mut far = Network::new(2);
    far.script = Box::new(|_| vec![MS]);
    (0..3).for_each(|_| _ = pull_all(&mut far, &[PAGE], Duration::ZERO));
    assert_eq!(counters(&far).pages_received, 0);

    let mut slow = network_that_expects(1, 64_000);
    slow.port_rate = Rate::from_gbps(0.5);
    (0..40).for_each(|_| _ = pull_all(&mut slow, &[64_000], Duration::ZERO));
    assert!((1..20).contains(&counters(&slow).pages_received), "{}", counters(&slow).pages_received);
}

/// Checks that a pull which leaves 2 ms before that time takes the bulk lane, and that one which leaves then is a page.
fn assert_pages_return_at(network: &mut Network, at: Time) {
    let before = counters(network).pages_received;
    for (at, pages) in [(at - 2 * MS, 0), (at, 1)] {
        network.run(at - network.now);
        pull_all(network, &[1_000_000], Duration::ZERO);
        assert_eq!(counters(network).pages_received, before + pages);
    }
}

/// Rule E5. The pages take the link for 0.2 s.
#[test]
fn a_backlog_of_pages_goes_to_the_scheduler_and_pages_return_after_it() {
    let mut network = network_that_expects(2, 1 << 20);
    // The last pull leaves once the backlog has shown.
    let left_at = network.now + 40 * MS;
    pull_all(&mut network, &[1 << 20; 220], Duration::ZERO);
    let before = counters(&network).pages_received;
    assert!((20..60).contains(&before), "{before}");
    assert!(network.longest_stall < 100 * MS);
    let at = network.now + 3 * (network.now - left_at);
    assert_pages_return_at(&mut network, at);
    network.assert_nothing_is_left();
}

/// Rule E5.
#[test]
fn no_page_has_credit_while_a_shard_arrives() {
    let mut network = network_that_expects(1, PAGE);
    let shard = network.call(1, 0, Method(3), payload(20_000_000));
    network.run(MS);
    pull_all(&mut network, &[PAGE], Duration::ZERO);
    assert!(!network.has_ended(shard) && counters(&network).pages_received == 0);
    assert!(network.finish(shard).is_ok());
    pull_all(&mut network, &[PAGE], Duration::ZERO);
    assert_eq!(counters(&network).pages_received, 1);
}

/// Rule E1.
#[test]
fn a_dead_server_holds_up_the_pages_of_another_only_once() {
    let mut network = network_that_expects(2, 64_000);
    network.hosts[2].frozen = true;
    let began = network.now;
    let calls = Vec::from_iter((0..100).map(|at| pull(&mut network, 2 - at % 2, at, 64_000).0));
    let healthy = Vec::from_iter(calls.into_iter().skip(1).step_by(2));
    serve(&mut network, &healthy, &[64_000; 100], Duration::ZERO);
    assert!(network.now - began < 30 * MS, "{:?}", network.now - began);
    network.assert_nothing_is_left();
}

#[test]
fn a_call_that_is_cancelled_or_loses_its_server_amid_its_page_ends_truly_and_frees_both_ends() {
    for restarts in [false, true] {
        let mut network = network_that_expects(1, MAX_PAGE_BYTES);
        let ((call, handle), (waiting, unsent)) = (pull(&mut network, 1, 0, 0), pull(&mut network, 1, 1, 0));
        network.run_until(network.now + MS, |it| !it.executed.is_empty());
        let (_, request) = network.executed.remove(0);
        network.hosts[1].express.answer(
            network.now,
            request.id,
            Answer::Response(page(0, MAX_PAGE_BYTES).into()),
        );
        network.run(MS);
        network.hosts[0].express.cancel(network.now, unsent);
        assert_eq!(network.finish(waiting), Err(Failure::NotExecuted(Refusal::Cancelled)));
        if restarts {
            network.restart(1)
        } else {
            network.hosts[0].express.cancel(network.now, handle)
        }
        let failure = if restarts {
            Failure::Unknown(Doubt::SessionLost)
        } else {
            Failure::Executed(Fault::Interrupted)
        };
        assert_eq!(network.finish(call), Err(failure));
        network.run(MS);
        assert_eq!(network.hosts[1].express.unfinished_requests(), 0);
        network.assert_nothing_is_left();
    }
}

/// A response whose server can tell when it has been given back.
struct Lent(Bytes, #[expect(dead_code)] Arc<()>);
impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// P22. The first round of each takes the bulk lane, and the second comes as pages.
#[test]
fn a_server_that_lends_from_a_bounded_pool_gets_each_response_back_while_other_calls_wait_for_it() {
    for (pool, calls, is_step) in [(1, 8, true), (4, 12, true), (4, 12, false), (16, 100, true)] {
        let (mut network, lent) = (Network::new(2), Arc::new(()));
        for _ in 0..2 {
            let end = network.now + 200 * MS;
            let new = |network: &Network| network.new_call(1, HOLD, payload(1));
            let calls = match is_step {
                true => network.start_step(0, (0..calls).map(|_| new(&network)).collect()),
                false => Vec::from_iter((0..calls).map(|_| {
                    network.run(100 * US);
                    network.start(0, new(&network)).0
                })),
            };
            while !calls.iter().all(|&call| network.has_ended(call)) {
                assert!(network.now < end, "a pool of {pool} is stuck");
                while Arc::strong_count(&lent) <= pool
                    && let Some((_, request)) = network.executed.pop()
                {
                    let response = Bytes::from_owner(Lent(payload(PAGE), lent.clone()));
                    network.hosts[1].express.answer(
                        network.now,
                        request.id,
                        Answer::Response(response.into()),
                    );
                }
                network.run(100 * US);
            }
            assert!(calls.iter().all(|&call| network.finish(call) == Ok(payload(PAGE))));
            network.run(200 * MS);
        }
        assert!(counters(&network).pages_received > 0);
    }
}

/// Rule E4. A window takes the link for 50 ms or more, so its credit lapses.
#[test]
fn pages_on_a_very_slow_link_are_not_sent_twice_for_long() {
    let mut network = network_that_expects(1, 1_000_000);
    network.port_rate = Rate::from_gbps(0.01);
    let (mut in_pages, mut returns_at) = (Vec::new(), network.now);
    for _ in 0..10 {
        let (before, began) = (counters(&network).page_bytes_received, network.now);
        pull_all(&mut network, &[1_000_000], Duration::ZERO);
        in_pages.push(counters(&network).page_bytes_received - before);
        returns_at = network.now + 3 * (network.now - began);
        network.run(500 * MS);
    }
    assert!(in_pages[0] > 0 && in_pages[1..].iter().all(|&bytes| bytes == 0), "{in_pages:?}");
    network.port_rate = Rate::from_gbps(10.0);
    // Rule E2: the first response at the new rate takes the bulk lane in any case.
    pull_all(&mut network, &[1_000_000], Duration::ZERO);
    assert_pages_return_at(&mut network, returns_at);
    assert_eq!(counters(&network).pages_received, 1);
}

/// The call that has its response may be before or after the one that waits, and in its bundle or not.
#[test]
fn a_lent_response_is_given_back_though_its_acknowledgement_is_lost() {
    for (answered, shares_bundle) in [(0, false), (1, false), (0, true), (1, true)] {
        let (mut network, lent) = (network_that_expects(1, PAGE), Arc::new(()));
        let calls = match shares_bundle {
            true => network.start_step(0, (0..2).map(|_| network.new_call(1, HOLD, payload(1))).collect()),
            false => Vec::from_iter((0..2).map(|_| {
                network.run(100 * US);
                pull(&mut network, 1, 0, PAGE).0
            })),
        };
        network.run(100 * US);
        let response = Answer::Response(Bytes::from_owner(Lent(payload(PAGE), lent.clone())).into());
        network.hosts[1].express.answer(network.now, network.executed[answered].1.id, response);
        network.script = Box::new(|packet| if packet.is_callers { Vec::new() } else { on_time() });
        network.run(5 * MS);
        assert!(network.has_ended(calls[answered]) && Arc::strong_count(&lent) == 2, "CONTROL");
        network.script = Box::new(|_| on_time());
        network.run(200 * MS);
        assert_eq!(Arc::strong_count(&lent), 1, "it is still lent: {answered}, {shares_bundle}");
    }
}

/// Rule D3. A server may reuse a lent response after two seconds, and one that wakes from a pause may still send it. A caller that wakes
/// with it reads its socket before it fires its timers.
#[test]
fn a_response_that_arrives_two_seconds_after_its_call_was_made_is_not_taken() {
    for is_page in [true, false] {
        for (pause, is_taken) in [(1_800 * MS, true), (2_000 * MS, false)] {
            let mut network = if is_page { network_that_expects(1, PAGE) } else { Network::new(2) };
            let is_data = |packet: &Packet| !packet.is_callers && packet.bytes.len() > 500;
            network.script = Box::new(move |packet| if is_data(packet) { Vec::new() } else { on_time() });
            let (call, _) = pull(&mut network, 1, 0, PAGE);
            network.run_until(network.now + 10 * MS, |it| !it.executed.is_empty());
            let response = Answer::Response(payload(PAGE).into());
            network.hosts[1].express.answer(network.now, network.executed[0].1.id, response);
            network.run(MS / 2);
            network.hosts.iter_mut().for_each(|host| host.frozen = true);
            network.run(pause);
            let (now, caller) = (network.now, &mut network.hosts[0]);
            for packet in network.sent.iter().filter(|packet| is_data(packet)) {
                let addresses @ Addresses { from, to } = packet.addresses();
                match to == address(0) {
                    true => caller.express.handle_packet(now, from, to, &packet.bytes),
                    false => caller.bulk.handle_packet(now, addresses, &packet.bytes, false),
                }
            }
            caller.frozen = false;
            assert_eq!(network.finish(call).is_ok(), is_taken, "a page: {is_page}, after {pause:?}");
        }
    }
}

/// A pull gets its credit just after its session has gone stale, and so waits for a welcome. Further calls may join its bundle meanwhile.
#[test]
fn no_page_is_written_to_a_buffer_that_is_not_plain() {
    let mut network = network_that_expects(2, PAGE);
    network.echo(0, 1, 10);
    network.run(740 * MS);
    network.echo(0, 2, 10);
    network.hosts.iter_mut().skip(1).for_each(|host| host.frozen = true);
    (0..40).for_each(|_| _ = pull(&mut network, 2, 0, PAGE));
    network.run(MS);
    let (issued, (plain, _)) = (network.now, pull(&mut network, 1, 0, PAGE));
    network.run(100 * MS);
    let into = Some(Box::new(OneRunAtATime(vec![0; PAGE])) as Box<dyn Buffer>);
    let (other, _) = network.start(0, NewCall { into, issued, ..network.new_call(1, HOLD, Bytes::new()) });
    network.hosts[1].frozen = false;
    serve(&mut network, &[plain, other], &[PAGE], Duration::ZERO);
    assert!([plain, other].into_iter().all(|call| network.finish(call) == Ok(page(0, PAGE))));
    assert_eq!(counters(&network).pages_received, 1);
}
