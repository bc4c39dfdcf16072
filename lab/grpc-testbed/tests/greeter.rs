//! The programs that `docs/grpc.md` quotes.

#[path = "../../../crates/lanebreak/tests/common/address.rs"]
mod address;

use std::process::Command;

use lanebreak::{KEY_FILE_VARIABLE, Key};

#[test]
fn the_guide_quotes_the_programs() {
    let programs =
        [include_str!("../src/bin/greeter-client.rs"), include_str!("../src/bin/greeter-server.rs")];
    let added = include_str!("../../../docs/grpc.md").lines().filter_map(|line| line.strip_prefix('+'));
    // The guide also has lines of Python.
    let quoted = Vec::from_iter(added.filter(|line| line.ends_with(';')));
    assert_eq!(quoted.len(), programs.len());
    assert!(programs.iter().zip(quoted).all(|(program, line)| program.contains(line)));
}

#[test]
fn the_client_is_greeted_by_the_server() {
    let keys = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&keys, Key::generate().to_hex()).unwrap();
    let free = address::own_address();
    let command = |program| {
        let mut command = Command::new(program);
        command.env(KEY_FILE_VARIABLE, keys.path()).arg(free.to_string());
        command
    };
    let mut server = command(env!("CARGO_BIN_EXE_greeter-server")).spawn().unwrap();
    let output = command(env!("CARGO_BIN_EXE_greeter-client")).output();
    server.kill().and_then(|()| server.wait()).unwrap();
    let output = output.unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "Hello, Ada!\n", "{output:?}");
}
