//! What comes to the TCP port from those who have no certificate.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use super::*;

/// Members call from an address of their own, as they would from another host.
fn member(pair: &Pair) -> Endpoint {
    builder(&pair.files[1]).bind("127.76.1.1:0").unwrap()
}

#[test]
fn connections_that_only_keep_a_place_keep_no_member_out() {
    let pair = Pair::new();
    let idle = Vec::from_iter((0..400).map(|nth| {
        let mut stream = TcpStream::connect(pair.server.address()).unwrap();
        stream.write_all(&[22][..nth % 2]).unwrap();
        stream
    }));
    assert_eq!(who(&member(&pair), &pair.server).unwrap(), WORKER);
    for mut stream in idle {
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        assert!(
            !stream.read_to_end(&mut Vec::new()).is_err_and(|it| it.kind() == std::io::ErrorKind::WouldBlock)
        );
    }
}

#[test]
fn an_address_that_keeps_failing_is_turned_away_and_no_other() {
    let (pair, start) = (Pair::new(), Instant::now());
    for nth in 0..3_000_u32 {
        let mut stream = TcpStream::connect(pair.server.address()).unwrap();
        _ = stream
            .write_all(&[&[22, 3, 1, 0, 4, 1][..], &nth.to_be_bytes()][usize::from(nth % 2 == 0)..].concat());
        _ = stream.shutdown(std::net::Shutdown::Write);
        _ = stream.read_to_end(&mut Vec::new());
    }
    assert_eq!(who(&member(&pair), &pair.server).unwrap(), WORKER);
    let failed = pair.server.certificate_summary().unwrap().handshakes[1][1];
    assert!(failed as f64 <= 501.0 + 100.0 * start.elapsed().as_secs_f64(), "{failed}");
}

/// It needs the `openssl` command.
#[test]
fn another_tls_client_gets_a_key_only_with_version_3_our_protocol_and_a_certificate() {
    let pair = Pair::new();
    let granted = |arguments: &str| {
        let mut command = Command::new("openssl");
        command.args(["s_client", "-quiet", "-connect", &pair.server.address().to_string()]);
        command.args(arguments.split(' ')).current_dir(pair.files[1].path("")).stdin(Stdio::null());
        command.output().unwrap().stdout.len()
    };
    let proof = "-cert tls.crt -key tls.key";
    for arguments in [
        "-alpn lanebreak-pair/1",
        proof,
        &format!("{proof} -alpn h2"),
        &format!("{proof} -alpn lanebreak-pair/1 -tls1_2"),
    ] {
        assert_eq!(granted(arguments), 0, "{arguments}");
    }
    assert_eq!(pair.server.certificate_summary().unwrap().pair_keys, [0, 0]);
    assert_eq!(granted(&format!("{proof} -alpn lanebreak-pair/1")), 8);
}
