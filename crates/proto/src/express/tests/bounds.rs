//! What a member can make a server queue, keep and do by frames that no honest caller would send just so (rules W7, O2 to O7 and S4).

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use fastrand::Rng;
use zerocopy::IntoBytes;

use super::arena::ATTACKER;
use super::member::{Member, encode, seal};
use super::world::{MS, SECOND, SERVER};
use crate::express::Accepted;
use crate::express::block::{Extent, long_request, put_request, take_answer};
use crate::express::server::{Acceptor, Answer, Server, Work};
use crate::handoff::{Leg, MessageId, Report, ToExpress};
use crate::units::Seq;
use crate::wire::bundle::Mask;
use crate::wire::bundle::{Echo, Frame, Piece, Says, Try};
use crate::wire::fields::{Gap, Stamp};
use crate::wire::handshake::Hello;
use crate::wire::{Sealed, SessionHeader, kind};
use crate::{Config, Key, Keys, MAX_TIMEOUT, Method, Read, Sends, Time, Verdict};

/// A server that has the least memory that any has, 64 MiB, of which a lone channel may hold a quarter.
const SHARE_BYTES: usize = 16 << 20;
const ONE: Mask = Mask(1);

struct Rig {
    now: Time,
    /// How long each packet has lain in the socket.
    waited: Duration,
    servers: Vec<Server>,
    member: Member,
    /// The member's channel that is in use, and its shard.
    channel: usize,
    shard: usize,
    work: Work,
    keys: Keys,
}

impl Rig {
    fn new() -> Self {
        let (keys, config) = (Keys::from(Key::generate()), Config { memory_bytes: 0, ..Config::default() });
        let acceptor = Acceptor::new(config, keys.clone(), [3; 32], Vec::new());
        let servers = Vec::from_iter((0..8).map(|index| Server::new(acceptor.clone(), index)));
        let (member, (waited, channel, shard, work)) =
            (Member::new(Rng::with_seed(0), keys.clone()), Default::default());
        let mut rig = Self { now: Time(0) + SECOND, waited, servers, member, channel, shard, work, keys };
        rig.open_session();
        rig
    }

    fn server(&mut self) -> &mut Server {
        &mut self.servers[self.shard]
    }

    fn hello(&mut self) {
        let hello = self.member.hello(Config::default().parameters_for(SERVER));
        self.inject(&hello);
    }

    fn open_session(&mut self) {
        self.hello();
        self.hear();
        self.channel = self.member.calling.len() - 2;
    }

    fn inject(&mut self, packet: &[u8]) {
        self.servers[self.shard].handle_packet(self.now, self.waited, (ATTACKER, SERVER), packet);
    }

    fn say(&mut self, first: u64, mask: Mask, says: Says) {
        self.say_with(Frame { first: Seq(first), mask, says }, &[]);
    }

    /// Returns the packet.
    fn say_with(&mut self, frame: Frame, data: &[u8]) -> Vec<u8> {
        let packet = seal(&mut self.member.calling[self.channel], &encode(frame, data));
        self.inject(&packet);
        self.servers[self.shard].settle(self.now, Read::Skipped, &mut self.work);
        packet
    }

    fn try_for(&self, time_left: Duration) -> Try {
        let (stamp, floor, round_trip, is_copy, is_idempotent) = Default::default();
        Try { stamp, floor, time_left, start_by: self.now + time_left, round_trip, is_copy, is_idempotent }
    }

    /// Sends a bundle of empty requests, each of which may be urgent.
    fn request_with(&mut self, first: u64, urgent: &[bool], this_try: Try) -> Vec<u8> {
        let mut block = BytesMut::new();
        for &is_urgent in urgent {
            put_request(&mut block, Some(Method(1)), (false, is_urgent), &Bytes::new().into());
        }
        let says = Says::Requests(this_try, Piece { block_bytes: block.len(), offset: 0 });
        self.say_with(Frame { first: Seq(first), mask: (0..urgent.len()).collect(), says }, &block)
    }

    fn request(&mut self, first: u64) -> Vec<u8> {
        self.request_with(first, &[false], self.try_for(MAX_TIMEOUT))
    }

    /// Sends the first byte of a block that never becomes whole.
    fn begin_block(&mut self, first: u64) {
        let says = Says::Requests(self.try_for(MAX_TIMEOUT), Piece { block_bytes: 16_000, offset: 0 });
        self.say_with(Frame { first: Seq(first), mask: ONE, says }, &[1]);
    }

    /// Answers all that has been accepted, and returns how many calls that was.
    fn answer(&mut self, bytes: usize, queued: Duration) -> usize {
        let (accepted, response) = (std::mem::take(&mut self.work.accepted), Bytes::from(vec![7; bytes]));
        let answer = |bundle: &Accepted| {
            let answer = |index| (index, Answer::Response(response.clone().into()));
            let mut answers = Vec::from_iter(bundle.requests().map(|request| answer(request.index)));
            self.servers[self.shard].answer(self.now, bundle.id, queued, &mut answers);
            answers.len()
        };
        accepted.iter().map(answer).sum()
    }

    /// Lets the server send all that it has queued. Returns the frames for the channel in use, with their data.
    fn hear(&mut self) -> Vec<(Frame, Vec<u8>)> {
        let (mut frames, mut sends, mut has_more, mut scratch) =
            (Vec::new(), Sends::default(), true, [0; 9_216]);
        while has_more {
            has_more = self.servers[self.shard].seal(self.now, &mut sends);
            for packet in sends.drain().flat_map(|(transmit, bytes)| bytes.chunks(transmit.segment_bytes)) {
                if packet[0] != kind::FROM_SERVER {
                    self.member.handle_packet(self.now, packet);
                    continue;
                }
                let (packet, channel) =
                    (Sealed::<SessionHeader>::parse(packet).unwrap(), &mut self.member.calling[self.channel]);
                if packet.header.session.get() == channel.id.0 {
                    let mut body = channel.open(&packet, &mut scratch).expect("its number is new");
                    frames.extend(
                        std::iter::from_fn(|| Frame::read(&mut body).unwrap())
                            .map(|(frame, data)| (frame, data.to_vec())),
                    );
                }
            }
        }
        frames
    }

    fn hear_bytes(&mut self) -> usize {
        self.hear().iter().map(|(_, data)| data.len()).sum()
    }

    fn hear_echoes(&mut self) -> Vec<Echo> {
        let echo = |(frame, _): (Frame, _)| match frame.says {
            Says::Answers(echo, _) | Says::Status { echo, .. } => Some(echo),
            _ => None,
        };
        self.hear().into_iter().filter_map(echo).collect()
    }

    /// Returns how often the server was woken.
    fn run(&mut self, time: Duration) -> usize {
        let (end, mut wakings) = (self.now + time, 0);
        while let Some(at) = Some(self.server().poll_timeout()).filter(|&at| at <= end) {
            (self.now, wakings) = (self.now.max(at), wakings + 1);
            self.servers[self.shard].settle(self.now, Read::Emptied(self.now), &mut self.work);
        }
        self.now = end;
        wakings
    }

    fn assert_nothing_is_left(mut self) {
        for shard in 0..self.servers.len() {
            self.shard = shard;
            self.run(70 * SECOND);
        }
        assert!(self.servers.iter().all(Server::is_empty));
    }
}

fn is_overloaded((frame, data): &(Frame, Vec<u8>)) -> bool {
    matches!(frame.says, Says::Answers(..))
        && matches!(take_answer(&mut &data[..]), Ok(Answer::Verdict(Verdict::Overloaded { .. })))
}

#[test]
fn however_often_a_response_is_asked_for_one_copy_of_it_waits() {
    let mut rig = Rig::new();
    (0..10).for_each(|first| _ = rig.request(first));
    rig.answer(8_000, Duration::ZERO);
    rig.hear();
    for _ in 0..2 {
        for first in (0..10).cycle().take(2_000) {
            rig.say(first, ONE, Says::Fetch(Stamp::default(), Gap::ALL));
            rig.run(MS / 50);
        }
        assert_eq!(rig.hear_bytes() / 80_000, 1);
    }
    rig.assert_nothing_is_left();
}

/// The rising floor frees each bundle, so only the outbox holds its response.
#[test]
fn a_channel_that_asks_faster_than_it_can_be_answered_fills_only_its_own_share_of_the_outbox() {
    for (bytes, heard) in [(8_000, 0), (8_000, 1), (0, 1)] {
        let mut rig = Rig::new();
        for first in 0..40_000 {
            rig.request_with(first, &[false], Try { floor: Seq(first), ..rig.try_for(SECOND) });
            rig.answer(bytes, Duration::ZERO);
        }
        rig.channel = 1;
        rig.request(0);
        rig.answer(8_000, Duration::ZERO);
        rig.channel = heard;
        assert!([4_000_000..5_000_000, 8_000..8_100][heard].contains(&rig.hear_bytes()));
        rig.assert_nothing_is_left();
    }
}

#[test]
fn answers_that_come_long_after_their_requests_were_let_in_stay_within_the_limit() {
    let mut rig = Rig::new();
    (0..5_000).for_each(|first| _ = rig.request(first));
    assert_eq!(rig.answer(8_000, Duration::ZERO), 5_000);
    assert!(rig.server().holds().abs_diff(SHARE_BYTES) < 1 << 20, "{}", rig.server().holds());
    rig.assert_nothing_is_left();
}

#[test]
fn the_shards_share_one_limit_and_many_greedy_channels_leave_room_for_a_newcomer() {
    let mut rig = Rig::new();
    for shard in (0..8).cycle().take(16) {
        rig.shard = shard;
        rig.open_session();
        (0..2_000).for_each(|first| rig.begin_block(first));
    }
    let held: usize = rig.servers.iter().map(Server::holds).sum();
    assert!((3 * SHARE_BYTES..4 * SHARE_BYTES).contains(&held), "{held}");
    rig.open_session();
    rig.request(0);
    assert_eq!(rig.work.accepted.len(), 1);
    rig.assert_nothing_is_left();
}

#[test]
fn a_full_channel_takes_urgent_calls_and_says_of_the_others_that_they_did_not_run() {
    let mut rig = Rig::new();
    let mut first = 0;
    while rig.work.accepted.len() as u64 == first {
        rig.request(first);
        first += 1;
    }
    rig.work.accepted.clear();
    rig.hear();
    rig.request_with(first, &[false, true, false], rig.try_for(SECOND));
    let refused = rig.hear();
    assert!(refused.iter().all(is_overloaded) && refused[0].0.mask == Mask(0b101));
    assert_eq!(Vec::from_iter(rig.work.accepted[0].requests().map(|it| it.index)), [1]);
    rig.assert_nothing_is_left();
}

#[test]
fn a_channel_with_no_room_for_a_verdict_is_told_it_once_and_the_call_never_runs() {
    let mut rig = Rig::new();
    (0..2_000).for_each(|first| rig.begin_block(first));
    rig.hear();
    let held = rig.server().holds();
    rig.request_with(2_000, &[true], rig.try_for(SECOND));
    assert!(matches!(&rig.hear()[..], [verdict] if is_overloaded(verdict)) && rig.server().holds() == held);
    rig.say(0, Mask::NONE, Says::Ack { end: Seq(2_000) });
    rig.request(2_000);
    assert!(rig.work.accepted.is_empty() && rig.server().holds() < 100_000);
    rig.assert_nothing_is_left();
}

#[test]
fn handlers_that_outlive_their_bundles_count_until_they_have_answered() {
    let mut rig = Rig::new();
    for first in (0..100_000).step_by(32) {
        rig.request_with(first, &[false; 32], Try { floor: Seq(first), ..rig.try_for(SECOND) });
    }
    rig.run(3 * SECOND);
    assert!(rig.server().holds() > SHARE_BYTES / 2 && rig.server().unfinished_requests() == 0);
    assert!(rig.answer(0, Duration::ZERO) < 60_000);
    assert_eq!(rig.server().holds(), 0);
    rig.assert_nothing_is_left();
}

#[test]
fn gaps_count_against_the_limit_and_close_when_their_calls_are_over() {
    let mut rig = Rig::new();
    (0..4_000).for_each(|nth| rig.say(2 * nth, Mask::NONE, Says::Ack { end: Seq(2 * nth + 1) }));
    assert!(rig.server().holds() >= 4_000 * 16);
    rig.run(6 * SECOND);
    rig.request(4_001);
    assert_eq!((rig.server().holds(), rig.work.accepted.len()), (0, 0));
    rig.assert_nothing_is_left();
}

/// Each copy is in a packet of its own, so the replay window is no help. The longer wait makes the channel dormant.
#[test]
fn a_number_runs_once_whether_its_bundle_is_kept_swept_acknowledged_cancelled_or_below_the_floor() {
    for wait in [MS, 10 * SECOND] {
        let mut rig = Rig::new();
        rig.request(0);
        rig.say(1, Mask::NONE, Says::Ack { end: Seq(2) });
        rig.say(2, ONE, Says::Cancel(Stamp::default()));
        for (last, runs) in [(2, 1), (4, 1)] {
            assert_eq!(rig.answer(0, Duration::ZERO), runs);
            rig.hear();
            rig.run(wait);
            (0..=last).for_each(|first| _ = rig.request(first));
            assert_eq!(rig.answer(0, Duration::ZERO), 0);
            rig.request_with(4, &[false], Try { floor: Seq(4), ..rig.try_for(SECOND) });
        }
        rig.assert_nothing_is_left();
    }
}

#[test]
fn a_channel_that_has_slept_takes_no_old_packet_and_repeats_no_nonce() {
    let mut rig = Rig::new();
    for first in 0..3 {
        let packet = rig.request(first);
        assert_eq!((rig.answer(5, Duration::ZERO), rig.hear().len()), (1, 1));
        rig.run(10 * SECOND);
        rig.inject(&packet);
        assert_eq!(rig.server().counters().dropped_replayed, first + 1);
        rig.run(10 * SECOND);
    }
    rig.assert_nothing_is_left();
}

#[test]
fn a_request_that_is_whole_only_after_its_deadline_is_not_run() {
    for (delay, runs) in [(11 * MS, 0), (9 * MS, 1)] {
        let (mut rig, mut block) = (Rig::new(), BytesMut::new());
        put_request(&mut block, Some(Method(1)), (false, false), &Bytes::new().into());
        let this_try = rig.try_for(10 * MS);
        for (offset, data) in [(0, &block[..5]), (5, &block[5..])] {
            let says = Says::Requests(this_try, Piece { block_bytes: block.len(), offset });
            rig.say_with(Frame { first: Seq(0), mask: ONE, says }, data);
            rig.run(delay);
        }
        assert_eq!(rig.work.accepted.len(), runs);
    }
}

/// No floor or ack covers these calls, so their answers are kept until their deadlines.
#[test]
fn calls_that_have_been_answered_do_not_wake_their_server_one_by_one() {
    let mut rig = Rig::new();
    for first in 0..30 {
        rig.request(first);
        rig.answer(0, Duration::ZERO);
        rig.hear();
        rig.run(30 * MS);
    }
    assert!(rig.run(10 * SECOND) <= 3 && rig.server().holds() == 0);
}

#[test]
fn a_flood_of_hellos_is_bounded_and_displaces_no_session_in_use() {
    let mut rig = Rig::new();
    rig.request(0);
    (0..40_000).for_each(|_| rig.hello());
    assert_eq!(
        (rig.server().counters().sessions_opened, rig.server().acceptor().sessions()),
        (40_001, 16_384 + 1)
    );
    rig.request(1);
    assert_eq!(rig.work.accepted.len(), 2);
    rig.assert_nothing_is_left();
}

#[test]
fn an_echo_says_how_long_its_frame_lay_in_the_socket_before_its_handler_and_in_the_outbox() {
    let (mut rig, times) = (Rig::new(), |echo: &Echo| [echo.waited, echo.queued, echo.held]);
    rig.waited = 3 * MS;
    rig.request(0);
    rig.run(20 * MS);
    let first = std::mem::take(&mut rig.work.accepted);
    rig.request(1);
    let second = std::mem::replace(&mut rig.work.accepted, first);
    rig.run(10 * MS);
    rig.answer(0, 25 * MS);
    rig.run(7 * MS);
    assert_eq!(Vec::from_iter(rig.hear_echoes().iter().map(times)), [[3 * MS, 25 * MS, 37 * MS]]);
    // The second call has so far waited less than the first did.
    rig.waited = MS;
    for queued in [17 * MS, 25 * MS] {
        rig.say(1, ONE, Says::Probe(Stamp::default()));
        assert_eq!(Vec::from_iter(rig.hear_echoes().iter().map(times)), [[MS, queued, Duration::ZERO]]);
        rig.run(50 * MS);
    }
    rig.work.accepted = second;
    rig.answer(0, 100 * MS);
    rig.hear();
    rig.say(0, ONE, Says::Probe(Stamp::default()));
    assert_eq!(rig.hear_echoes()[0].queued, 25 * MS, "a copy keeps the wait of its own calls");
}

#[test]
fn probes_that_lay_in_the_socket_with_their_request_are_not_answered() {
    let mut rig = Rig::new();
    rig.waited = 50 * MS;
    rig.request(0);
    for (after, answers) in [(MS, 0), (60 * MS, 1)] {
        rig.run(after);
        rig.say(0, ONE, Says::Probe(Stamp::default()));
        assert_eq!(rig.hear().len(), answers);
    }
}

/// The pool's slabs are soon all pinned by the requests that are kept.
#[test]
fn requests_that_are_kept_pin_few_of_their_blocks() {
    let (mut rig, mut block, mut pinned) = (Rig::new(), BytesMut::new(), 0);
    for bytes in [1, 1_000] {
        put_request(&mut block, Some(Method(1)), (false, false), &Bytes::from(vec![0; bytes]).into());
    }
    let kept = Vec::from_iter((0..20_000).step_by(2).map(|first| {
        let this_try = Try { floor: Seq(first), ..rig.try_for(SECOND) };
        let says = Says::Requests(this_try, Piece { block_bytes: block.len(), offset: 0 });
        rig.say_with(Frame { first: Seq(first), mask: Mask(3), says }, &block);
        let accepted = rig.work.accepted.remove(0);
        let (id, bodies) = (accepted.id, Vec::from_iter(accepted.into_requests().map(|it| it.body)));
        let answers = &mut [0, 1].map(|index| (index, Answer::Verdict(Verdict::Expired)));
        rig.servers[0].answer(rig.now, id, Duration::ZERO, answers);
        pinned += usize::from(!bodies[0].is_unique());
        bodies[0].clone()
    }));
    assert!(kept.len() == 10_000 && pinned * block.len() <= 1 << 20, "{pinned}");
}

#[test]
fn a_probe_gets_a_copy_of_a_small_block_and_only_a_fetch_gets_a_large_one() {
    for (bytes, is_copied) in [(400, true), (600, false), (8_000, false)] {
        let mut rig = Rig::new();
        rig.request(0);
        rig.answer(bytes, Duration::ZERO);
        rig.hear();
        rig.say(0, ONE, Says::Probe(Stamp::default()));
        assert_eq!(rig.hear_bytes() > 0, is_copied, "{bytes} bytes");
        rig.say(0, ONE, Says::Fetch(Stamp::default(), Gap::ALL));
        assert!(rig.hear_bytes() > bytes);
    }
}

#[test]
fn a_long_request_that_is_arriving_runs_after_a_drain_and_not_after_a_close() {
    for closes in [false, true] {
        let mut rig = Rig::new();
        let block = long_request(Method(1), false, (&[0; 64], Extent { length: 50_000, chunk_bytes: 1_428 }));
        let says = Says::Requests(rig.try_for(SECOND), Piece { block_bytes: block.len(), offset: 0 });
        rig.say_with(Frame { first: Seq(0), mask: ONE, says }, &block);
        let (now, id) =
            (rig.now, MessageId { session: rig.member.calling[0].id, seq: Seq(0), leg: Leg::Request });
        rig.server().drain_except(Vec::new());
        assert_eq!(rig.server().unfinished_requests(), 1);
        if closes {
            rig.server().close(now);
            assert!(rig.hear().iter().any(|(frame, _)| (frame.says, frame.first) == (Says::Closed, Seq(0))));
        }
        let report = Report::Received(vec![0; 50_000].into());
        rig.server().handle_report(now, ToExpress { peer: ATTACKER, id, report });
        rig.servers[0].settle(now, Read::Skipped, &mut rig.work);
        assert_eq!(rig.work.accepted.len(), usize::from(!closes));
        rig.assert_nothing_is_left();
    }
}

#[test]
fn a_handler_is_told_the_port_that_its_caller_states() {
    let mut rig = Rig::new();
    let hello = rig.member.hello(Config::default().parameters_for(SERVER));
    let hello =
        Hello { ports: [9_000, 9_001].map(Into::into), ..*Sealed::<Hello>::parse(&hello).unwrap().header };
    rig.inject(&[hello.as_bytes(), &rig.keys.first().sign(hello.as_bytes())].concat());
    rig.hear();
    rig.channel = 2;
    rig.request(0);
    assert_eq!(rig.work.accepted[0].peer, (ATTACKER.ip(), 9_000).into());
}
