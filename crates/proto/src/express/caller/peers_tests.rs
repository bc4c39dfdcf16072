use super::*;

const MS: Duration = Duration::from_millis(1);

/// Two peers that never answer, with a token each 10 ms. Returns how many retries each gets in a second.
fn retries(deadlines: [Time; 2], is_lossy: bool) -> [u32; 2] {
    let (mut peers, mut now, mut counts) = (Peers::default(), Time(0) + 5_000 * MS, [0; 2]);
    let keys = [1, 2].map(|port| {
        peers.find_or_add(Callee { address: ([10, 0, 0, 1], port).into(), role: None }, Path::FIRST)
    });
    for (key, deadline) in keys.into_iter().zip(deadlines) {
        (0..200).for_each(|_| peers.push_overdue(now, key, deadline, Overdue::Hello));
        (0..SILENT_AFTER).for_each(|_| peers.end_turn(now, key, true, is_lossy));
        now = now + MS;
    }
    for _ in 0..100 {
        now = now + 10 * MS;
        if let Some(key) = peers.first_silent().filter(|&key| peers.ready_at(key) <= now) {
            peers.pop_overdue(key);
            peers.end_turn(now, key, true, is_lossy);
            counts[usize::from(key == keys[1])] += 1;
        }
    }
    counts
}

/// Rule R5.
#[test]
fn silent_peers_take_turns_whatever_spares_them_the_backoff() {
    assert_eq!(retries([Time::NEVER; 2], true), [50, 50]);
    let [pressed, patient] = retries([Time(0), Time::NEVER], false);
    assert!(pressed > 80 && (7..12).contains(&patient), "{pressed} and {patient}");
}
