//! Attacks on an honest caller and an honest server, by an outsider and by a member (P105, P106, P109 and P110).
//!
//! Whatever the attacker sends, nothing panics, each call between the two succeeds and runs once, and no state is left.

use std::time::Duration;

use fastrand::Rng;

use super::arena::{ATTACKER, Arena, Packet, forge};
use super::world::{CALLER, MS, ONE_WAY, SERVER};

/// From no time at all to long enough for sessions to be forgotten.
fn pause(rng: &mut Rng) -> Duration {
    if rng.u8(..8) == 0 { MS * [3, 40, 800, 31_000, 61_000][rng.usize(..5)] } else { ONE_WAY }
}

/// The outsider overhears the packets that `overhears` picks among those on their way, and all earlier ones between the honest two.
fn attack_without_key(overhears: fn(&Packet) -> bool) {
    for seed in 0..100 {
        println!("seed {seed}");
        let (mut rng, mut arena) = (Rng::with_seed(seed), Arena::new(seed));
        for _ in 0..100 {
            if rng.u8(..4) == 0 {
                arena.step(&mut rng, SERVER);
            }
            arena.run(pause(&mut rng));
            // Forgeries of the packets that are on their way overtake them.
            let old = rng.choice(&arena.overheard);
            for packet in Vec::from_iter(arena.packets.iter().filter(|it| overhears(it)).chain(old).cloned())
            {
                (0..rng.u8(..4)).for_each(|_| arena.packets.push_front(forge(&mut rng, packet.clone())));
            }
        }
        arena.check();
    }
}

#[test]
fn an_outsider_neither_fails_a_call_nor_runs_one_again() {
    attack_without_key(|packet| packet.from != ATTACKER && packet.to != ATTACKER);
}

/// Its copy of a hello draws a welcome with its own address's token. A caller that believes it has its answers sent there.
#[test]
fn an_outsider_that_relays_its_own_welcome_fails_no_call() {
    attack_without_key(|packet| packet.from != ATTACKER);
}

#[test]
fn a_member_harms_only_its_own_calls() {
    let (mut members_runs, mut members_answers) = (0, 0);
    for seed in 0..100 {
        println!("seed {seed}");
        let (mut rng, mut arena, mut latest) = (Rng::with_seed(seed), Arena::new(!seed), None);
        for _ in 0..500 {
            let (now, member) = (arena.now, &mut arena.member);
            let (to, packet) = match rng.u8(..40) {
                0 => {
                    let parameters = member.parameters();
                    (SERVER, Some(member.hello(parameters)))
                }
                1..14 => (SERVER, member.attack_server(now)),
                14..24 => (CALLER, member.attack_caller(now)),
                action => {
                    match (action, latest.clone()) {
                        (24..27, _) => _ = arena.step(&mut rng, SERVER),
                        (27, Some::<Vec<_>>(step)) => {
                            let count = if rng.bool() { 1 } else { step.len() };
                            step[..count].iter().for_each(|&call| arena.caller.cancel(now, call));
                        }
                        (27..32, _) => latest = Some(arena.step(&mut rng, ATTACKER)),
                        _ => arena.run(pause(&mut rng)),
                    }
                    continue;
                }
            };
            arena.inject(to, packet);
        }
        members_runs += arena.members_runs;
        members_answers += arena.caller.counters().calls_executed;
        arena.check();
    }
    assert!(
        members_runs > 1_000 && members_answers > 100,
        "its frames got nowhere: {members_runs}, {members_answers}"
    );
}
