//! Every history, of any length, of three pushes to one name in a folder that two servers share: claims, beginnings at
//! either server, lost answers, adoptions, commits that succeed or fail, removals, restarts and forgetting.

use std::collections::{HashSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, Hasher};

use super::*;

/// The bytes of each push, in the order in which they claim. The last sends what the first did, as a rerun does.
const BYTES_OF: [u8; 3] = [1, 2, 1];
const SERVERS: usize = 2;
const GONE: Version = Version(u64::MAX - 1);

/// Each was once made. The model must find it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    AdoptionIsNotMarked,
    WhatWasWrittenIsReadByName,
    AnotherRunIsAPastOne,
    TicksAreNotWaitedOut,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Server {
    /// Named after the first push that claims in this run, so that there are only so many.
    epoch: Option<u64>,
    next_sequence: u64,
    latest: Option<Admission>,
    /// The push for which it has the draft open.
    holder: Option<usize>,
    /// It has renamed its draft, which is so free for a rival, and has yet to look at the name.
    is_syncing: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Push {
    claim: Option<Claim>,
    /// Whether another push has been admitted, or has committed, since this one claimed.
    has_a_rival: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Object {
    version: Version,
    bytes: u8,
    /// The latest push that has written these bytes since others were there.
    writer: usize,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct World {
    servers: [Server; SERVERS],
    pushes: [Push; BYTES_OF.len()],
    object: Option<Object>,
}

#[derive(Default)]
struct Search {
    mistake: Option<Mistake>,
    to_visit: VecDeque<World>,
    /// By their hashes, to save memory.
    seen: HashSet<u64, BuildHasherDefault<QuickHasher>>,
    breach: Option<&'static str>,
    inheritances: usize,
    adoptions: usize,
}

/// The standard one would take most of the search's time.
#[derive(Default)]
struct QuickHasher(u64);

impl Hasher for QuickHasher {
    fn write(&mut self, bytes: &[u8]) {
        for chunk in bytes.chunks(8) {
            let mut word = [0; 8];
            word[..chunk.len()].copy_from_slice(chunk);
            let product =
                u128::from(self.0 ^ u64::from_le_bytes(word) ^ 0xa076_1d64_78bd_642f) * 0x9e37_79b9_7f4a_7c15;
            self.0 = (product >> 64) as u64 ^ product as u64;
        }
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

impl Server {
    fn fence(&self) -> Fence {
        Fence { epoch: self.epoch.unwrap_or(u64::MAX), next_sequence: self.next_sequence.into() }
    }
}

impl World {
    fn version(&self) -> Option<Version> {
        self.object.map(|object| object.version)
    }

    /// Makes worlds that differ in nothing but names equal. Versions are numbered as they come, and those that can
    /// never matter again are all one.
    fn normalize(&mut self) {
        self.servers.sort_by_key(|server| (server.epoch, server.latest.map(|latest| latest.claim.epoch)));
        let adopted = self
            .servers
            .map(|server| server.latest.filter(|latest| latest.claim.has_adopted)?.claim.replaces);
        let live = [self.version(), adopted[0], adopted[1]];
        let renumbered = |old| Some(Version(live.iter().position(|live| *live == Some(old))? as u64));
        self.object.iter_mut().for_each(|object| object.version = Version(0));
        for claim in self.pushes.iter_mut().filter_map(|push| push.claim.as_mut()) {
            claim.replaces = claim.replaces.and_then(renumbered);
            claim.has_been_admitted |= self.servers.iter().all(|server| server.epoch != Some(claim.epoch));
        }
        for server in &mut self.servers {
            if let Some(latest) = &mut server.latest {
                latest.claim.replaces = latest.claim.replaces.map(|old| renumbered(old).unwrap_or(GONE));
                latest.wrote = latest.wrote.and_then(renumbered);
            }
        }
    }

    fn disturb_all_but(&mut self, push: usize) {
        for (other, each) in self.pushes.iter_mut().enumerate() {
            each.has_a_rival |= other != push && each.claim.is_some();
        }
    }
}

impl Search {
    fn run(mistake: Option<Mistake>) -> Self {
        let mut search = Self { mistake, ..Self::default() };
        search.reach(World::default());
        while search.breach.is_none()
            && let Some(world) = search.to_visit.pop_front()
        {
            if world.object.is_some() {
                search.reach(World { object: None, ..world });
            }
            (0..SERVERS).for_each(|at| search.steps_at(at, world));
        }
        search
    }

    fn reach(&mut self, mut world: World) {
        if self.mistake != Some(Mistake::TicksAreNotWaitedOut) {
            world.normalize();
        }
        if self.seen.insert(BuildHasherDefault::<QuickHasher>::new().hash_one(world)) {
            self.to_visit.push_back(world);
        }
    }

    fn steps_at(&mut self, at: usize, mut world: World) {
        self.claim(at, world);
        if world.servers[at].epoch.is_some() {
            let mut restarted = world;
            restarted.servers[at] = Server::default();
            self.reach(restarted);
        }
        if std::mem::take(&mut world.servers[at].is_syncing) {
            let by_name = world.version();
            world.servers[at].latest.as_mut().unwrap().end(by_name);
            return self.reach(world);
        }
        if world.servers[at].latest.is_some() {
            let mut forgetful = world;
            (forgetful.servers[at].latest, forgetful.servers[at].holder) = (None, None);
            self.reach(forgetful);
        }
        // Any push may turn to any server, as `resume` may.
        (0..BYTES_OF.len()).for_each(|push| self.begin(at, push, world));
        self.commit(at, world);
    }

    fn claim(&mut self, at: usize, mut world: World) {
        let Some(push) = world.pushes.iter().position(|push| push.claim.is_none()) else { return };
        world.servers[at].epoch.get_or_insert(push as u64);
        world.pushes[push].claim = Some(world.servers[at].fence().claim(world.version()));
        world.servers[at].next_sequence += 1;
        self.reach(world);
    }

    fn begin(&mut self, at: usize, push: usize, mut world: World) {
        let (Some(claim), server, current) = (world.pushes[push].claim, world.servers[at], world.version())
        else {
            return;
        };
        let mut latest = server.latest;
        if self.mistake == Some(Mistake::AnotherRunIsAPastOne) {
            latest.iter_mut().for_each(|latest| latest.next_sequence = 0);
        }
        let Some(admission) = server.fence().admit(claim, latest.as_ref(), current) else {
            return self.refused(at, push, world);
        };
        if server.holder.is_none() && world.servers.iter().any(|other| other.holder.is_some()) {
            return;
        }
        self.inheritances += usize::from(!claim.may_replace(current));
        (world.servers[at].latest, world.servers[at].holder) = (Some(admission), Some(push));
        world.disturb_all_but(push);
        // The answer may be lost.
        self.reach(world);
        if world.pushes[push].claim.replace(admission.claim) != Some(admission.claim) {
            self.reach(world);
        }
    }

    fn refused(&mut self, at: usize, push: usize, mut world: World) {
        let (current, Push { claim, has_a_rival }) = (world.version(), world.pushes[push]);
        let mut claim = claim.unwrap();
        // A real push adopts only once it has asked to commit.
        if world.object.is_some_and(|object| object.bytes == BYTES_OF[push]) && claim.replaces != current {
            claim.adopt(current);
            claim.has_adopted &= self.mistake != Some(Mistake::AdoptionIsNotMarked);
            world.pushes[push].claim = Some(claim);
            self.adoptions += 1;
            return self.reach(world);
        }
        let meets_a_stranger = world.servers[at].holder.is_some()
            && world.servers[at].latest.is_some_and(|latest| latest.claim.epoch != claim.epoch);
        if !has_a_rival && !meets_a_stranger && self.mistake.is_none() {
            self.breach = Some("a push with no rival was refused");
        }
    }

    fn commit(&mut self, at: usize, mut world: World) {
        let Some(push) = world.servers[at].holder.take() else { return };
        let mut failed = world;
        failed.servers[at].latest.as_mut().unwrap().end(None);
        self.reach(failed);
        if !world.servers[at].latest.unwrap().claim.may_replace(world.version()) {
            self.breach = Some("the object changed while a push had the draft");
        }
        let later = world.object.filter(|old| old.writer > push);
        if later.is_some_and(|later| later.bytes != BYTES_OF[push]) {
            self.breach = Some("a push replaced what a later one wrote");
        }
        let version = match self.mistake {
            // Within one tick only the inode differs, and a replaced file's is used again.
            Some(Mistake::TicksAreNotWaitedOut) => Version(world.version().map_or(0, |old| 1 - old.0)),
            _ => Version(u64::MAX),
        };
        world.object =
            Some(Object { version, bytes: BYTES_OF[push], writer: later.map_or(push, |later| later.writer) });
        world.disturb_all_but(push);
        // It is all one to the fence whether the folder's sync then fails.
        if self.mistake == Some(Mistake::WhatWasWrittenIsReadByName) {
            world.servers[at].is_syncing = true;
        } else {
            world.servers[at].latest.as_mut().unwrap().end(Some(version));
        }
        self.reach(world);
    }
}

#[test]
fn in_no_history_does_a_push_replace_a_later_one_or_fail_with_no_rival() {
    let search = Search::run(None);
    assert_eq!(search.breach, None);
    assert!(search.inheritances > 1_000 && search.adoptions > 1_000, "the rare branches were not reached");
}

#[test]
fn the_model_finds_each_mistake_that_the_fence_once_made() {
    use Mistake::*;
    for mistake in
        [AdoptionIsNotMarked, WhatWasWrittenIsReadByName, AnotherRunIsAPastOne, TicksAreNotWaitedOut]
    {
        assert_eq!(
            Search::run(Some(mistake)).breach,
            Some("a push replaced what a later one wrote"),
            "{mistake:?}"
        );
    }
}
