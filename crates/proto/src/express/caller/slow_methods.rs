//! Policy: which of a peer's methods its gate holds (rule R6).
//!
//! A server may have a backlog at one blocking handler, and answer its other methods at once. So once some methods have waited long for
//! their handlers, the gate holds only those, and *spares* the rest. It spares none while requests wait in the server's socket.

use std::time::Duration;

use smallvec::SmallVec;

use super::gate::HOST_TARGET;
use super::samples::CLEAR_WAIT;
use crate::units::{Method, Time};

/// With so many slow methods, the trouble is taken to be the whole server's.
const MAX_METHODS: usize = 16;
/// A method is no longer slow after so many answers in a row that waited less than this many seconds. A stall makes all seem slow.
const PROMPT_ANSWERS: u8 = 8;
const PROMPT_WAIT: f32 = HOST_TARGET / 25.0;
/// The list is dropped when no wait has been long for this time, and the gate has no limit.
const FORGET_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct SlowMethods(Option<Box<List>>);

#[derive(Default)]
struct List {
    /// Each with its prompt answers in a row.
    methods: SmallVec<[(Method, u8); 2]>,
    delayed_at: Time,
    /// The latest request had to wait in the server's socket, as all methods then do.
    reads_late: bool,
}

/// For how many seconds some requests waited at their server: in its socket, and then for their handlers.
#[derive(Clone, Copy)]
pub struct Waits {
    pub in_socket: f32,
    pub for_handlers: f32,
}

impl SlowMethods {
    pub fn spares(&self, method: Method) -> bool {
        self.0.as_ref().is_some_and(|list| list.spares(method))
    }

    /// Takes an answer to calls of these `methods`, from a server whose gate is limited until some time.
    /// Returns whether they are all spared, so that the gate must not heed it.
    #[inline]
    pub fn on_answer(
        &mut self,
        (now, limited_until): (Time, Time),
        waits: Waits,
        methods: impl Iterator<Item = Method>,
    ) -> bool {
        if self.0.is_none() && waits.for_handlers <= HOST_TARGET {
            return false;
        }
        let are_spared = self.0.get_or_insert_default().on_answer(now, waits, methods);
        self.0.take_if(|list| now >= limited_until.max(list.delayed_at + FORGET_AFTER));
        are_spared
    }
}

impl List {
    fn spares(&self, method: Method) -> bool {
        !self.reads_late
            && (1..MAX_METHODS).contains(&self.methods.len())
            && self.methods.iter().all(|it| it.0 != method)
    }

    #[cold]
    fn on_answer(&mut self, now: Time, waits: Waits, methods: impl Iterator<Item = Method>) -> bool {
        let (is_delayed, mut are_spared, mut last) = (waits.for_handlers > HOST_TARGET, true, None);
        self.reads_late = waits.in_socket >= CLEAR_WAIT;
        if is_delayed {
            self.delayed_at = now;
        }
        for method in methods.filter(|&method| last.replace(method) != Some(method)) {
            match self.methods.iter().position(|it| it.0 == method) {
                Some(at) if waits.for_handlers >= PROMPT_WAIT => self.methods[at].1 = 0,
                Some(at) if self.methods[at].1 + 1 < PROMPT_ANSWERS => self.methods[at].1 += 1,
                Some(at) => _ = self.methods.swap_remove(at),
                None if is_delayed && self.methods.len() < MAX_METHODS => self.methods.push((method, 0)),
                None => {}
            }
            are_spared &= self.spares(method);
        }
        are_spared && last.is_some()
    }
}
