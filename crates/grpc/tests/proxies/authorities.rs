//! The authority that a server sees behind the proxies.

use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::mpsc;

use crate::raw::{END_HEADERS, END_STREAM, HEADERS, frame, preface};
use crate::support::{h2_server, proxy_in, proxy_out, soon};

/// RFC 7541, appendix C.4.1.
const CODED_EXAMPLE: &[u8] = b"\x8c\xf1\xe3\xc2\xe5\xf2\x3a\x6b\xa0\xab\x90\xf4\xff";

#[tokio::test]
async fn a_server_sees_its_clients_authority_or_its_own_address_if_no_uri_can_have_that() {
    let (tell, mut told) = mpsc::unbounded_channel();
    let server =
        h2_server(move |request, _| std::future::ready(tell.send(request.into_parts().0).is_ok())).await;
    let (outlet, own) = (proxy_out(server), server.to_string());
    let inlet = proxy_in(&outlet).await;
    for name in [&b"\x41"[..], b"\x40\x0a:authority", b"\0\x88\xb8\x3b\x53\x39\xec\x32\x7d\x7f"] {
        for (value, expected) in
            [(CODED_EXAMPLE, "www.example.com"), (b"\x07a:1,b:1", &own), (b"\x05a%2Fb", &own)]
        {
            let block = [b"\x83\x04\x02/m", name, value, b"\x86\0\x01k\x01v"].concat();
            let mut client = TcpStream::connect(inlet).await.unwrap();
            client
                .write_all(&[preface(), frame(HEADERS, END_HEADERS | END_STREAM, 1, &block)].concat())
                .await
                .unwrap();
            let seen = soon(told.recv()).await.unwrap();
            assert_eq!(seen.uri.to_string(), format!("http://{expected}/m"));
            assert_eq!(Vec::from_iter(seen.headers.keys()), ["k"]);
        }
    }
}

#[tokio::test]
async fn a_method_is_not_cut_at_a_hash_however_its_header_is_spelt() {
    let (tell, mut told) = mpsc::unbounded_channel();
    let server =
        h2_server(move |request, _| std::future::ready(tell.send(request.into_parts().0).is_ok())).await;
    let outlet = proxy_out(server);
    let inlet = proxy_in(&outlet).await;
    for name in [&b"\x04"[..], b"\x45", b"\x40\x05:path", b"\0\x84\xb9\x58\xd3\x3f"] {
        let call = |stream, path: &[u8]| {
            let block = [b"\x83\x86", name, path, b"\0\x0elanebreak-path\x02/x"].concat();
            frame(HEADERS, END_HEADERS | END_STREAM, stream, &block)
        };
        let mut client = TcpStream::connect(inlet).await.unwrap();
        client.write_all(&[preface(), call(1, b"\x04/m#x"), call(3, b"\x04/n?x")].concat()).await.unwrap();
        assert_eq!(soon(told.recv()).await.unwrap().uri.path_and_query().unwrap(), "/n?x");
    }
}
