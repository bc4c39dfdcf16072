//! Posts the calls of a step together: one item for each express thread that has any of them.
//!
//! Each item that is posted to a polling thread costs several cache misses, which a wide step would pay for
//! each call.

use std::net::SocketAddr;

use lanebreak_proto::NewCall;

use super::{Command, Lanes};
use crate::loans::Bundle;
use crate::slot::Ending;

pub(crate) struct StepMail<'a> {
    lanes: &'a Lanes,
    /// For each express thread.
    commands: Vec<Vec<Command>>,
}

impl<'a> StepMail<'a> {
    pub fn new(lanes: &'a Lanes, expected_calls: usize) -> Self {
        let threads = lanes.express.len();
        Self { lanes, commands: (0..threads).map(|_| Vec::with_capacity(expected_calls / threads)).collect() }
    }

    pub fn add(&mut self, peer: SocketAddr, call: NewCall, ending: Ending) {
        if let Some((shard, command)) = self.lanes.prepare(peer, Some(call), ending) {
            self.commands[shard].push(command);
        }
    }

    /// Tells each call how wide its step has turned out to be, and posts them all.
    pub fn post(mut self) {
        let fan_out = self.commands.iter().map(Vec::len).sum::<usize>().try_into().unwrap_or(u16::MAX);
        for command in self.commands.iter_mut().flatten() {
            if let Command::Call(call, _) = command {
                call.fan_out = fan_out;
            }
        }
        for (shard, commands) in self.commands.into_iter().enumerate() {
            if !commands.is_empty() {
                self.lanes.command(shard, Command::Step(Bundle::new(commands)));
            }
        }
    }
}
