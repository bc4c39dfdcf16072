//! What other threads ask of an express thread, and how it carries that out.

use std::net::SocketAddr;
use std::sync::Arc;

use lanebreak_proto::{Answer, CallHandle, Express, Keys, Method, NewCall, RequestId, Time, ToExpress};

use super::ExpressLane;
use crate::Handler;
use crate::lane::ExpressShard;
use crate::loans::Bundle;
use crate::slot::{Ending, Slot};

const COMMANDS_PER_TURN: usize = 128;

pub(crate) enum Command {
    Call(NewCall, Ending),
    Connect(SocketAddr, Ending),
    /// Calls that were made together.
    Step(Bundle),
    Cancel(Arc<Slot>),
    /// From a handler that did not answer at once.
    Answer(RequestId, Answer),
    FromBulk(ToExpress),
    Route(Method, Handler),
    SetKeys(Box<Keys>),
    Drain(Ending),
}

impl ExpressLane {
    /// Carries out a turn's worth of the commands in the mailbox. Returns whether there were any.
    pub(super) fn take_commands(&mut self, shard: &ExpressShard) -> bool {
        let mut commands = std::iter::from_fn(|| shard.mailbox.take()).take(COMMANDS_PER_TURN).peekable();
        let Some(now) = commands.peek().map(|_| self.lanes.clock.now()) else { return false };
        commands.for_each(|command| self.obey(now, command));
        true
    }

    fn obey(&mut self, now: Time, command: Command) {
        match command {
            Command::Call(call, ending) => {
                self.meter.call_began(&call, &ending);
                self.start(ending, |express, ending| express.call(now, call, ending))
            }
            Command::Connect(peer, ending) => {
                self.start(ending, |express, ending| express.connect(now, peer, ending))
            }
            Command::Step(bundle) => {
                let mut calls = bundle.commands();
                read_ahead(&calls);
                calls.drain(..).for_each(|call| self.obey(now, call));
            }
            Command::Cancel(slot) => {
                if let Some(&call) = self.handles.get(&slot.key()) {
                    self.express.cancel(now, call);
                }
            }
            Command::Answer(id, answer) => {
                self.dispatcher.answered(id);
                self.answer(now, id, answer);
            }
            Command::FromBulk(handoff) => self.express.handle_handoff(now, handoff),
            Command::Route(method, handler) => self.dispatcher.routes.insert(Some(method), handler),
            Command::SetKeys(keys) => self.express.set_keys(*keys),
            Command::Drain(ending) => {
                self.express.drain();
                self.drain.add_waiter(now, ending);
            }
        }
    }

    /// Has `begin` give a call to the protocol, and remembers its handle.
    fn start(&mut self, ending: Ending, begin: impl FnOnce(&mut Express<Ending>, Ending) -> CallHandle) {
        let key = ending.slot().key();
        self.handles.insert(key, begin(&mut self.express, ending.started()));
    }
}

/// Brings a step's requests into this core's cache, from that of the thread that wrote them. Read together,
/// their cache misses overlap. Otherwise the sealing of each packet would stall on its own.
fn read_ahead(calls: &[Command]) {
    const LINE_BYTES: usize = 64;
    const MOST_BYTES: usize = 2_048;
    let bodies = calls
        .iter()
        .filter_map(|call| if let Command::Call(call, _) = call { Some(&call.body) } else { None });
    let lines =
        bodies.take(COMMANDS_PER_TURN).flat_map(|body| body.iter().take(MOST_BYTES).step_by(LINE_BYTES));
    std::hint::black_box(lines.fold(0, |all, byte| all ^ byte));
}
