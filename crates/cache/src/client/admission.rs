//! How an operation gets its permit. It asks for a round for each kind of obstacle, but only once, so it always ends.

use std::sync::Arc;

use futures_util::future::try_join;
use lanebreak::Method;

use super::keeper::{Demand, Keeper};
use super::remote::{Opening, Remote};
use crate::ownership::{Agreement, Obstacle, Permit, Use};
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
        let (permit, admitted) = admit(keeper, agreement, remote, usage, keys).await?;
        let list =
            wire::write_keys(keys.iter().zip(&admitted).filter_map(|(key, &is_in)| key.filter(|_| is_in)));
        match remote.open(method, list, permit).await {
            Err(Error::Moving) => {}
            opening => return Ok((opening?, admitted)),
        }
    }
    Err(Error::Moving)
}

async fn admit(
    keeper: &Arc<Keeper>,
    agreement: Option<Arc<Agreement>>,
    remote: &Remote,
    usage: Use,
    keys: &[Option<&[u8]>],
) -> Result<(Permit, Vec<bool>), Error> {
    let mut demand = Demand { since: keeper.now(), wants_claim: false, awaited: None };
    let mut agreement = match agreement {
        Some(agreement) => agreement,
        // Side by side, so that a dead server costs one timeout.
        None => try_join(remote.greet(), keeper.round(demand)).await?.1,
    };
    let mut has_waited = false;
    loop {
        let now = keeper.now();
        let verdicts =
            Vec::from_iter(keys.iter().map(|&key| agreement.admit(remote.member, key, usage, now)));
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
                return Ok((permit, verdicts.iter().map(Result::is_ok).collect()));
            }
        }
        agreement = keeper.round(demand).await?;
    }
}
