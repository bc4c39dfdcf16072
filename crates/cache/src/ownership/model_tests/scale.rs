//! The work of a restart and of an edit in a large cache, counted with no threads and no clock.

use std::cell::Cell;
use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use fastrand::Rng;

use crate::ownership::*;
use crate::wire;

thread_local! {
    /// Every search of a view or a list compares members.
    static COMPARISONS: Cell<u64> = const { Cell::new(0) };
}

impl Ord for Member {
    fn cmp(&self, other: &Self) -> Ordering {
        COMPARISONS.set(COMPARISONS.get() + 1);
        self.0.cmp(&other.0)
    }
}

impl PartialOrd for Member {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Member {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Work {
    calls: u64,
    bytes: u64,
    comparisons: u64,
}

struct Fleet {
    random: Rng,
    now: Duration,
    listed: Vec<Listed>,
    /// Each with the time at which it began.
    servers: BTreeMap<SocketAddr, (Ledger, Duration)>,
    survey: Survey,
}

impl Fleet {
    fn new(count: usize) -> Self {
        let (random, survey) = (Rng::with_seed(count as u64), Survey::new(Origin::Service));
        let mut fleet = Self { random, now: LEASE, listed: Vec::new(), servers: BTreeMap::new(), survey };
        (0..count).for_each(|_| fleet.add());
        fleet.round(false);
        fleet
    }

    fn start(&mut self, address: SocketAddr) {
        let ledger =
            Ledger::new(Run(self.random.u64(..)), Stamp(self.now.as_nanos() as u64), Default::default());
        self.servers.insert(address, (ledger, self.now));
    }

    fn new_address(&mut self) -> Vec<SocketAddr> {
        let address = (Ipv4Addr::from(self.random.u32(..)), 7400).into();
        self.start(address);
        vec![address]
    }

    fn add(&mut self) {
        let listed = Listed { member: Member(self.random.u64(..)), addresses: self.new_address() };
        self.listed.push(listed);
    }

    /// Runs a round that claims, and gives the client's work and the most that one server did.
    fn round(&mut self, mut has_changed: bool) -> [Work; 2] {
        self.now += HEARTBEAT;
        let (mut client, mut servers) = (Work::default(), BTreeMap::<_, Work>::new());
        self.survey.begin_round(Errand { wants_claim: true, missed: Vec::new() });
        COMPARISONS.set(0);
        let agreement = loop {
            self.now += Duration::from_millis(1);
            let (mut replies, mut last_view) = (Vec::new(), None);
            for (address, query) in
                self.survey.ask(self.listed.clone(), std::mem::take(&mut has_changed), self.now)
            {
                let Some((ledger, began)) = self.servers.get_mut(&address) else { continue };
                let (server, query_bytes) = (servers.entry(address).or_default(), wire::encode(&query).len());
                client.comparisons += COMPARISONS.take();
                let (reply, _) = ledger.answer(query, true, self.now - *began);
                server.comparisons += COMPARISONS.take();
                for work in [&mut client, server] {
                    work.calls += 1;
                    work.bytes += (query_bytes + wire::encode(&reply).len()) as u64;
                }
                replies.push((address, reply));
                // Thousands of equal views would not fit in one process.
                let view = &mut ledger.tenure.view;
                last_view.take_if(|last: &mut std::sync::Arc<view::View>| last.digest != view.digest);
                *view = last_view.get_or_insert(view.clone()).clone();
            }
            if let Some(agreement) = self.survey.hear(replies, self.now) {
                break agreement;
            }
        };
        client.comparisons += COMPARISONS.take();
        assert!(agreement.others.is_empty() && agreement.standings.len() == self.listed.len());
        [client, servers.into_values().max_by_key(|it| it.comparisons + it.bytes).unwrap()]
    }
}

/// Returns whether the members have changed.
type Event = fn(&mut Fleet) -> bool;

/// The work of the client and of the busiest server for each event, among `count` servers.
fn measure(count: usize) -> Vec<(String, Work)> {
    let mut fleet = Fleet::new(count);
    let events: [(&str, Event); 6] = [
        ("a heartbeat", |_| false),
        ("a restart", |fleet| (fleet.start(fleet.listed[1].addresses[0]), false).1),
        ("a new client", |fleet| (fleet.survey = Survey::new(Origin::Service), false).1),
        ("a restart at another address", |fleet| {
            fleet.servers.remove(&fleet.listed[2].addresses[0]);
            fleet.listed[2].addresses = fleet.new_address();
            false
        }),
        ("a member that leaves", |fleet| (fleet.listed.remove(3), true).1),
        ("a new member", |fleet| (fleet.add(), true).1),
    ];
    let mut measured = Vec::new();
    for (name, event) in events {
        let has_changed = event(&mut fleet);
        for (who, work) in ["client", "server"].into_iter().zip(fleet.round(has_changed)) {
            println!("{count} servers, {name}, {who}: {work:?}");
            measured.push((format!("{name}, {who}"), work));
        }
    }
    measured
}

fn check(count: usize) {
    const FEW: usize = 64;
    let growth = 1.5 * count as f64 / FEW as f64;
    // A search of a sorted list takes the logarithm of its length.
    let searches = growth * (count as f64).log(FEW as f64);
    for ((event, few), (_, many)) in measure(FEW).into_iter().zip(measure(count)) {
        assert!(many.calls as f64 <= growth * few.calls as f64, "{event}");
        assert!(many.bytes as f64 <= growth * few.bytes as f64, "{event}");
        assert!(many.comparisons as f64 <= searches * few.comparisons as f64, "{event}");
    }
}

#[test]
fn the_work_of_a_restart_or_an_edit_grows_no_faster_than_the_servers() {
    check(640);
}

#[test]
fn the_last_edit_of_a_roll_that_never_rests_costs_no_more_than_the_first() {
    let mut fleet = Fleet::new(64);
    let mut replace_one = || {
        fleet.servers.remove(&fleet.listed.remove(0).addresses[0]);
        fleet.add();
        fleet.round(true)[0].bytes
    };
    let bytes = Vec::from_iter((0..64).map(|_| replace_one()));
    // By then a handover has passed.
    let (early, late) = (bytes[8], bytes[63]);
    let bug = "bug-a-caches-edits-grow-dearer-in-a-roll-that-never-rests";
    lanebreak_test_support::expect_excess(bug, "bytes for the last edit", late, early * 3 / 2..=8 * early);
}

#[test]
#[ignore = "takes a minute"]
fn that_holds_up_to_the_most_servers() {
    [2_400, MAX_SERVERS].into_iter().for_each(check);
}
