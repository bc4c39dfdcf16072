//! How shards get their sessions: keys and roles (rule K8), rejects (F3), held calls (S10), and sharing.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;

use super::fleet::{Fleet, HANG, Token, US, at, key};
use super::hosts::Hosts;
use super::world::{MS, SECOND};
use crate::units::SessionId;
use crate::wire::{Sealed, SessionHeader, kind};
use crate::{Answer, Failure, Keys, NewCall, Refusal, RoleId, Time};

const SERVER: std::net::SocketAddr = at(1, 0);

/// How many sessions our packets have used.
fn sessions_used(fleet: &Fleet) -> usize {
    let ours = fleet.sent.iter().filter(|it| it.from == US && it.bytes[0] == kind::FROM_CALLER);
    let name = |bytes| SessionId(Sealed::<SessionHeader>::parse(bytes).unwrap().header.session.get());
    BTreeSet::from_iter(ours.map(|it| name(&it.bytes).without_route())).len()
}

fn all_call(fleet: &mut Fleet) {
    let calls = Vec::from_iter((0..fleet.node(US).shards.len()).map(|shard| fleet.call(shard, SERVER)));
    calls.into_iter().for_each(|call| assert_eq!(fleet.finish(call).0, Ok(())));
}

fn answer_hanging(fleet: &mut Fleet) {
    for (id, now) in std::mem::take(&mut fleet.log.hanging).into_iter().zip(std::iter::repeat(fleet.now)) {
        fleet.node(SERVER).shards[0].answer(now, id, Answer::Response(Bytes::new().into()));
    }
}

#[test]
fn shards_that_begin_together_send_one_hello_and_so_do_those_that_resume_together() {
    let mut fleet = Fleet::new(8, [SERVER]);
    for round in 1..=3 {
        let began = fleet.now;
        all_call(&mut fleet);
        assert_eq!((fleet.hellos(), sessions_used(&fleet)), (round, 1));
        assert!(fleet.now <= began + MS);
        fleet.run(SECOND);
    }
    fleet.check();
}

#[test]
fn shards_whose_hellos_have_all_waited_for_a_paused_server_share_one_session() {
    let mut fleet = Fleet::new(8, [SERVER]);
    fleet.node(SERVER).is_paused = true;
    (0..8).for_each(|shard| _ = fleet.call(shard, SERVER));
    fleet.run(300 * MS);
    fleet.node(SERVER).is_paused = false;
    all_call(&mut fleet);
    assert_eq!((fleet.log.executed, sessions_used(&fleet)), (16, 1));
    fleet.check();
}

#[test]
fn a_shard_that_always_has_a_call_open_moves_to_the_latest_session() {
    let mut fleet = Fleet::new(2, [SERVER]);
    all_call(&mut fleet);
    // The second shard forgets its channel, and may not open it again.
    for _ in 0..70 {
        fleet.echo(0, SERVER);
        fleet.run(500 * MS);
    }
    let open = fleet.begin(0, NewCall { method: HANG, ..fleet.new_call(SERVER) });
    fleet.run(MS);
    fleet.echo(1, SERVER);
    assert_eq!(sessions_used(&fleet), 2);
    fleet.sent.clear();
    all_call(&mut fleet);
    assert_eq!((fleet.hellos(), sessions_used(&fleet)), (0, 1));
    answer_hanging(&mut fleet);
    assert_eq!(fleet.finish(open).0, Ok(()));
    fleet.check();
}

#[test]
fn a_new_key_takes_the_new_calls_while_an_open_call_finishes_under_the_old() {
    let mut fleet = Fleet::new(1, []);
    fleet.start_with(SERVER, 1, &Keys::from(key(1)).also(key(2)));
    let open = fleet.begin(0, NewCall { method: HANG, ..fleet.new_call(SERVER) });
    fleet.run(MS);
    let unsent = fleet.call(0, SERVER);
    fleet.node(US).shards[0].set_keys(key(2).into());
    assert_eq!(fleet.finish(unsent).0, Ok(()));
    assert_eq!(sessions_used(&fleet), 2);
    answer_hanging(&mut fleet);
    assert_eq!(fleet.finish(open).0, Ok(()));
    fleet.check();
}

#[test]
fn one_roles_wrong_key_is_reported_in_time_and_costs_other_roles_nothing() {
    let mut fleet = Fleet::new(2, [SERVER]);
    let keys = Keys::named([("right", key(1)), ("wrong", key(2))]).unwrap();
    fleet.start_with(US, 2, &keys.for_roles(1, &["wrong".into()], std::iter::empty()));
    for nth in 0..12 {
        let token = Token { role: Some(RoleId(0)), ..fleet.token() };
        let call = fleet.submit((US, nth % 2), fleet.new_call(SERVER), token);
        let (result, took) = fleet.finish(call);
        assert_eq!(result, Err(Failure::NotExecuted(Refusal::KeyMismatch)));
        assert!((250 * MS..300 * MS).contains(&took), "{took:?}");
    }
    fleet.echo(0, SERVER);
    fleet.check();
}

#[test]
fn connecting_runs_nothing_and_spares_the_next_call_its_handshake() {
    let mut fleet = Fleet::new(1, [SERVER]);
    let (token, now) = (fleet.token(), fleet.now);
    fleet.node(US).shards[0].connect_until(now, SERVER, Time::NEVER, token);
    assert_eq!((fleet.finish(token.call).0, fleet.log.executed), (Ok(()), 0));
    fleet.echo(0, SERVER);
    assert_eq!(fleet.hellos(), 1);
    fleet.check();
}

#[test]
fn the_held_calls_of_one_bundle_go_their_own_ways_and_show_nobody_anothers_bytes() {
    let mut fleet = Fleet::default();
    [US, SERVER, at(2, 0)].into_iter().for_each(|it| fleet.start_with(it, 1, &Keys::none()));
    fleet.echo(0, at(2, 0));
    let calls = ["first secret", "second secret", "third secret"].map(|body| {
        let token = Token { looked_up_at: fleet.now, ..fleet.token() };
        fleet.submit((US, 0), NewCall { body: Bytes::from(body).into(), ..fleet.new_call(SERVER) }, token)
    });
    fleet.run(MS);
    let (held, now, gone) = (fleet.log.held.clone(), fleet.now, Refusal::Unresolved("gone".into()));
    assert_eq!((held.len(), fleet.log.executed), (3, 1));
    fleet.node(US).shards[0].release(now, held[0].call, Err(gone.clone()));
    fleet.node(US).shards[0].release(now, held[1].call, Ok(at(2, 0)));
    let ended = [Err(Failure::NotExecuted(gone)), Ok(()), Err(Failure::NotExecuted(Refusal::Expired))];
    assert_eq!(calls.map(|call| fleet.finish(call).0), ended);
    for packet in fleet.sent.iter().filter(|it| it.from == US) {
        let secrets = String::from_utf8_lossy(&packet.bytes).matches("secret").count();
        assert!(secrets <= usize::from(packet.to == at(2, 0)));
    }
    fleet.check();
}

#[test]
fn two_copies_of_a_snapshot_open_different_sessions_if_the_kernel_gives_them_randomness() {
    let handshake = |entropy| {
        let mut fleet = Fleet::default();
        fleet.entropy = entropy;
        [US, SERVER].into_iter().for_each(|it| fleet.start(it));
        fleet.echo(0, SERVER);
        let (hello, request) = (&fleet.sent[0].bytes, &fleet.sent[2].bytes);
        (hello[2..18].to_vec(), Sealed::<SessionHeader>::parse(request).unwrap().header.session.get())
    };
    assert_eq!(handshake(None), handshake(None));
    let [first, second] = [(); 2].map(|()| handshake(Some(|| fastrand::u128(..).to_be_bytes())));
    assert!(first.0 != second.0 && first.1 != second.1);
}

/// Each of the server's records is kept, so a number or a nonce that came again would get no answer.
#[test]
fn a_peer_that_has_slept_goes_on_in_its_channel() {
    let mut fleet = Fleet::new(2, [at(1, 0)]);
    for _ in 0..12 {
        (0..2).for_each(|shard| fleet.echo(shard, at(1, 0)));
        fleet.run(4 * SECOND);
    }
    assert_eq!(fleet.hellos(), 12);
    fleet.check();
}

/// Rule S4.
#[test]
fn hellos_that_have_waited_together_draw_one_welcome_and_a_later_one_draws_another() {
    for lost in [0, 1] {
        let (mut hosts, mut to_lose) = (Hosts::new(2), 0..lost);
        hosts.network =
            Box::new(move |_, to| (to == 0 || to_lose.next().is_none()).then_some(Duration::ZERO));
        hosts.all[0].reads = 0;
        hosts.step(1, &[0]);
        hosts.run(150 * MS);
        hosts.all[0].reads = usize::MAX;
        hosts.run(MS);
        let server = hosts.all[0].express.counters();
        assert!(server.packets_received > 3 && server.packets_sent == 1, "{server:?}");
        hosts.finish();
        assert_eq!(hosts.tally(1..2, 0.0..1.0).succeeded, 1);
    }
}
