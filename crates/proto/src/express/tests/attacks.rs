//! Attacks, each directed by a string of bytes: the targets of `lab/fuzz/` for the express lane alone, which the tests run too.
//!
//! Each panics if the attack did harm. Two bytes seed the details of each act, so a mutation changes one act alone.

use fastrand::Rng;

use super::arena::{ATTACKER, Arena, forge};
use super::member::seal;
use super::world::{CALLER, MS, ONE_WAY, SERVER};
use crate::Config;
use crate::crypto::TRAILER_BYTES;
use crate::tests::hostile::input::Input;
use crate::wire::SessionHeader;

/// The most things that one input may do, so that every run is short.
const MAX_ACTS: usize = 200;

/// A member calls the honest server and serves the honest caller. Their calls to each other all succeed, and nothing runs twice.
pub fn attack_express_with_key(bytes: &[u8]) {
    let (mut input, mut arena, mut latest) = (Input(bytes), Arena::new(0), Vec::new());
    let hello = arena.member.hello(Config::default().parameters_for(SERVER));
    arena.inject(SERVER, Some(hello));
    arena.step(&mut Rng::with_seed(0), ATTACKER);
    arena.run(MS);
    for _ in 0..MAX_ACTS {
        if input.is_spent() {
            break;
        }
        let (act, mut rng) = (input.below(16), rng_of(&mut input));
        let (now, member) = (arena.now, &mut arena.member);
        member.rng = rng.fork();
        let (to, packet) = match act {
            0..4 => (SERVER, member.attack_server(now)),
            4 => (SERVER, member.calling.last_mut().map(|channel| seal(channel, input.bytes()))),
            5..7 => (CALLER, member.attack_caller(now)),
            7 => (CALLER, member.serving.as_mut().map(|channel| seal(channel, input.bytes()))),
            8 => {
                let parameters = member.parameters();
                (SERVER, Some(member.hello(parameters)))
            }
            _ => {
                match act {
                    9 => _ = arena.step(&mut rng, SERVER),
                    10 => latest = arena.step(&mut rng, ATTACKER),
                    11 => rng.choice(&latest).into_iter().for_each(|&call| arena.caller.cancel(now, call)),
                    12 => arena.are_slow ^= true,
                    13 => arena.report(&mut rng),
                    _ => wait(&mut arena, &mut input),
                }
                continue;
            }
        };
        arena.inject(to, packet);
        arena.run(ONE_WAY);
    }
    arena.check();
}

/// An outsider repeats, damages and outruns the packets of the honest two. Their calls all succeed, and run once.
pub fn attack_express_without_key(bytes: &[u8]) {
    let (mut input, mut arena) = (Input(bytes), Arena::new(0));
    for _ in 0..MAX_ACTS {
        if input.is_spent() {
            break;
        }
        let (act, mut rng) = (input.below(8), rng_of(&mut input));
        let packet = match act {
            0..3 => rng.choice(&arena.packets).filter(|it| ![it.from, it.to].contains(&ATTACKER)).cloned(),
            3 => rng.choice(&arena.overheard).cloned(),
            4 => {
                arena.inject([CALLER, SERVER][input.below(2)], Some(input.bytes().into()));
                None
            }
            5 => {
                arena.step(&mut rng, SERVER);
                None
            }
            _ => {
                wait(&mut arena, &mut input);
                None
            }
        };
        // An earlier forgery may have been cut short.
        let packet = packet.filter(|it| it.bytes.len() > size_of::<SessionHeader>() + TRAILER_BYTES);
        packet.into_iter().for_each(|packet| arena.packets.push_front(forge(&mut rng, packet)));
    }
    arena.check();
}

fn rng_of(input: &mut Input<'_>) -> Rng {
    Rng::with_seed(u16::from_be_bytes([input.byte(), input.byte()]).into())
}

/// From one packet's journey to long enough for channels to sleep, and for sessions to be forgotten.
fn wait(arena: &mut Arena, input: &mut Input<'_>) {
    arena.run(input.pick(&[ONE_WAY, ONE_WAY, ONE_WAY, 3 * MS, 40 * MS, 800 * MS, 5_000 * MS, 61_000 * MS]));
}
