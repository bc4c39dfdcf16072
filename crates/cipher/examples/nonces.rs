//! Times the ciphers that would not repeat a nonce in two restored snapshots, against today's. Prints nanoseconds a packet.
#![allow(unsafe_code)]

use std::hint::black_box;
use std::time::Instant;

use aws_lc_rs::aead::{AES_128_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use lanebreak_cipher::{Aegis, Width};

fn rdrand() -> u64 {
    let mut word = 0;
    // SAFETY: `main` has checked for the instruction.
    while unsafe { std::arch::x86_64::_rdrand64_step(&mut word) } == 0 {}
    word
}

/// The median of nine runs.
fn time(mut packet: impl FnMut(u64)) -> f64 {
    const PACKETS: u64 = 90_000;
    let mut runs = [(); 9].map(|()| {
        let began = Instant::now();
        (0..PACKETS).for_each(&mut packet);
        began.elapsed().as_nanos() as f64 / PACKETS as f64
    });
    runs.sort_by(f64::total_cmp);
    runs[4]
}

fn main() {
    assert!(is_x86_feature_detected!("rdrand"));
    let (key, header) = ([7; 16], [1; 25]);
    let siv = LessSafeKey::new(UnboundKey::new(&AES_128_GCM_SIV, &key).unwrap());
    println!("bytes | seal: today, rdrand 64, rdrand 128, rdrand 128 a send, GCM-SIV | open: today, GCM-SIV");
    for (bytes, width, batch) in [
        (150, Width::Narrow, 1),
        (1_431, Width::Narrow, 6),
        (1_436, Width::best(), 44),
        (8_936, Width::best(), 7),
    ] {
        let (plain, mut out) = (vec![3; bytes], vec![0; bytes + 16]);
        let mut aegis = |nonce: u128| {
            black_box(Aegis::new(width, &key, nonce.to_be_bytes()).seal(
                &header,
                black_box(&plain),
                &mut out[..bytes],
            ));
        };
        let (draw, mut salt) = (|| u128::from(rdrand()) << 64 | u128::from(rdrand()), 0);
        let today = time(|number| aegis(number.into()));
        let half = time(|number| aegis(u128::from(rdrand()) << 64 | u128::from(number)));
        let whole = time(|_| aegis(draw()));
        let by_send = time(|number| {
            salt = if number % batch == 0 { draw() } else { salt };
            aegis(salt ^ u128::from(number));
        });
        let nonce = || Nonce::assume_unique_for_key([0; 12]);
        let siv_seal = time(|_| {
            out[..bytes].copy_from_slice(black_box(&plain));
            _ = black_box(
                siv.seal_in_place_separate_tag(nonce(), Aad::from(header), &mut out[..bytes]).unwrap(),
            );
        });
        let mut sealed = plain.clone();
        siv.seal_in_place_append_tag(nonce(), Aad::from(header), &mut sealed).unwrap();
        let siv_open = time(|_| {
            out.copy_from_slice(black_box(&sealed));
            black_box(siv.open_in_place(nonce(), Aad::from(header), &mut out).unwrap());
        });
        let tag = Aegis::new(width, &key, [0; 16]).seal(&header, &plain, &mut sealed[..bytes]);
        let open = time(|_| {
            assert!(Aegis::new(width, &key, [0; 16]).open(
                &header,
                black_box(&sealed[..bytes]),
                &tag,
                &mut out[..bytes]
            ))
        });
        println!(
            "{bytes} {width:?} | {today:.0} {half:.0} {whole:.0} {by_send:.0} {siv_seal:.0} | {open:.0} {siv_open:.0}"
        );
    }
}
