//! `lanebreak keygen`, and the keys of the commands that talk to other hosts.

use std::process::ExitCode;

use lanebreak::{BindError, KEY_FILE_VARIABLE, Key, Keys};

#[derive(clap::Args)]
pub struct Arguments {}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        println!("{}", Key::generate().to_hex());
        Ok(ExitCode::SUCCESS)
    }
}

/// The keys in the file that the environment names.
pub fn from_environment() -> Result<Keys, BindError> {
    lanebreak::read_keys(std::env::var_os(KEY_FILE_VARIABLE).ok_or(BindError::NoKey)?)
}
