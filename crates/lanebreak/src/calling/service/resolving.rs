//! Runs the lookups of members' names. Each has a thread, since the system's resolver blocks.
//!
//! What must stay true: lookups that hang keep no other name from its turn.

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use super::Service;
use super::members::{Addresses, Member};
use crate::calling::names::{MAX_LOOKUPS, NoAddress, Resolver};

/// The most lookups at once, not counting those that have taken longer than [`SLOW_AFTER`].
const MAX_QUICK_LOOKUPS: usize = 64;
const SLOW_AFTER: Duration = Duration::from_millis(20);

/// Starts the lookups that are due, and returns how long it is until the next.
pub(super) fn start_due(service: &Service, now: Instant) -> Duration {
    let next = service.read().all.iter().filter_map(|member| member.next_lookup(now)).min();
    if next != Some(Duration::ZERO) {
        return next.unwrap_or(Duration::MAX);
    }
    let mut members = service.write();
    let room = room(&members.all, now);
    let names = members.names.clone();
    let due = members.all.iter_mut().zip(&*names).filter(|(member, _)| member.next_lookup(now) == next);
    let mut due =
        Vec::from_iter(due.filter_map(|(it, name)| Some((it.lookup.as_mut()?, &it.resolver, name))));
    due.sort_by_key(|(lookup, ..)| (!lookup.is_needed, lookup.has_missed(), lookup.ended_at));
    let begun = Vec::from_iter(due.into_iter().take(room).map(|(lookup, resolver, name)| {
        lookup.begin();
        Job { name: name.clone(), resolver: resolver.clone(), began_at: lookup.running_since }
    }));
    drop(members);
    begun.into_iter().for_each(|job| job.spawn(service));
    SLOW_AFTER
}

/// How many more lookups may start.
fn room(members: &[Member], now: Instant) -> usize {
    let running = members.iter().filter_map(|member| member.lookup.as_ref()?.running_since);
    let quick = running.clone().filter(|&began_at| now < began_at + SLOW_AFTER).count();
    MAX_QUICK_LOOKUPS.saturating_sub(quick).min(MAX_LOOKUPS.saturating_sub(running.count()))
}

#[derive(Clone)]
struct Job {
    name: String,
    resolver: Resolver,
    /// Tells it from the lookup of a member that has left the list and come back meanwhile.
    began_at: Option<Instant>,
}

impl Job {
    fn spawn(self, service: &Service) {
        let (shared, mut job) = (Arc::downgrade(&service.0), self.clone());
        let spawned = thread::Builder::new().name("lb-lookup".into()).spawn(move || {
            let found = job.resolver.look_up(&job.name);
            if let Some(shared) = shared.upgrade() {
                job.settle(&Service(shared), found);
            }
        });
        if let Err(error) = spawned {
            let why = format!("no thread for the lookup: {error}");
            self.settle(service, Err(NoAddress { why, is_denial: false }));
        }
    }

    fn settle(self, service: &Service, found: Result<Vec<SocketAddr>, NoAddress>) {
        let found = found.map_err(Into::into).and_then(Addresses::of_one_host);
        let roles = service.roles();
        roles.admit(found.iter().flat_map(Addresses::both));
        let mut members = service.write();
        if let Some(index) = members.index_of(&self.name)
            && members.all[index].lookup.as_ref().is_some_and(|lookup| lookup.running_since == self.began_at)
        {
            members.all[index].resolver = self.resolver;
            members.all[index].settle(found);
        }
        service.0.keeper.wake();
    }
}
