//! One version that a server offers, and the hosts that pull it.
//!
//! Hosts that pull together can finish without their source, and then do not get its last word. So while they pull, the source
//! keeps looking at the folder, and warns them unless it can vouch that nothing has been written to it.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use super::holder::Holder;
use super::members::{JOIN_EVERY, Members};
use super::survey::Survey;
use super::tree::Tree;
use super::wire::Introductions;
use crate::lock;

/// The rest between two looks is so many times as long as a look, at least.
const RESTS_A_LOOK: u32 = 4;

pub struct Offered {
    pub holder: Arc<Holder>,
    survey: Mutex<Arc<Survey>>,
    members: Mutex<Members>,
    lookout: Mutex<Lookout>,
}

struct Lookout {
    /// `None` during a look.
    due_at: Option<Instant>,
    warns: bool,
}

impl Offered {
    pub fn new(tree: Tree, survey: Survey) -> Self {
        let now = Instant::now();
        Self {
            holder: Holder::of_all(survey.manifest.clone(), tree).into(),
            survey: Arc::new(survey).into(),
            members: Members::new(now).into(),
            lookout: Lookout { due_at: Some(now), warns: false }.into(),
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

    /// Whether it is pinned, and its folder has been removed or replaced with no write before that.
    pub fn has_outlived_its_folder(&self) -> bool {
        let Holder { pins, tree, .. } = &*self.holder;
        pins.renew().is_some_and(|files| files.have_outlived_their_folder(tree, &self.survey()))
    }

    /// It also says whether the folder may have been written to, and waits for no disk.
    pub fn join(self: &Arc<Self>, host: SocketAddr, is_pulling: bool) -> (Introductions, bool) {
        self.holder.make_offers();
        let (mut members, now) = (lock(&self.members), Instant::now());
        if !members.sweep(now) {
            self.holder.forget_what_was_given();
        }
        let (introductions, mut lookout) = (members.join(host, is_pulling, now), lock(&self.lookout));
        let needs_a_lookout = introductions.others > 0 || self.holder.pins.have_expired();
        if needs_a_lookout && lookout.due_at.is_some_and(|at| at <= now) {
            let offered = self.clone();
            let look = std::thread::Builder::new().name("lb-lookout".into()).spawn(move || offered.look());
            lookout.due_at.take_if(|_| look.is_ok());
        }
        (introductions, lookout.warns)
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
