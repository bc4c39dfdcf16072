//! Once, and the truth of "not executed", while servers come and go and the network repeats and holds packets (rules S8 and O1).

use std::collections::BTreeMap;

use super::network::*;
use crate::*;

#[test]
fn no_call_runs_twice_or_after_it_was_called_not_executed_however_servers_replace_each_other() {
    let (mut moved, mut refused) = (0, 0);
    for seed in 0..400 {
        let (mut network, mut random) = (Network::new(2), fastrand::Rng::with_seed(seed));
        let mut fates = random.fork();
        network.script = Box::new(move |_| {
            let copies = [0, 1, 1, 1, 1, 1, 2, 3][fates.usize(..8)];
            (0..copies).map(|_| [0, 0, 1, 5, 300][fates.usize(..5)] * fates.u32(..1_000) * US).collect()
        });
        let (mut other, mut calls) = (network.incarnate(key(1).into()), Vec::new());
        for number in 0..150_u32 {
            let mut body = number.to_be_bytes().to_vec();
            body.resize([4, 4, 3_000, 20_000][random.usize(..4)], 0);
            let method = if random.u8(..10) == 0 { HOLD } else { ECHO };
            let call = NewCall { one_way: random.u8(..10) == 0, ..network.new_call(1, method, body.into()) };
            calls.push(network.start(0, call));
            network.run([0, 15, 2_000, 30_000][random.usize(..4)] * US);
            match random.u8(..40) {
                0..3 => network.restart(1),
                // The address moves between two machines whose servers both stay alive.
                3 => std::mem::swap(&mut network.hosts[1], &mut other),
                4 => {
                    network.hosts[1].express.close(network.now);
                    network.run(random.u32(..3_000) * US);
                    network.restart(1);
                }
                5 => network.hosts[0].express.cancel(network.now, calls[random.usize(..calls.len())].1),
                _ => {}
            }
        }
        network.run(3_000 * MS);
        let mut runs = BTreeMap::<_, u32>::new();
        for (_, request) in &network.executed {
            *runs.entry(request.body.slice(..4)).or_default() += 1;
        }
        for (number, (call, _)) in (0_u32..).zip(calls) {
            let allowed = match network.finish(call) {
                Err(Failure::NotExecuted(_)) => 0..=0,
                Err(Failure::Unknown(_)) => 0..=1,
                _ => 1..=1,
            };
            refused += usize::from(*allowed.end() == 0);
            let runs = runs.get(&number.to_be_bytes()[..]).copied().unwrap_or(0);
            assert!(allowed.contains(&runs), "seed {seed}: call {number} ran {runs} times");
        }
        moved += network.hosts[0].express.counters().calls_moved;
    }
    assert!(moved > 1_000 && refused > 100, "{moved} calls were moved, and {refused} not executed");
}
