use std::net::SocketAddr;

use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};

use super::*;

#[global_allocator]
static ALLOCATOR: &StatsAlloc<std::alloc::System> = &INSTRUMENTED_SYSTEM;

fn peer(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

/// Returns how many entries made way at each go.
fn insert(store: &mut Store, entry: Box<Entry>) -> Vec<usize> {
    let (mut unstored, mut slices) = (Some(entry), Vec::new());
    while let Some(entry) = unstored {
        let mut evicted = Vec::new();
        unstored = store.insert(entry, &mut evicted).unwrap();
        slices.push(evicted.len());
    }
    slices
}

#[test]
fn a_large_value_evicts_small_ones_in_slices_and_the_tiniest_stay_within_the_capacity() {
    const CAPACITY: usize = 32 << 20;
    lanebreak_test_support::in_own_process(|| {
        let (region, mut store) = (Region::new(ALLOCATOR), Store::new(CAPACITY));
        for key in (0..200_000_u32).map(u32::to_be_bytes) {
            insert(&mut store, Entry::new(&key, &"v".into(), 1, Stamp::ZERO));
        }
        assert!(region.change().bytes_allocated - region.change().bytes_deallocated < CAPACITY);
        let slices =
            insert(&mut store, Entry::new(b"large", &vec![0; 30 << 20].into(), 30 << 20, Stamp::ZERO));
        assert!(slices.iter().sum::<usize>() > 100_000 && slices.iter().all(|&evicted| evicted <= 1_000));
        assert!(store.stamp_of(b"large").is_some());
    });
}

#[test]
fn the_store_agrees_with_a_list_kept_in_order_of_use() {
    const CAPACITY: usize = 20_000;
    let (mut random, mut store) = (fastrand::Rng::with_seed(1), Store::new(CAPACITY));
    let (mut model, mut evictions) = (Vec::<([u8; 1], Bytes, usize)>::new(), 0);
    for _ in 0..20_000 {
        let key = [random.u8(..30)];
        let held = model.iter().position(|(other, ..)| *other == key).map(|index| model.remove(index));
        match random.u8(..5) {
            0 => assert_eq!(store.remove(&key).is_some(), held.is_some()),
            1 | 2 => {
                assert_eq!(store.get(&key, |_| true).as_ref(), held.as_ref().map(|(_, value, _)| value));
                model.extend(held);
            }
            _ => {
                let value = Bytes::from(vec![random.u8(..); random.usize(1..4_000)]);
                let entry = Entry::new(&key, &value, value.len(), Stamp::ZERO);
                model.push((key, value, entry.occupied_bytes));
                insert(&mut store, entry);
                while model.iter().map(|(.., bytes)| bytes).sum::<usize>() > CAPACITY {
                    model.remove(0);
                    evictions += 1;
                }
            }
        }
    }
    assert!(evictions > 1_000);
}

#[test]
fn a_value_is_charged_for_its_whole_buffer_or_moved_to_one_that_fits() {
    let occupied =
        |length| Entry::new(b"", &vec![0; length].into(), 1 << 20, Stamp::ZERO).occupied_bytes / 1_000;
    assert_eq!(occupied(1_000_000), 1_048);
    assert_eq!(occupied(600_000), 600);
}

#[test]
fn the_table_gives_back_its_memory_when_many_small_values_make_way_for_a_few_large_ones() {
    const CAPACITY: usize = 128 << 20;
    lanebreak_test_support::in_own_process(|| {
        let (region, mut store) = (Region::new(ALLOCATOR), Store::new(CAPACITY));
        for (count, value) in [(500_000_u32, vec![1]), (1_000, vec![2; 150_000])] {
            let value = Bytes::from(value);
            for key in (0..count).map(|nth| [nth, count].map(u32::to_be_bytes).concat()) {
                insert(&mut store, Entry::new(&key, &value, 1 << 20, Stamp::ZERO));
            }
        }
        let held = region.change().bytes_allocated - region.change().bytes_deallocated;
        assert!(held < CAPACITY + (4 << 20), "it holds {} MiB", held >> 20);
    });
}

#[test]
fn a_ticket_is_good_once_and_only_where_it_was_issued() {
    let (mut tickets, mut restarted) = (Tickets::default(), Tickets::default());
    let ticket = tickets.issue(peer(1), b"mine", Stamp::ZERO);
    restarted.issue(peer(1), b"theirs", Stamp::ZERO);
    assert_eq!(restarted.redeem(ticket), None);
    assert_eq!(tickets.redeem(ticket).as_deref(), Some(&b"mine"[..]));
    assert_eq!(tickets.redeem(ticket), None);
}

#[test]
fn a_ticket_names_nothing_after_a_restart_though_the_program_seeds_its_generator() {
    let start = || {
        fastrand::seed(42);
        Tickets::default()
    };
    let (ticket, mut restarted) = (start().issue(peer(1), b"mine", Stamp::ZERO), start());
    restarted.issue(peer(2), b"theirs", Stamp::ZERO);
    assert_eq!(restarted.redeem(ticket), None);
}

#[test]
fn a_value_that_came_with_metadata_is_not_left_in_the_larger_buffer() {
    const VALUE_BYTES: usize = 1 << 20;
    let endpoint = || lanebreak::Endpoint::builder().without_keys();
    let (server, (sender, arrivals)) = (Server::new(16 << 20), std::sync::mpsc::channel());
    let cache = server.0.clone();
    let put = Handler::inline(move |request| {
        sender.send(request.body().clone()).unwrap();
        cache.put(request)
    });
    let both = endpoint().handle_others(put).bind("127.0.0.1:0").unwrap();
    // Even an empty envelope takes this value into a buffer of twice its size.
    for metadata_bytes in [None, Some(0), Some(55), Some(7 << 20)] {
        let (ticket, value) =
            (lock(&server.0.tickets).issue(peer(1), b"key", Stamp::ZERO), vec![2; VALUE_BYTES]);
        let call = match metadata_bytes {
            // An endpoint would leave this envelope out, but a member need not.
            Some(0) => {
                let enveloped = [&ticket.0.to_be_bytes()[..], &[0; 56], &value].concat();
                both.call(both.address(), "lanebreak.metadata", enveloped)
            }
            _ => both.with_metadata(vec![1; metadata_bytes.unwrap_or(0)]).call(both.address(), ticket, value),
        };
        call.wait().unwrap();
        let (arrived, kept) =
            (arrivals.recv().unwrap(), lock(&server.0.store).get(b"key", |_| true).unwrap());
        assert!(kept == arrived);
        assert_eq!(kept.as_ptr() == arrived.as_ptr(), metadata_bytes.is_none(), "with {metadata_bytes:?}");
        assert_eq!(server.stats().occupied_bytes / 1_000, 1_048);
    }
}

#[test]
fn tickets_that_are_never_redeemed_are_forgotten_oldest_first() {
    let (mut tickets, fit) = (Tickets::default(), tickets::MAX_BYTES / (8 + tickets::OVERHEAD_BYTES));
    let issue = |number: usize| tickets.issue(peer(number as u16), &number.to_be_bytes(), Stamp::ZERO);
    let issued: Vec<_> = (0..=fit).map(issue).collect();
    assert_eq!(tickets.redeem(issued[0]), None);
    assert_eq!(tickets.redeem(issued[1]).as_deref(), Some(&1_usize.to_be_bytes()[..]));
}

#[test]
fn a_peer_that_offers_without_end_voids_only_its_own_tickets() {
    let mut tickets = Tickets::default();
    let [own, below, above] = [2, 1, 3].map(|port| tickets.issue(peer(port), b"key", Stamp::ZERO));
    (0..2 * tickets::MAX_BYTES / 1_000).for_each(|_| _ = tickets.issue(peer(2), &[0; 1_000], Stamp::ZERO));
    assert_eq!([own, below, above].map(|ticket| tickets.redeem(ticket).is_some()), [false, true, true]);
}

#[test]
fn a_list_of_keys_that_is_cut_short_is_refused() {
    let list = wire::write_keys([&b"one"[..], b"", b"three"]);
    assert_eq!(wire::read_keys(&list).unwrap(), [&b"one"[..], b"", b"three"]);
    assert!(wire::read_keys(&list[..list.len() - 1]).is_err());
    assert!(wire::read_keys(&list[..1]).is_err());
}

#[test]
fn a_child_of_fork_keeps_no_reports_for_a_thread_that_it_lacks() {
    lanebreak_test_support::in_own_process(|| {
        let headroom = Headroom::start(0);
        assert!(lanebreak_test_support::forked_child_finishes(|| {
            let region = Region::new(ALLOCATOR);
            (0..100_000).for_each(|_| headroom.report(0));
            assert_eq!(region.change().bytes_allocated, 0);
        }));
    });
}

#[test]
fn a_delete_or_clear_that_is_held_up_until_its_caller_has_given_up_removes_nothing() {
    let (server, (sender, steps)) = (Server::new(1 << 20), std::sync::mpsc::sync_channel(0));
    let cache = server.0.clone();
    let held_up = Handler::blocking(move |request| {
        sender.send(request.deadline()).unwrap();
        sender.send(request.deadline()).unwrap();
        let reply = cache.remove(request);
        sender.send(Instant::now()).unwrap();
        reply
    });
    let both =
        lanebreak::Endpoint::builder().without_keys().handle_others(held_up).bind("127.0.0.1:0").unwrap();
    for method in [wire::DELETE, wire::CLEAR] {
        let call = both.call(both.address(), method, wire::write_keys([&b"key"[..]]));
        let deadline = steps.recv().unwrap();
        assert!(call.wait().is_err());
        std::thread::sleep(deadline - Instant::now());
        insert(&mut lock(&server.0.store), Entry::new(b"key", &"later".into(), 5, Stamp::ZERO));
        assert_eq!(steps.iter().take(2).count(), 2);
        assert_eq!(server.stats().keys, 1);
    }
}
