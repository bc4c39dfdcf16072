use super::*;

#[test]
fn peers_and_responses_that_have_come_and_gone_leave_no_charge_and_a_bounded_table() {
    let accounting = Arc::new(Accounting::new(&Config::default(), usize::MAX));
    let (mut accounts, memory) = (Accounts::new(accounting.clone(), 0), Bytes::from(vec![0; 110_000]));
    let lasting = accounts.charge_requests(([10, 0, 0, 0], 1).into(), 1, 0);
    for nth in 0..100_000 {
        let peer = (std::net::Ipv4Addr::from_bits(nth as u32), 2).into();
        let answer = accounts
            .charge_requests(peer, 1, 0)
            .settle(Answer::Response(memory.slice(nth..nth + 10_000).into()));
        assert_eq!(accounting.held_bytes(), lasting.bytes + 10_000, "{answer:?}");
    }
    assert!(accounts.by_peer.len().max(accounting.responses.lock().unwrap().len()) < 2 * PRUNE_ABOVE);
    assert_eq!((accounting.held_bytes(), Arc::strong_count(&lasting.account)), (lasting.bytes, 2));
}

#[test]
fn a_gathered_response_counts_once_however_many_callers_get_it_and_another_counts_again() {
    let accounting = Arc::new(Accounting::new(&Config::default(), usize::MAX));
    let (mut accounts, memory) = (Accounts::new(accounting.clone(), 0), Bytes::from(vec![0; 30_000]));
    let mut answer = |pages: [usize; 2]| {
        let pages = pages.into_iter().map(|page| memory.slice(page * 10_000..(page + 1) * 10_000));
        accounts.charge_requests(([10, 0, 0, 0], 1).into(), 1, 0).settle(Answer::Response(pages.collect()))
    };
    let answers = [answer([0, 1]), answer([0, 1]), answer([0, 2])];
    assert_eq!(accounting.held_bytes(), 40_000);
    drop(answers);
    assert_eq!(accounting.held_bytes(), 0);
}
