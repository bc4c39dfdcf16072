use std::process::Command;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::*;
use crate::proxy::frame::{HEAD_BYTES, HEADERS, Head, PREFACE_BYTES, SETTINGS};
use crate::proxy::upstream::pool::Lease;

/// With the server's end, of which the preface has been read.
async fn connect() -> (Arc<Pool>, Lease, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let pool = Arc::new(Pool::new(listener.local_addr().unwrap().to_string().parse().unwrap()));
    let greeting = async {
        let (mut server, _) = listener.accept().await.unwrap();
        server.write_all(&[0, 0, 0, SETTINGS, 0, 0, 0, 0, 0]).await.unwrap();
        server.read_exact(&mut [0; PREFACE_BYTES]).await.unwrap();
        server
    };
    let (lease, server) = tokio::join!(pool.lend(), greeting);
    (pool, lease.unwrap(), server)
}

async fn read_to_a_requests_head(server: &mut TcpStream) {
    loop {
        let mut bytes = [0; HEAD_BYTES];
        server.read_exact(&mut bytes).await.unwrap();
        let head = Head::read(&bytes).unwrap();
        if head.kind == HEADERS {
            return;
        }
        server.read_exact(&mut vec![0; head.length]).await.unwrap();
    }
}

/// Another thread may write for the connection at once, and the head starts the handler.
#[tokio::test]
async fn an_uploads_head_is_not_written_before_the_standby_has_the_upload() {
    let ((pool, lease, mut server), standby) = (connect().await, Arc::new(Standby::new(Command::new("cat"))));
    let reserve = || Reservation::new(standby.clone(), &pool, lease.connection());
    let reservation = reserve().unwrap();
    let (_response, stream) =
        lease.connection().start(Request::post("http://a/b").body(()).unwrap()).unwrap();
    let mut reading = std::pin::pin!(read_to_a_requests_head(&mut server));
    assert!(tokio::time::timeout(Duration::from_millis(50), &mut reading).await.is_err(), "it was written");

    reservation.hand_over(stream.stream_id().as_u32(), None);
    tokio::time::timeout(Duration::from_secs(20), reading).await.unwrap();
    assert!(reserve().is_err(), "a second upload would take the standby from the first");
}
