//! How an operation gets its permit. It asks for a round for each kind of obstacle, but only once, so it always ends.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use futures_util::future::{try_join, try_join_all};
use lanebreak::{CallError, Failure, Method, Refusal};

use super::keeper::{Demand, Keeper};
use super::remote::{Opening, Remote};
use crate::ownership::{Agreement, Attesting, Obstacle, Permit, Use};
use crate::{Error, wire};

/// Makes an operation's short call, about those of `keys` that may be used, and says which those are. `None` is every key.
pub(super) async fn open(
    keeper: &Arc<Keeper>,
    remote: &Remote,
    method: Method,
    keys: &[Option<&[u8]>],
) -> Result<(Opening, Vec<bool>), Error> {
    let usage = if method == wire::LOOK_UP { Use::Read } else { Use::Change };
    for agreement in [keeper.current(), None] {
        let (agreement, permit, admitted) = admit(keeper, agreement, remote, usage, keys).await?;
        let keys = || keys.iter().zip(&admitted).filter_map(|(&key, is_in)| is_in.then_some(key));
        if usage == Use::Change {
            match remove_copies(remote, method, copies(&agreement, keys())).await {
                Err(error) if error.failure == Failure::NotExecuted(Refusal::Forbidden) => {
                    return Err(error.into());
                }
                Err(_) => continue,
                Ok(()) => {}
            }
        }
        match remote.open(method, wire::write_keys(keys().flatten()), permit).await {
            Err(Error::Moving) => {}
            opening => return Ok((opening?, admitted)),
        }
    }
    Err(Error::Moving)
}

/// The keys that each spared server may hold.
type Copies<'a> = BTreeMap<SocketAddr, (Permit, Vec<&'a [u8]>)>;

fn copies<'a>(agreement: &Agreement, keys: impl Iterator<Item = Option<&'a [u8]>>) -> Copies<'a> {
    let mut copies = Copies::new();
    for key in keys {
        for (server, permit) in agreement.copies(key) {
            copies.entry(server).or_insert((permit, Vec::new())).1.extend(key);
        }
    }
    copies
}

/// It takes the same permission as the change by `method`.
async fn remove_copies(remote: &Remote, method: Method, copies: Copies<'_>) -> Result<(), CallError> {
    let method = if method == wire::OFFER { wire::FORGET } else { method };
    let remove =
        |(server, (permit, keys))| remote.call_another(server, method, wire::write_keys(keys), permit);
    let calls = Vec::from_iter(copies.into_iter().map(remove));
    try_join_all(calls).await.map(drop)
}

async fn admit(
    keeper: &Arc<Keeper>,
    agreement: Option<Arc<Agreement>>,
    remote: &Remote,
    usage: Use,
    keys: &[Option<&[u8]>],
) -> Result<(Arc<Agreement>, Permit, Vec<bool>), Error> {
    let mut demand = Demand { since: keeper.now(), wants_claim: false, awaited: None };
    let mut agreement = match agreement {
        Some(agreement) => agreement,
        // Side by side, so that a dead server costs one timeout.
        None => try_join(remote.greet(), keeper.round(demand)).await?.1,
    };
    let mut has_waited = false;
    let is_exempt = !keeper.has_cleared() && keys.iter().all(|key| key.is_some_and(wire::is_immutable));
    let attesting = if is_exempt { Attesting::Waived } else { Attesting::Required };
    loop {
        let now = keeper.now();
        let verdicts = Vec::from_iter(
            keys.iter().map(|&key| agreement.admit(remote.member, key, usage, attesting, now)),
        );
        let is_due = usage == Use::Change
            && agreement.calls_for_a_claim(verdicts.contains(&Err(Obstacle::Disputed)), now);
        demand.since = now;
        match verdicts.iter().filter_map(|verdict| verdict.err()).max() {
            Some(Obstacle::Silent) if demand.awaited.is_none() => {
                remote.greet().await?;
                demand.awaited = Some(remote.member);
            }
            Some(Obstacle::Silent) => return Err(remote.greet().await.err().unwrap_or(Error::Moving)),
            _ if is_due && !demand.wants_claim => demand.wants_claim = true,
            Some(Obstacle::HeldUntil(end)) if !has_waited => (demand.since, has_waited) = (end, true),
            _ => {
                let permit = verdicts.iter().find_map(|verdict| verdict.ok()).ok_or(Error::Moving)?;
                return Ok((agreement, permit, verdicts.iter().map(Result::is_ok).collect()));
            }
        }
        agreement = keeper.round(demand).await?;
    }
}
