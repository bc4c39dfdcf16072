//! Calls for many small long messages share their sends (rules G2, G7 and O6).

use super::network::*;
use crate::wire::kind;
use crate::*;

const PAGE: usize = 16_384;

/// Has host 1 answer calls from host 0 with messages of these lengths, all at once. Returns the calls.
fn respond_with(network: &mut Network, lengths: &[usize]) -> Vec<usize> {
    let calls =
        Vec::from_iter((0..lengths.len()).map(|index| network.call(0, 1, HOLD, vec![0; index].into())));
    network.run(5 * MS);
    network.sent.clear();
    for (_, request) in std::mem::take(&mut network.executed).into_iter().filter(|it| it.1.method == HOLD) {
        let index = request.body.len();
        let response = Answer::Response(page(index, lengths[index]).into());
        network.hosts[1].express.answer(network.now, request.id, response);
    }
    calls
}

fn page(index: usize, length: usize) -> bytes::Bytes {
    payload(length + index).slice(index..)
}

fn warm_network() -> Network {
    let mut network = Network::new(2);
    network.echo(0, 1, 20_000_000);
    network
}

#[test]
fn equal_pages_leave_in_convoys_and_draw_no_done_and_few_acks() {
    let mut network = warm_network();
    for (index, call) in respond_with(&mut network, &[PAGE; 100]).into_iter().enumerate() {
        assert!(network.finish(call) == Ok(page(index, PAGE)));
    }
    let of_kind = |kind| network.sent.iter().filter(move |packet| packet.bytes[0] == kind);
    let are_last = Vec::from_iter(of_kind(kind::DATA).map(|packet| packet.bytes.len() < 1_472));
    assert!(are_last.windows(3).any(|three| three == [true; 3]), "no convoy");
    assert_eq!(
        (of_kind(kind::DONE).count(), of_kind(kind::FROM_CALLER).count()),
        (0, 100_usize.div_ceil(16))
    );
    network.run(MS);
    assert!(network.hosts[1].bulk.is_empty(), "the server has let go of them all");
    network.assert_nothing_is_left();
}

#[test]
fn pages_of_equal_and_unequal_lengths_arrive_whole_through_loss_and_copies() {
    for seed in 0..20 {
        let (mut network, mut chance) = (warm_network(), fastrand::Rng::with_seed(seed));
        // The second ends with a full chunk, and the third with one byte.
        let kinds = [PAGE, 64 + 6 * 1_428, 65 + 6 * 1_428, chance.usize(8_193..90_000)];
        let lengths =
            Vec::from_iter((0..20).flat_map(|_| vec![kinds[chance.usize(..4)]; chance.usize(1..8)]));
        let calls = respond_with(&mut network, &lengths);
        network.script = Box::new(move |_| match chance.u8(..100) {
            0 => vec![],
            1 => vec![US, 50 * US],
            _ => on_time(),
        });
        for (index, call) in calls.into_iter().enumerate() {
            assert!(network.finish(call) == Ok(page(index, lengths[index])), "seed {seed}");
        }
        network.assert_nothing_is_left();
    }
}

/// Rule B3. None of them lasts for an interval.
#[test]
fn brief_messages_one_at_a_time_teach_the_receiver_its_link() {
    let mut network = Network::with(2, Config::default());
    network.port_rate = Rate::from_gbps(100.0);
    network.script = Box::new(|_| vec![50 * US]);
    let times = [(); 40].map(|()| {
        let began = network.now;
        network.echo(0, 1, 500_000);
        network.now - began
    });
    assert!(times[39] < times[0] * 3 / 4, "{times:?}");
}

/// Rule G3.
#[test]
fn a_lone_brief_message_is_granted_whole_before_any_of_it_comes() {
    let mut network = Network::new(2);
    network.script = Box::new(|_| vec![200 * US]);
    network.echo(0, 1, 20_000_000);
    let call = respond_with(&mut network, &[300_000])[0];
    assert!(network.finish(call) == Ok(page(0, 300_000)));
    let kinds = Vec::from_iter(network.sent.iter().map(|packet| packet.bytes[0]));
    let is_of = |wanted| move |&kind: &u8| kind == wanted;
    assert!(
        kinds.iter().rposition(is_of(kind::GRANT)).unwrap()
            < kinds.iter().position(is_of(kind::DATA)).unwrap()
    );
}
