use zerocopy::{FromZeros, IntoBytes};

use super::*;

const EACH: usize = 8;

/// Every one has the same route, as if all callers had drawn the same partition.
fn hello(number: u16) -> Hello {
    let mut hello = Hello::new_zeroed();
    (hello.preamble.kind, hello.preamble.nonce[0]) = (Route::HELLO, 0x52);
    hello.preamble.nonce[14..].copy_from_slice(&number.to_be_bytes());
    hello
}

fn deal(dealer: &mut Dealer, second: u64, hello: Hello, sessions: [usize; EACH]) -> usize {
    let now = Time(0) + Duration::from_secs(second);
    dealer.deal(now, hello.as_bytes(), EACH, |partition| sessions[partition]).partition(EACH) - EACH
}

#[test]
fn a_rush_of_hellos_is_dealt_evenly_before_any_partition_has_reported_a_session() {
    let (mut dealer, mut dealt) = (Dealer::default(), [0; EACH]);
    (0..20).for_each(|number| dealt[deal(&mut dealer, 0, hello(number), [0; EACH])] += 1);
    assert_eq!(dealt, [3, 3, 3, 3, 2, 2, 2, 2]);
}

#[test]
fn new_sessions_fill_the_partitions_that_have_the_fewest() {
    let mut dealer = Dealer::default();
    let dealt = [0, 1, 2, 3].map(|number| deal(&mut dealer, 0, hello(number), [5, 5, 5, 2, 5, 5, 4, 5]));
    assert_eq!(dealt, [3, 3, 3, 6]);
}

#[test]
fn hellos_that_opened_no_session_soon_stop_counting() {
    let mut dealer = Dealer::default();
    (0..3).for_each(|number| _ = deal(&mut dealer, 0, hello(number), [0; EACH]));
    assert_eq!(deal(&mut dealer, 1, hello(3), [0; EACH]), 0);
}

#[test]
fn a_repeated_hello_goes_where_the_first_went_despite_a_flood_of_others() {
    let mut dealer = Dealer::default();
    assert_eq!(deal(&mut dealer, 0, hello(7), [1, 1, 1, 0, 1, 1, 1, 1]), 3);
    (8..=u16::MAX).for_each(|number| _ = deal(&mut dealer, 1, hello(number), [0; EACH]));
    for second in [2, 60, 120] {
        assert_eq!(deal(&mut dealer, second, hello(7), [0, 0, 0, 9, 0, 0, 0, 0]), 3);
    }
}

#[test]
fn a_hello_that_names_a_session_goes_to_its_partition() {
    for partition in 0..EACH {
        let previous = Route(0x52).served_by(partition as u8, EACH).name(77).0.into();
        assert_eq!(deal(&mut Dealer::default(), 0, Hello { previous, ..hello(0) }, [0; EACH]), partition);
    }
}

#[test]
fn a_dealt_route_keeps_the_callers_partition() {
    for (route, each) in (0..=u8::MAX).flat_map(|route| [1, 2, 4, 8].map(|each| (Route(route), each))) {
        let dealt = route.served_by(each as u8 - 1, each);
        assert_eq!(Destination::Server(dealt).partition(each), 2 * each - 1);
        assert_eq!(Destination::Caller(dealt).partition(16), Destination::Caller(route).partition(16));
    }
}
