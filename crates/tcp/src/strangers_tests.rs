use std::net::Ipv4Addr;

use super::*;

const COST: Duration = Duration::from_millis(2);

/// Has `addresses` fail in turn, ten thousand times a second for a minute. Returns the share of a core that they got.
fn flood(addresses: u32, mut meanwhile: impl FnMut(&mut Strangers, Instant)) -> f64 {
    let start = Instant::now();
    let (mut strangers, mut spent) = (Strangers::new(start), Duration::ZERO);
    for nth in 0..600_000 {
        let (now, from) = (start + Duration::from_micros(100) * nth, Ipv4Addr::from(nth % addresses).into());
        if strangers.admit(now, from) {
            strangers.on_failure(now, from, COST);
            spent += COST;
        }
        meanwhile(&mut strangers, now);
    }
    spent.as_secs_f64() / 60.0
}

#[test]
fn one_address_gets_a_tenth_of_a_core() {
    assert!((0.09..0.12).contains(&flood(1, |_, _| ())));
}

#[test]
fn a_hundred_addresses_get_little_over_a_quarter() {
    let share = flood(100, |_, _| ());
    assert!(share < 0.3, "{share}");
}

#[test]
fn a_member_is_always_let_in_beside_a_flood_however_often_it_comes() {
    let member = Ipv4Addr::BROADCAST.into();
    flood(1_000, |strangers, now| {
        assert!(strangers.admit(now, member));
        strangers.on_success(member);
    });
}

#[test]
fn an_address_is_let_in_within_a_second_of_its_last_failure() {
    let (now, from) = (Instant::now(), Ipv4Addr::LOCALHOST.into());
    let mut strangers = Strangers::new(now);
    assert!(strangers.admit(now, from));
    strangers.on_failure(now, from, Duration::from_secs(100));
    assert!(!strangers.admit(now, from));
    assert!(strangers.admit(now + BARRED_FOR, from));
}
