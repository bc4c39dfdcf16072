//! A broken or hostile peer cannot make a stream hold more than its bounds.

use lanebreak_test_support::in_own_process;

use crate::forged::{CONTINUES, GRANULE, JOIN, OF_END, TRUNK, batch, frame};
use crate::*;

const PADDING_BYTES: usize = 1_000_000;
const ITEMS: usize = 512;
/// Half of what the paddings come to.
const MOST_MIB: u64 = 256;

fn resident_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmRSS")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

fn alone(test: impl Future<Output = ()>) {
    in_own_process(|| tokio::runtime::Runtime::new().unwrap().block_on(test));
}

/// Item `nth` of `stream`, which has one byte, and a padding for a stream that does not exist.
fn padded_batch(stream: u64, nth: usize, padding_bytes: usize) -> Vec<u8> {
    let padding = vec![1; padding_bytes];
    let padding = frame(0, &Vec::from_iter(padding.chunks(PIECE_BYTES).map(|piece| (0, piece))));
    [batch(stream, &frame(nth * (1 + GRANULE), &[(0, &[0])])), batch(0, &padding)].concat()
}

/// A member that has opened stream 1 and named it on a trunk.
struct Pusher {
    member: Endpoint,
    server: SocketAddr,
    contact: Bytes,
}

impl Pusher {
    async fn to(serving: &Endpoint) -> Self {
        let (member, server) = (builder().bind("127.0.0.1:0").unwrap().for_streams(), serving.address());
        member.call(server, "talk", forged::open(1, &frame(0, &[]))).await.unwrap();
        let contact = member.call(server, TRUNK, forged::tell(JOIN, 1)).await.unwrap();
        Self { member, server, contact }
    }

    async fn push(&mut self, batch: &[u8]) {
        let push = forged::request(PUSH, &self.contact, batch);
        self.contact = self.member.call(self.server, TRUNK, push).await.unwrap();
        assert_ne!(self.contact[..8], [0; 8], "the trunk was forgotten");
    }
}

#[test]
fn unread_requests_keep_none_of_the_padding_that_came_with_them() {
    alone(async {
        let (serving, _) = serve(async |_stream: Exchange| std::future::pending().await);
        for (padding_bytes, metadata_bytes) in [(PADDING_BYTES, 0), (0, PADDING_BYTES)] {
            let (mut pusher, before) = (Pusher::to(&serving).await, resident_mib());
            pusher.member = pusher.member.with_metadata(vec![1; metadata_bytes]);
            for nth in 0..ITEMS {
                pusher.push(&padded_batch(1, nth, padding_bytes)).await;
            }
            let grown = resident_mib().saturating_sub(before);
            assert!(grown < MOST_MIB, "the stream holds {grown} MiB");
        }
    });
}

#[test]
fn unread_responses_keep_none_of_the_padding_that_came_with_them() {
    alone(async {
        let (given, stream) = (Arc::<AtomicU64>::default(), AtomicU64::new(0));
        let giving = given.clone();
        let serving = forged::server(Handler::deferred(move |call, responder| match call.body()[0] {
            OPEN => {
                stream.store(forged::stream_of(call.body()), SeqCst);
                responder.respond(Ok(frame(0, &[]).into()));
            }
            FETCH => match giving.fetch_add(1, SeqCst) as usize {
                nth @ ..ITEMS => {
                    responder.respond(Ok(forged::fetched(&padded_batch(
                        stream.load(SeqCst),
                        nth,
                        PADDING_BYTES,
                    ))));
                }
                _ => drop(responder),
            },
            _ => responder.respond(Ok(forged::answer(&[]))),
        }));
        let (calling, before) = (builder().bind("127.0.0.1:0").unwrap(), resident_mib());
        let mut unread = Client::new(&calling, serving.address(), "talk").stream("").await.unwrap();
        eventually(|| given.load(SeqCst) > ITEMS as u64).await;
        let grown = resident_mib().saturating_sub(before);
        assert!(grown < MOST_MIB, "the stream holds {grown} MiB");
        for _ in 0..ITEMS {
            assert_eq!(unread.recv().await.unwrap().unwrap(), [0][..]);
        }
    });
}

#[tokio::test]
async fn a_client_that_oversteps_a_bound_fails_its_stream_and_no_more_is_kept() {
    let full = [1; PIECE_BYTES];
    // A window of items, an endless end, and pieces that take more memory than they weigh.
    for (flags, piece, count) in
        [(CONTINUES, &full[..], 33), (CONTINUES | OF_END, &full, 32), (CONTINUES, &[1], 0)]
    {
        let (ends, mut ended) = tokio::sync::mpsc::unbounded_channel();
        let (serving, _) = serve(move |stream: Exchange| {
            let _ = ends.send(stream.responses.stopped());
            async move { (std::future::pending().await, stream).0 }
        });
        let mut pusher = Pusher::to(&serving).await;
        let mut stopped = Box::pin(ended.recv().await.unwrap());
        for nth in 0..=count {
            assert!(futures_util::FutureExt::now_or_never(&mut stopped).is_none(), "after {nth} pieces");
            pusher.push(&batch(1, &frame(nth * piece.len(), &[(flags, piece)]))).await;
        }
        assert!(futures_util::FutureExt::now_or_never(stopped).is_some());
    }
}

#[tokio::test]
async fn a_trailer_or_metadata_beyond_its_bound_fails_its_stream() {
    const TRAILER_BYTES: usize = 2 << 20;
    let (serving, client) = serve(async |mut stream: Exchange| {
        let extra = stream.requests.recv().await?.unwrap_or_default().len();
        stream.responses.write([], Some(vec![1; TRAILER_BYTES + extra].into()));
        Ok(())
    });
    let mut longest = client.stream("").await.unwrap();
    assert_eq!((longest.recv().await, longest.trailer().unwrap().len()), (Ok(None), TRAILER_BYTES));
    assert!(client.call("+").await.unwrap_err().to_string().contains("a trailer may have"));

    let finished = frame(0, &[(OF_END, &vec![2; TRAILER_BYTES + 2])]);
    let call = serving.for_streams().call(serving.address(), "talk", forged::open(1, &finished));
    assert!(call.await.unwrap_err().to_string().contains("malformed"));

    let laden = Client::new(&serving.with_metadata(vec![1; (1 << 20) + 1]), serving.address(), "talk");
    assert_eq!(laden.call("").await.unwrap_err().failure, Failure::NotExecuted(Refusal::TooLarge));
}
