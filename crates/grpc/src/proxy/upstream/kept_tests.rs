use rustix::event::{EventfdFlags, eventfd};
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;

use super::*;
use crate::proxy::frame::{DATA, Head, RST_STREAM};
use crate::proxy::upstream::cut::BUFFER_BYTES;
use crate::proxy::upstream::standby::watch;

const UPLOAD: StreamId = 3;
const CUT: &[u8] = b"a false message";

/// The data that a server gets after the proxy has died `left` bytes before the end of a message, with that rest.
/// Once it has `responds_at` bytes, the server responds with a message that has the bytes of a reset.
async fn data_and_rest(left: usize, responds_at: usize) -> (Vec<u8>, Vec<u8>) {
    let mut message = [&[0][..], &(left as u32).to_be_bytes()].concat();
    message.extend((0..left).map(|at| (at % 251) as u8));
    let kept = Kept::new().unwrap();
    kept.fill(&[message.clone().into()]).await.unwrap();

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap().into_std().unwrap();
    let token = eventfd(left as u32 + 1, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK).unwrap();
    let descriptors = [socket.into(), token, io::pipe().unwrap().0.into()];
    let cut = and_reset(data_frame(UPLOAD, CUT), UPLOAD);
    tokio::spawn(watch(descriptors, kept, cut, std::time::Duration::ZERO));

    let ((mut server, _), mut data) = (listener.accept().await.unwrap(), Vec::new());
    let mut read_bytes = 0;
    loop {
        let mut head = [0; HEAD_BYTES];
        server.read_exact(&mut head).await.unwrap();
        let head = Head::read(&head).unwrap();
        let mut payload = vec![0; head.length];
        server.read_exact(&mut payload).await.unwrap();
        let buffer_before = read_bytes / BUFFER_BYTES;
        read_bytes += HEAD_BYTES + head.length;
        let is_split = (read_bytes - 1) / BUFFER_BYTES != buffer_before;
        assert!(head.kind != RST_STREAM || !is_split, "a buffer ends in the reset");
        match head.kind {
            DATA => data.extend(payload),
            RST_STREAM => return (data, message.split_off(PREFIX_BYTES)),
            _ => {
                let response =
                    if data.len() == responds_at { and_reset(Vec::new(), UPLOAD) } else { Vec::new() };
                server.write_all(&[data_frame(UPLOAD, &response), ANSWER.into()].concat()).await.unwrap();
            }
        }
    }
}

#[tokio::test]
async fn earlier_responses_that_look_like_a_reset_do_not_keep_a_message_from_being_finished() {
    let (data, rest) = data_and_rest(2 * STEP_BYTES + 1, 0).await;
    assert!(data == [&rest, CUT].concat(), "{} bytes of {}", data.len(), rest.len());
}

#[tokio::test]
async fn a_message_that_the_standby_gives_up_is_not_filled_with_the_bytes_of_the_cut() {
    let (data, rest) = data_and_rest(STEP_BYTES + CUT.len(), STEP_BYTES).await;
    assert!(rest.starts_with(&data), "the message ends with {}", data[STEP_BYTES..].escape_ascii());
}

#[tokio::test]
async fn the_standby_counts_its_own_writes_in_placing_the_cut() {
    let before_reset = 2 * PROBES * HEAD_BYTES + HEAD_BYTES + data_frame(UPLOAD, CUT).len();
    let (data, rest) = data_and_rest(BUFFER_BYTES - 1 - before_reset, usize::MAX).await;
    assert!(data == [&rest, CUT].concat());
}

#[test]
fn messages_are_kept_where_a_sandbox_forbids_memfd() {
    let (rules, refuse) = ([(libc::SYS_memfd_create, Vec::new())], SeccompAction::Errno(libc::EPERM as u32));
    let architecture = std::env::consts::ARCH.try_into().unwrap();
    let filter = SeccompFilter::new(rules.into(), SeccompAction::Allow, refuse, architecture).unwrap();
    let confined = std::thread::spawn(move || {
        seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
        Kept::new()
    });
    confined.join().unwrap().unwrap();
}
