//! Runs the attacks without a fuzzer: on the inputs that are kept in `lab/fuzz/kept`, and on some random ones.

use std::path::Path;
use std::{fs, panic};

use crate::express::tests::attacks;

fn withstands(target: &str, attack: fn(&[u8])) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../lab/fuzz/kept").join(target);
    for file in fs::read_dir(folder).expect("the kept inputs are there").map(|entry| entry.unwrap().path()) {
        let bytes = fs::read(&file).unwrap();
        assert!(panic::catch_unwind(|| attack(&bytes)).is_ok(), "{}", file.display());
    }
    for seed in 0..300 {
        let mut bytes = vec![0; seed * 3];
        fastrand::Rng::with_seed(seed as u64).fill(&mut bytes);
        assert!(panic::catch_unwind(|| attack(&bytes)).is_ok(), "seed {seed}");
    }
}

#[test]
fn the_parser_withstands_any_bytes() {
    withstands("parser", super::attack_parser);
}

/// Rules K6, K7, S4 and S6.
#[test]
fn an_endpoint_withstands_an_outsider() {
    withstands("outsider", super::attack_without_key);
}

/// Rules W5 and O2.
#[test]
fn an_endpoint_withstands_a_member_that_follows_no_rules() {
    withstands("insider", super::attack_with_key);
}

#[test]
fn the_express_lane_withstands_an_outsider() {
    withstands("express-outsider", attacks::attack_express_without_key);
}

#[test]
fn the_express_lane_withstands_a_member_that_follows_no_rules() {
    withstands("express-insider", attacks::attack_express_with_key);
}
