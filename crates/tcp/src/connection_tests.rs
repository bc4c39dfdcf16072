use std::os::fd::OwnedFd;

use rustix::event::epoll;
use tokio::net::TcpListener;

use super::*;

pub struct Pair {
    pub ends: [Open; 2],
    inlets: [Arc<Inlet>; 2],
    backlogs: Arc<AtomicUsize>,
    outer: Arc<OwnedFd>,
}

pub async fn pair() -> Pair {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let (near, far) = (TcpStream::connect(address).await.unwrap(), listener.accept().await.unwrap().0);
    let (outer, backlogs) = (Arc::new(epoll::create(epoll::CreateFlags::CLOEXEC).unwrap()), Arc::default());
    let inlets = [(); 2].map(|()| Inlet::within(Some(outer.clone())));
    let open = |stream, inlet: &Arc<Inlet>| {
        let addresses = Addresses { from: address, to: address };
        Connection::open(&stream, (End::Server(Member::anyone()), 0), addresses, inlet.clone(), &backlogs)
    };
    Pair { ends: [open(near, &inlets[0]).unwrap(), open(far, &inlets[1]).unwrap()], inlets, backlogs, outer }
}

fn batch(number: u32) -> Vec<u8> {
    number.to_be_bytes().repeat(15_001)
}

#[tokio::test]
async fn a_peer_that_does_not_read_costs_bounded_memory_and_only_whole_frames() {
    const BATCHES: u32 = 1_000;
    let Pair { ends: [near, _far], inlets, backlogs, outer: _outer } = pair().await;
    (0..BATCHES).for_each(|number| near.send(1_400, &batch(number)));
    assert!((MAX_BACKLOG_BYTES..MAX_BACKLOG_BYTES + (1 << 16)).contains(&backlogs.load(Relaxed)));

    let (mut frames, mut numbers) = (Frames::default(), Vec::new());
    let read_all = async {
        while numbers.last() != Some(&BATCHES) {
            inlets[1].read(&mut frames);
            for crate::Frame { bytes, .. } in frames.iter() {
                numbers.push(u32::from_be_bytes(*bytes.first_chunk().unwrap()));
                assert!(bytes == batch(numbers[numbers.len() - 1]));
            }
            // Only the keeper writes the backlog.
            if backlogs.load(Relaxed) == 0 && frames.iter().len() == 0 {
                near.send(1_400, &batch(BATCHES));
            }
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        () = near.keep() => panic!("the connection has ended"),
        () = read_all => assert!(numbers.is_sorted() && numbers.len() * 60_000 > MAX_BACKLOG_BYTES),
    }
}

#[tokio::test]
async fn what_a_peer_sent_before_it_closed_is_read_even_after_a_send_has_failed() {
    let Pair { ends: [near, far], inlets, backlogs, outer: _outer } = pair().await;
    near.send(5, b"never read");
    far.send(7, b"goodbye");
    drop(far);
    (0..100).for_each(|number| near.send(1_400, &batch(number)));
    let (mut frames, mut heard) = (Frames::default(), Vec::new());
    while inlets[0].has_any() {
        inlets[0].read(&mut frames);
        frames.iter().for_each(|frame| heard.extend_from_slice(frame.bytes));
    }
    near.keep().await;
    assert_eq!((&heard[..], backlogs.load(Relaxed)), (&b"goodbye"[..], 0));
}

#[tokio::test]
async fn a_connection_is_read_by_each_reader_that_sends_by_it_and_in_the_end_by_no_other() {
    let Pair { ends: [near, _far], inlets, outer, .. } = pair().await;
    let other = Inlet::within(Some(outer.clone()));
    for reader in [&other, &inlets[0], &other] {
        near.follow(reader);
        assert!(reader.has_any());
    }
    std::thread::sleep(2 * READS_FOR);
    near.follow(&other);
    assert!(!inlets[0].has_any() && other.has_any());
    drop(near);
    assert!(!other.has_any());
}
