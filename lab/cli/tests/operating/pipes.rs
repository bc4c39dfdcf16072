//! The commands in a pipeline.

use std::process::Command;

use crate::exit::expect_exit;

#[test]
fn a_command_whose_reader_has_gone_exits_without_a_word() {
    for arguments in [&["keygen"][..], &["bench", "--only", "round-trip", "--milliseconds", "1"]] {
        let (_, unread) = std::io::pipe().unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_lanebreak"));
        assert_eq!(expect_exit(command.args(arguments).stdout(unread), 141), "");
    }
}
