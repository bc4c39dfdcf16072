use std::io::Read;
use std::mem::{ManuallyDrop, forget};
use std::net::TcpListener;

use rustix::pipe::SpliceFlags;
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

use super::*;

/// What the server gets if the proxy dies without the token on offer, having done `dying` with a write.
async fn written_after(dying: fn(&Arc<Stage>, &std::net::TcpStream)) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (mut server, _) = listener.accept().unwrap();
    let reading = tokio::task::spawn_blocking(move || {
        let mut text = String::new();
        server.read_to_string(&mut text).map(|_| text).unwrap()
    });
    socket.set_nonblocking(true).unwrap();
    let stage = Arc::new(Stage::new(&socket).unwrap());
    dying(&stage, &socket);

    // A death closes the pipe and discards nothing, which dropping cannot show. So what is left moves to another.
    let (left, writer) = io::pipe().unwrap();
    let _ = rustix::pipe::splice(stage.reader(), None, writer, None, 1 << 10, SpliceFlags::NONBLOCK);
    let token = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK).unwrap();
    watch([socket.into(), token, left.into()], Kept::new().unwrap(), b"cut".into(), Duration::from_secs(60))
        .await
        .unwrap();
    reading.await.unwrap()
}

fn put(stage: &Arc<Stage>) -> stage::Staged {
    stage.put(&[b"a mes", b"sage "].map(|part| IoSlice::new(part)), Mark::default()).unwrap()
}

#[tokio::test]
async fn a_write_in_which_the_proxy_dies_is_finished_once_and_then_cut() {
    assert_eq!(written_after(|stage, _| forget(put(stage))).await, "a message cut");
    let part = |stage: &Arc<Stage>, socket: &_| {
        forget(put(stage));
        rustix::pipe::splice(stage.reader(), None, socket, None, 3, SpliceFlags::NONBLOCK).unwrap();
    };
    assert_eq!(written_after(part).await, "a message cut");
    let all = |stage: &Arc<Stage>, socket: &_| {
        ManuallyDrop::new(put(stage)).write_to(socket, usize::MAX).unwrap();
    };
    assert_eq!(written_after(all).await, "a message cut");
}

#[tokio::test]
async fn no_cut_follows_a_write_whose_rest_is_not_known() {
    assert_eq!(written_after(|stage, _| drop(put(stage))).await, "");
}

/// The kernel refuses `splice` to what is appended to, as a sandbox may to anything.
#[test]
fn there_is_no_stage_for_a_socket_that_cannot_be_spliced_to() {
    let socket = std::fs::File::options().append(true).open("/dev/null").unwrap();
    assert!(Stage::new(socket).is_err());
}

#[test]
fn a_proxy_that_wakes_in_a_write_that_was_taken_over_writes_nothing_more() {
    let (_server, socket) = io::pipe().unwrap();
    let descriptors = Arc::new(tokio::sync::Semaphore::new(1)).try_acquire_owned().unwrap();
    let mut handover = Handover::new(&socket, descriptors).unwrap();
    let mut staged = put(&handover.stage);
    assert_eq!(stage::take_rest(handover.stage.reader()).unwrap().0, b"a message ");
    assert_eq!(staged.write_to(&socket, usize::MAX).unwrap_err().kind(), io::ErrorKind::TimedOut);
    handover.offer(Mark::default());
    drop(staged);
    assert!(handover.withdraw().is_err());
}

/// What an upload is told, on a thread that may make none of `calls`.
fn refusal_without(calls: &[i64]) -> String {
    let (rules, refuse) =
        (calls.iter().map(|&call| (call, Vec::new())), SeccompAction::Errno(libc::EPERM as u32));
    let architecture = std::env::consts::ARCH.try_into().unwrap();
    let filter = SeccompFilter::new(rules.collect(), SeccompAction::Allow, refuse, architecture).unwrap();
    let confined = std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let (_server, socket) = io::pipe().unwrap();
        let descriptors = Arc::new(tokio::sync::Semaphore::new(1)).try_acquire_owned().unwrap();
        seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
        // It says at once that it is at work, and ends when its output is closed.
        runtime.block_on(Standby::new(Command::new("yes")).start())?;
        Handover::new(&socket, descriptors)
    });
    crate::status::not_executed(confined.join().unwrap().unwrap_err()).message().into()
}

#[test]
fn an_upload_is_refused_with_what_to_allow_whatever_a_sandbox_forbids() {
    #[cfg(target_arch = "x86_64")]
    const OPEN: i64 = libc::SYS_open;
    #[cfg(not(target_arch = "x86_64"))]
    const OPEN: i64 = libc::SYS_openat;
    let cases: [(&[i64], &str); 5] = [
        (&[libc::SYS_clone, libc::SYS_clone3], "fork"),
        (&[libc::SYS_socketpair], "socketpair"),
        (&[libc::SYS_pipe2], "pipe2"),
        (&[libc::SYS_eventfd2], "eventfd2"),
        (&[libc::SYS_memfd_create, OPEN], "memfd_create"),
    ];
    for (calls, advice) in cases {
        let text = refusal_without(calls);
        assert!(text.contains(advice) && text.contains("--no-standby"), "without {advice}: {text}");
    }
}
