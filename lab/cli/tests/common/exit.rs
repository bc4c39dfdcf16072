//! Runs a command to its end, for the tests of the lab and of the operators' commands.

use std::process::{Command, Output};

/// Returns all that it printed.
#[track_caller]
pub fn expect_exit(command: &mut Command, code: i32) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    let said = String::from_utf8([stdout, stderr].concat()).unwrap();
    assert_eq!(status.code(), Some(code), "{said}");
    said
}
