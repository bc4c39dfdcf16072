//! One version of one folder that a server offers, and the hosts that pull it.
//!
//! Hosts that pull together can finish without their source, and then do not get its last word. So while they pull, the source
//! keeps looking at the folder, and warns them unless it can vouch that nothing has been written to it.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use super::holder::Holder;
use super::listener::MAX_LATENESS;
use super::members::{JOIN_EVERY, Members};
use super::survey::Survey;
use super::tree::Tree;
use super::wire::{Introductions, OfferId};
use super::word::Word;
use crate::lock;

/// The rest between two looks is so many times as long as a look, at least.
const RESTS_A_LOOK: u32 = 4;

pub struct Offered {
    pub id: OfferId,
    pub holder: Arc<Holder>,
    survey: Mutex<Arc<Survey>>,
    members: Mutex<Members>,
    lookout: Mutex<Lookout>,
}

struct Lookout {
    /// `None` during a look.
    due_at: Option<Instant>,
    warns: bool,
    words_given: u64,
}

impl Offered {
    pub fn new(tree: Tree, survey: Survey) -> Self {
        let now = Instant::now();
        Self {
            id: OfferId::random(),
            holder: Holder::of_all(survey.manifest.clone(), tree).into(),
            survey: Arc::new(survey).into(),
            members: Members::new(now).into(),
            lookout: Lookout { due_at: Some(now), warns: false, words_given: 0 }.into(),
        }
    }

    pub fn survey(&self) -> Arc<Survey> {
        lock(&self.survey).clone()
    }

    /// For a survey that has found the same version, perhaps in other files than the pinned ones.
    pub fn renew(&self, survey: Survey) {
        self.holder.pins.release();
        *lock(&self.survey) = survey.into();
    }

    pub fn pin(&self) {
        self.holder.pins.take(&self.holder.tree, &self.survey());
    }

    /// Whether it is pinned, and its folder has been removed or replaced and that hides no step of a save or of an earlier removal.
    pub fn has_outlived_its_folder(&self) -> bool {
        let Holder { pins, tree, .. } = &*self.holder;
        pins.renew().is_some_and(|files| files.have_outlived_their_folder(tree, &self.survey()))
    }

    pub fn join(self: &Arc<Self>, host: SocketAddr, is_pulling: bool) -> Introductions {
        self.holder.make_offers();
        let (mut members, now) = (lock(&self.members), Instant::now());
        if !members.sweep(now) {
            self.holder.forget_what_was_given();
        }
        let introductions = members.join(host, is_pulling, now);
        self.look_if_due(&mut lock(&self.lookout), introductions.others > 0);
        introductions
    }

    /// It gives the result of the last look, and waits for no disk.
    pub fn word(self: &Arc<Self>, has_a_crowd: bool) -> Word {
        let mut lookout = lock(&self.lookout);
        self.look_if_due(&mut lookout, has_a_crowd);
        lookout.words_given += 1;
        Word { number: lookout.words_given, warns: lookout.warns }
    }

    fn look_if_due(self: &Arc<Self>, lookout: &mut Lookout, has_a_crowd: bool) {
        let Some(overdue) = lookout.due_at.and_then(|at| Instant::now().checked_duration_since(at)) else {
            return;
        };
        // Nobody has asked for a while, or the source was paused. An old look vouches for nothing.
        lookout.warns |= overdue > MAX_LATENESS;
        if has_a_crowd || self.holder.pins.have_expired() {
            let offered = self.clone();
            let look = std::thread::Builder::new().name("lb-lookout".into()).spawn(move || offered.look());
            lookout.due_at.take_if(|_| look.is_ok());
        }
    }

    fn look(&self) {
        // The pins expire while a puller is paused or cut off.
        if self.holder.pins.have_expired() {
            self.pin();
        }
        let began = Instant::now();
        let (Holder { pins, tree, .. }, survey) = (&*self.holder, self.survey());
        let is_whole = match tree.seems_written_to(&survey) {
            Some(true) => false,
            Some(false) => pins.renew().is_none_or(|files| files.are_unwritten(&survey)),
            None => self.has_outlived_its_folder(),
        };
        let rest = Duration::max(JOIN_EVERY, RESTS_A_LOOK * began.elapsed());
        let mut lookout = lock(&self.lookout);
        lookout.due_at = Some(Instant::now() + rest);
        lookout.warns = !is_whole;
    }
}
