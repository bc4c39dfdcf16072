use super::*;

fn fates(fault: Fault, percent: f64, seed: u64) -> Vec<Fate> {
    let (mut faults, mut dice) = (Faults::default(), Dice::new(seed));
    faults.set(fault, percent);
    (0..100_000).map(|_| faults.judge(&mut dice)).collect()
}

const UNHARMED: Fate = Fate::Passed { duplicated: false, delay_ns: 0, flip: None };

fn only_fault_in(fate: Fate) -> Fault {
    match fate {
        Fate::Isolated => Fault::Isolate,
        Fate::Lost => Fault::Loss,
        Fate::Passed { duplicated: true, delay_ns: 0, flip: None } => Fault::Duplicate,
        Fate::Passed { duplicated: false, delay_ns: 1.., flip: None } => Fault::Reorder,
        Fate::Passed { duplicated: false, delay_ns: 0, flip: Some(_) } => Fault::Corrupt,
        Fate::Passed { .. } => panic!("not exactly one fault: {fate:?}"),
    }
}

#[test]
fn each_fault_hits_its_share_of_the_packets_and_does_nothing_else() {
    for fault in Fault::ALL {
        for (percent, expected) in [(0.0, 0..=0), (2.5, 2_300..=2_700), (100.0, 100_000..=100_000)] {
            let harmed: Vec<_> =
                fates(fault, percent, 1).into_iter().filter(|&fate| fate != UNHARMED).collect();
            assert!(expected.contains(&harmed.len()), "{fault:?} at {percent}% hit {}", harmed.len());
            assert!(harmed.into_iter().all(|fate| only_fault_in(fate) == fault));
        }
    }
}

#[test]
fn the_seed_decides_the_fates() {
    assert!(fates(Fault::Reorder, 10.0, 7) == fates(Fault::Reorder, 10.0, 7));
    assert!(fates(Fault::Reorder, 10.0, 7) != fates(Fault::Reorder, 10.0, 8));
}

#[test]
fn corruption_flips_one_bit_anywhere_in_the_payload() {
    let mut reached = [0_u8; 10];
    for fate in fates(Fault::Corrupt, 100.0, 3) {
        let Fate::Passed { flip: Some(flip), .. } = fate else { panic!("{fate:?}") };
        let mut payload = [0_u8; 10];
        flip.apply(&mut payload);
        flip.apply(&mut []);
        assert_eq!(payload.iter().map(|byte| byte.count_ones()).sum::<u32>(), 1);
        reached.iter_mut().zip(payload).for_each(|(reached, byte)| *reached |= byte);
    }
    assert_eq!(reached, [0xff; 10]);
}

#[test]
fn jitter_delays_lone_packets_evenly_from_nothing_to_its_value() {
    let (mut jitter, mut dice, mut tenths) = (Jitter::default(), Dice::new(1), [0; 10]);
    jitter.set(999);
    (0..10_000).for_each(|packet| tenths[jitter.delay_ns(packet * 1_000, &mut dice) as usize / 100] += 1);
    assert!(tenths.iter().all(|count| (880..1_120).contains(count)), "{tenths:?}");
}

#[test]
fn jitter_keeps_close_packets_in_order_and_within_its_value_even_as_it_ends() {
    let (mut jitter, mut dice) = (Jitter::default(), Dice::new(1));
    let delay = |packet: u64| {
        jitter.set(if packet < 10_000 { 50_000 } else { 0 });
        jitter.delay_ns(packet * 100, &mut dice)
    };
    let delays: Vec<_> = (0..11_000).map(delay).collect();
    assert!(delays.iter().all(|&delay_ns| delay_ns <= 50_000));
    assert!(
        delays.iter().zip(0..).map(|(delay_ns, packet)| packet * 100 + delay_ns).is_sorted_by(|a, b| a < b)
    );
    assert!(delays[10_000] > 0 && delays[10_999] == 0);
}
