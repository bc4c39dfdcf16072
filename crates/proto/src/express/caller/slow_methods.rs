//! Policy: which of a peer's methods its gate holds (rule R6).
//!
//! A server may have a backlog at one blocking handler, and answer its other methods at once. So once some methods have stated a long
//! wait, the gate holds only those, and *spares* the rest. A server that is short of processor time delays them all, and so spares none.

use std::time::Duration;

use smallvec::SmallVec;

use super::gate::HOST_TARGET;
use crate::units::{Method, Time};

/// With so many slow methods, the trouble is taken to be the whole server's.
const MAX_METHODS: usize = 16;
/// A method is no longer slow after so many answers in a row that waited less than this many seconds. A pause makes all seem slow.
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
}

impl SlowMethods {
    pub fn spares(&self, method: Method) -> bool {
        self.0.as_ref().is_some_and(|list| {
            (1..MAX_METHODS).contains(&list.methods.len()) && list.methods.iter().all(|it| it.0 != method)
        })
    }

    /// Takes an answer to calls of these `methods`, which waited so many seconds at a server whose gate is limited until some time.
    /// Returns whether they are all spared, so that the gate must not heed it.
    #[inline]
    pub fn on_answer(
        &mut self,
        (now, limited_until): (Time, Time),
        wait: f32,
        methods: impl Iterator<Item = Method>,
    ) -> bool {
        (self.0.is_some() || wait > HOST_TARGET) && self.update((now, limited_until), wait, methods)
    }

    #[cold]
    fn update(
        &mut self,
        (now, limited_until): (Time, Time),
        wait: f32,
        methods: impl Iterator<Item = Method>,
    ) -> bool {
        let (mut are_spared, mut last) = (true, None);
        for method in methods.filter(|&method| last.replace(method) != Some(method)) {
            are_spared &= self.spares(method) && wait <= HOST_TARGET;
            let list = self.0.get_or_insert_default();
            match list.methods.iter().position(|it| it.0 == method) {
                Some(at) if wait >= PROMPT_WAIT => list.methods[at].1 = 0,
                Some(at) if list.methods[at].1 + 1 < PROMPT_ANSWERS => list.methods[at].1 += 1,
                Some(at) => _ = list.methods.swap_remove(at),
                None if wait > HOST_TARGET && list.methods.len() < MAX_METHODS => {
                    list.methods.push((method, 0))
                }
                None => {}
            }
            if wait > HOST_TARGET {
                list.delayed_at = now;
            }
        }
        self.0.take_if(|list| now >= limited_until.max(list.delayed_at + FORGET_AFTER));
        are_spared && last.is_some()
    }
}
