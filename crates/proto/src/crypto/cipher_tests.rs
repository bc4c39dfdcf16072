use super::*;

/// With the key, and for packet 0 the nonce, of the first test vector in RFC 10032.
fn cipher() -> Cipher {
    Cipher {
        key: Some((0x1001_u128 << 112).to_be_bytes()),
        iv: (0x1000_0200_u128 << 96).to_be_bytes(),
        width: Width::Narrow,
    }
}

/// Rule K4. The library picks its code by the processor, so this is worth running on each.
#[test]
fn sealing_gives_what_the_rfc_says() {
    let mut packet = [0; 16 + TRAILER_BYTES];
    cipher().seal((Salt::default(), 0), &mut packet, 0);
    let expected = [0xc1c0e58bd913006feba00f4b3cc3594e_u128, 0xabe0ece80c24868a226a35d16bdae37a];
    assert_eq!(packet, expected.map(u128::to_be_bytes).as_flattened());
}

/// Rule K4. A body is opened in the application's buffer, and decrypted forgeries can give the cipher's state away.
#[test]
fn a_packet_with_any_bit_changed_does_not_open_and_leaves_nothing_decrypted() {
    for cipher in [Width::Narrow, Width::Wide].map(|width| Cipher { width, ..cipher() }) {
        let (ours, other_number, other_salt) = ((Salt([1; 8]), 5), (Salt([1; 8]), 6), (Salt([2; 8]), 5));
        let mut packet = [0; 4 + 40 + TRAILER_BYTES];
        cipher.seal_into(ours, &[7; 4], &[7; 40], &mut packet);
        let open = |number, packet: &[u8]| {
            let (mut body, trailer) = ([1; 40], packet.last_chunk().unwrap());
            (cipher.open(number, &packet[..4], &packet[4..44], trailer, &mut body), body)
        };
        assert_eq!(open(ours, &packet), (true, [7; 40]));
        assert_eq!([other_number, other_salt].map(|it| open(it, &packet)), [(false, [0; 40]); 2]);
        for bit in 0..packet.len() * 8 {
            let mut forged = packet;
            forged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(open(ours, &forged), (false, [0; 40]));
        }
    }
}

/// Rule K5.
#[test]
fn without_a_key_a_packet_with_any_bit_changed_does_not_open() {
    let (cipher, number, mut packet) =
        (Cipher { key: None, ..cipher() }, (Salt::default(), 5), [0; 4 + 40 + TRAILER_BYTES]);
    cipher.seal_into(number, &[7; 4], &[7; 40], &mut packet);
    let opens = |packet: &[u8]| {
        cipher.open(number, &packet[..4], &packet[4..44], packet.last_chunk().unwrap(), &mut [0; 40])
    };
    assert!(opens(&packet));
    for bit in 0..packet.len() * 8 {
        let mut damaged = packet;
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(!opens(&damaged), "bit {bit}");
    }
}
