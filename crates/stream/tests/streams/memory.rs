//! A broken or hostile peer cannot make a stream hold more than its bounds.

use bytes::BufMut;
use lanebreak_test_support::in_own_process;

use crate::*;

const PADDING_BYTES: usize = 2_000_000;
const ITEMS: u64 = 256;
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

/// It goes on, and has one item of one byte. Nobody reads its detail.
fn padded_chunk(detail_bytes: usize) -> Vec<u8> {
    let mut chunk = vec![1];
    chunk.put_u32(detail_bytes as u32);
    chunk.put_bytes(1, detail_bytes);
    chunk.put_slice(&[0, 0, 0, 1, 0]);
    chunk
}

/// A whole chunk, as it travels after the `Open`.
fn part(chunk: Vec<u8>) -> Bytes {
    [&(chunk.len() as u32).to_be_bytes()[..], &chunk].concat().into()
}

fn request(kind: u8, stream: u64, number: u64, rest: &[u8]) -> Vec<u8> {
    [&[kind][..], &stream.to_be_bytes(), &number.to_be_bytes(), rest].concat()
}

#[test]
fn unread_requests_keep_none_of_the_padding_that_came_with_them() {
    alone(async {
        let (serving, _) = serve(async |_stream: Exchange| std::future::pending().await);
        let member = builder().bind("127.0.0.1:0").unwrap().for_streams();
        for (stream, detail_bytes, metadata_bytes) in [(1, PADDING_BYTES, 0), (2, 0, PADDING_BYTES)] {
            let open = request(OPEN, stream, u64::MAX, &padded_chunk(0));
            member.call(serving.address(), "talk", open).await.unwrap();
            let (member, part) =
                (member.with_metadata(vec![1; metadata_bytes]), part(padded_chunk(detail_bytes)));
            let before = resident_mib();
            for nth in 0..ITEMS {
                let push = request(PUSH, stream, nth * part.len() as u64, &part);
                member.call(serving.address(), "talk", push).await.unwrap();
            }
            let grown = resident_mib().saturating_sub(before);
            assert!(grown < MOST_MIB, "stream {stream} holds {grown} MiB");
        }
    });
}

#[test]
fn unread_responses_keep_none_of_the_padding_that_came_with_them() {
    alone(async {
        let (given, chunk) = (Arc::<AtomicU64>::default(), part(padded_chunk(PADDING_BYTES)));
        let giving = given.clone();
        let hostile = Handler::deferred(move |call, responder| match call.body()[0] {
            OPEN => responder.respond(Ok(padded_chunk(0).into())),
            PULL if giving.fetch_add(1, SeqCst) < ITEMS => responder.respond(Ok(chunk.clone())),
            PULL => drop(responder),
            _ => responder.respond(Ok(Bytes::new())),
        });
        let serving = builder().handle("talk", hostile.for_streams()).bind("127.0.0.1:0").unwrap();
        let (calling, before) = (builder().bind("127.0.0.1:0").unwrap(), resident_mib());
        let _unread = Client::new(&calling, serving.address(), "talk").stream("").await.unwrap();
        eventually(|| given.load(SeqCst) > ITEMS).await;
        let grown = resident_mib().saturating_sub(before);
        assert!(grown < MOST_MIB, "the stream holds {grown} MiB");
    });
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

    let mut finished = padded_chunk(TRAILER_BYTES + 1);
    finished[0] = 2;
    let call = serving.for_streams().call(serving.address(), "talk", request(OPEN, 1, u64::MAX, &finished));
    assert!(call.await.unwrap_err().to_string().contains("malformed"));

    let laden = Client::new(&serving.with_metadata(vec![1; (1 << 20) + 1]), serving.address(), "talk");
    assert_eq!(laden.call("").await.unwrap_err().failure, Failure::NotExecuted(Refusal::TooLarge));
}
