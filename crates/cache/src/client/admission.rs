//! How an operation gets its permit. It asks for a round for each kind of obstacle, but only once, so it always ends.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use futures_util::future::{try_join, try_join_all};
use lanebreak::{CallError, Failure, Method, Refusal};

use super::keeper::{Demand, Keeper};
use super::remote::{Opening, Remote};
use crate::ownership::{Agreement, Attesting, Errand, Fact, Obstacle, Permit, Seat, Use};
use crate::{Error, wire};

/// What an operation's short call is about.
#[derive(Clone, Copy)]
pub(super) enum Subject<'a> {
    Keys(&'a [&'a [u8]]),
    Everything { with_former_members: bool },
}

/// Whether a key is in that call.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Admission {
    Now,
    /// It needs a call of its own, with another permit.
    Later,
    Refused,
}

/// Makes an operation's short call, about those of its keys that may be used, and says which those are.
pub(super) async fn open(
    keeper: &Arc<Keeper>,
    remote: &Remote,
    method: Method,
    subject: Subject<'_>,
) -> Result<(Opening, Vec<Admission>), Error> {
    let usage = match method {
        wire::LOOK_UP => Use::Read,
        wire::OFFER => Use::Store,
        _ => Use::Remove,
    };
    let (keys, has_copies) = match subject {
        Subject::Keys(keys) => (Vec::from_iter(keys.iter().copied().map(Some)), usage != Use::Read),
        Subject::Everything { with_former_members } => (vec![None], with_former_members),
    };
    for agreement in [keeper.current(), None] {
        let (agreement, permit, admissions) = admit(keeper, agreement, remote, usage, &keys).await?;
        let keys =
            || keys.iter().zip(&admissions).filter(|(_, it)| **it == Admission::Now).map(|(&key, _)| key);
        let (mut copies, mut missed) = (Copies::new(), Vec::new());
        for key in keys().filter(|_| has_copies) {
            let (reached, facts) = agreement.copies(remote.member, key, usage);
            for (seat, address, permit) in reached {
                copies.entry(address).or_insert((seat, permit, Vec::new())).2.extend(key);
            }
            missed.extend(facts);
        }
        match remove_copies(keeper, method, copies).await {
            Err(error) if error.failure == Failure::NotExecuted(Refusal::Forbidden) => {
                return Err(error.into());
            }
            Err(_) => continue,
            Ok(()) => {}
        }
        match remote.open(method, wire::write_keys(keys().flatten()), permit).await {
            Err(Error::Moving) => {}
            opening => {
                // Only now, since the owner has shown that the client's role may remove them.
                let opening = opening?;
                record(keeper, missed).await?;
                return Ok((opening, admissions));
            }
        }
    }
    Err(Error::Moving)
}

/// The keys that each other server may hold.
type Copies<'a> = BTreeMap<SocketAddr, (Seat, Permit, Vec<&'a [u8]>)>;

/// It takes the same permission as the change by `method`.
async fn remove_copies(keeper: &Keeper, method: Method, copies: Copies<'_>) -> Result<(), CallError> {
    if copies.is_empty() {
        return Ok(());
    }
    let (method, remotes) = (if method == wire::OFFER { wire::FORGET } else { method }, keeper.servers.now());
    let members = BTreeMap::from_iter(remotes.iter().map(|remote| (remote.member, remote)));
    let remove = |(address, (seat, permit, keys)): (SocketAddr, (Seat, Permit, Vec<&[u8]>))| {
        let endpoint = members.get(&seat.member).map(|remote| remote.short_calls_at(address));
        let endpoint = endpoint.as_ref().unwrap_or(&keeper.endpoint).with_metadata(wire::encode(&permit));
        endpoint.call(address, method, wire::write_keys(keys))
    };
    try_join_all(Vec::from_iter(copies.into_iter().map(remove))).await.map(drop)
}

/// Has the servers keep word of a removal for those that `missed` it.
async fn record(keeper: &Arc<Keeper>, missed: Vec<Fact>) -> Result<(), Error> {
    if missed.is_empty() {
        return Ok(());
    }
    let demand = Demand { errand: Errand { wants_claim: true, missed }, ..Demand::default() };
    if keeper.round(demand).await?.is_recorded { Ok(()) } else { Err(Error::Moving) }
}

async fn admit(
    keeper: &Arc<Keeper>,
    agreement: Option<Arc<Agreement>>,
    remote: &Remote,
    usage: Use,
    keys: &[Option<&[u8]>],
) -> Result<(Arc<Agreement>, Permit, Vec<Admission>), Error> {
    let (began, mut demand) = (keeper.now(), Demand::default());
    let mut agreement = match agreement {
        Some(agreement) => agreement,
        // Side by side, so that a dead server costs one timeout.
        None => try_join(remote.greet(), keeper.round(demand.clone())).await?.1,
    };
    let mut has_waited = false;
    let is_exempt = !keeper.has_cleared() && keys.iter().all(|key| key.is_some_and(wire::is_immutable));
    let attesting = if is_exempt { Attesting::Waived } else { Attesting::Required };
    loop {
        let now = keeper.now();
        let verdict = |&key| agreement.admit(remote.member, key, (usage, attesting), (began, now));
        let verdicts = Vec::from_iter(keys.iter().map(verdict));
        let is_due = usage != Use::Read
            && agreement.calls_for_a_claim(verdicts.contains(&Err(Obstacle::Disputed)), now);
        demand.since = now;
        match verdicts.iter().filter_map(|verdict| verdict.err()).max() {
            Some(Obstacle::Silent) if demand.awaited.is_none() => {
                remote.greet().await?;
                demand.awaited = Some(remote.member);
            }
            Some(Obstacle::Silent) => return Err(remote.greet().await.err().unwrap_or(Error::Moving)),
            _ if is_due && !demand.errand.wants_claim => demand.errand.wants_claim = true,
            Some(Obstacle::HeldUntil(end)) if !has_waited => (demand.since, has_waited) = (end, true),
            _ => {
                let permit = verdicts.iter().find_map(|verdict| verdict.ok()).ok_or(Error::Moving)?;
                let admission = |verdict: &Result<Permit, _>| match verdict {
                    Ok(other) if *other == permit => Admission::Now,
                    Ok(_) => Admission::Later,
                    Err(_) => Admission::Refused,
                };
                return Ok((agreement, permit, verdicts.iter().map(admission).collect()));
            }
        }
        agreement = keeper.round(demand.clone()).await?;
    }
}
