use std::net::SocketAddr;

use lanebreak::Bytes;
use lanebreak_transfer::EndpointExt;

use crate::MIB;
use crate::hog::{Hog, Trial, zeros};
use crate::support::Site;
use crate::transfer_wire::{METHOD, Verb, header};

const PIECE_BYTES: usize = 2 * MIB;

#[test]
fn no_member_exhausts_a_served_folder() {
    let site = Site::new();
    site.write_random("served/file", PIECE_BYTES);
    Trial {
        site: &site,
        command: "serve served --memory 16MiB",
        // From docs/transfers.md.
        most_bytes: (4 * 16 + 112) * MIB,
        habits: &[
            ("long names", long_names),
            ("drafts left open", |hog| drop(begin(hog, 1))),
            ("empty objects", empty_object),
            ("writes", |hog| on_one_draft(hog, Verb::Write)),
            ("hashes of a draft", |hog| on_one_draft(hog, Verb::HashDraft)),
            ("hashes of an object", |hog| on_the_file(hog, Verb::HashObject)),
            ("long junk", |hog| hog.fire(METHOD, &[], zeros(7 * MIB))),
        ],
        readers: &[("reads", |hog| on_the_file(hog, Verb::Read))],
        prepare: |_, _| {},
        other_caller: push_and_pull,
    }
    .run();
}

fn push_and_pull(site: &Site, server: SocketAddr, goes_on: &dyn Fn() -> bool) {
    let client = site.builder().bind("127.0.0.1:0").unwrap();
    for round in (0_u32..).take_while(|_| goes_on()) {
        let object = Bytes::from(vec![round as u8; 300_000]);
        client.push(server, "other", object.clone()).wait().unwrap();
        assert!(client.pull(server, "other").wait().unwrap() == object);
        client.ping(server, "").wait().unwrap();
    }
}

fn long_names(hog: &mut Hog) {
    let name = format!("{}/{}", hog.rng.u64(..), "n".repeat(4_000));
    let (verb, data_bytes) = hog
        .rng
        .choice([(Verb::Begin, 25), (Verb::Write, 0), (Verb::HashDraft, 0), (Verb::Commit, 0)])
        .unwrap();
    hog.fire(METHOD, &header(verb, &[0; 8], 0, &name), zeros(data_bytes));
}

/// A new name, and the ticket for its draft.
fn begin(hog: &mut Hog, length: usize) -> Option<(String, Bytes)> {
    let name = hog.rng.u64(..).to_string();
    let claim = hog.ask(METHOD, header(Verb::Claim, &[0; 8], 0, &name))?.slice(..25);
    let answer = hog.ask(METHOD, [&header(Verb::Begin, &[0; 8], length, &name)[..], &claim].concat())?;
    Some((name, answer.slice(claim.len()..claim.len() + 8)))
}

fn empty_object(hog: &mut Hog) {
    if let Some((name, ticket)) = begin(hog, 0) {
        hog.fire(METHOD, &header(Verb::Commit, &ticket, 0, &name), Bytes::new());
    }
}

/// They all wait for the same lock.
fn on_one_draft(hog: &mut Hog, verb: Verb) {
    let Some((name, ticket)) = begin(hog, PIECE_BYTES) else { return };
    hog.ask(METHOD, [&header(Verb::Write, &ticket, PIECE_BYTES, &name)[..], &zeros(PIECE_BYTES)].concat());
    let data = zeros(if matches!(verb, Verb::Write) { PIECE_BYTES } else { 0 });
    (0..2_000).for_each(|_| hog.fire(METHOD, &header(verb, &ticket, PIECE_BYTES, &name), data.clone()));
}

fn on_the_file(hog: &mut Hog, verb: Verb) {
    let Some(offer) = hog.ask(METHOD, header(Verb::Find, &[0; 8], 0, "file")) else { return };
    (0..2_000).for_each(|_| hog.fire(METHOD, &header(verb, &offer[..8], PIECE_BYTES, "file"), Bytes::new()));
}
