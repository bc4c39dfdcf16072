//! How a client of a changing service agrees with the servers on an [`Epoch`], and which keys it may then use.
//!
//! What must stay true: a key is changed on a new server only once no client reads it from the old one.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::join_all;

use super::remote::Remote;
use crate::epoch::{Epoch, Member};
use crate::{Error, wire};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Use {
    Read,
    Change,
}

pub(super) struct Agreement {
    pub epoch: Arc<Epoch>,
    /// Other clients may still be in the epoch before.
    is_new: bool,
    /// The epoch has other members than this client's service.
    differs: bool,
    /// For each server, whether it is in the epoch.
    entered: Vec<Result<(), Error>>,
}

impl Agreement {
    /// Finds the latest epoch, begins the next if the members have changed, and has each server that is behind enter it.
    /// `latest` is the latest that this client knows, in case none of that epoch's servers is left.
    pub async fn reach(remotes: Arc<[Arc<Remote>]>, mut latest: Arc<Epoch>) -> Arc<Self> {
        let answers = join_all(remotes.iter().map(|remote| remote.standing(wire::EPOCH, Bytes::new()))).await;
        let standings =
            || remotes.iter().zip(&answers).filter_map(|(it, answer)| Some((it, answer.as_ref().ok()?.0)));
        let members = Vec::from_iter(remotes.iter().map(|remote| remote.member));
        if let Some((ahead, _)) =
            standings().max_by_key(|(_, it)| it.id).filter(|(_, it)| it.id > latest.id())
        {
            match ahead.epoch().await {
                Ok(epoch) => latest = epoch.into(),
                Err(error) => {
                    let entered = vec![Err(error); remotes.len()];
                    return Self { epoch: latest, is_new: true, differs: true, entered }.into();
                }
            }
        }
        let enter = async |epoch: Arc<Epoch>| {
            let (id, written) = (epoch.id(), epoch.write());
            let standings = join_all(remotes.iter().zip(&answers).map(async |(remote, answer)| {
                let mut standing = answer.clone()?.0;
                if standing.id < id {
                    let request = [&remote.member.0.to_be_bytes(), &written[..]].concat();
                    standing = remote.standing(wire::ENTER, request.into()).await?.0;
                }
                if standing.id == id { Ok(standing.is_new) } else { Err(Error::Moving) }
            }));
            let entered = standings.await;
            let (is_new, differs) = (entered.contains(&Ok(true)), epoch.members != members);
            Self { epoch, is_new, differs, entered: entered.into_iter().map(|it| it.map(drop)).collect() }
        };
        // Epochs begin a lease apart, so that at most two are in use.
        let id = latest.id();
        let is_new = standings().any(|(_, it)| it.id == id && it.is_new);
        if latest.members != members && !is_new {
            let next = enter(latest.next(members.clone()).into()).await;
            // Otherwise this client may only read, or reaches nobody.
            if next.entered.contains(&Ok(())) {
                return next.into();
            }
        }
        enter(latest).await.into()
    }

    /// Whether `key` may be used on `owner`, which is the server of this `index`.
    pub fn admit(&self, index: usize, owner: Member, key: &[u8], usage: Use) -> Result<(), Error> {
        self.entered[index].clone()?;
        let is_anothers =
            |members: &[Member]| members.iter().max_by_key(|it| it.bid(key)).is_some_and(|&it| it != owner);
        let is_moving = self.differs && is_anothers(&self.epoch.members)
            || usage == Use::Change && self.is_new && is_anothers(&self.epoch.previous);
        if is_moving { Err(Error::Moving) } else { Ok(()) }
    }

    /// Whether every client now uses just this one's servers.
    pub fn is_settled(&self) -> bool {
        !self.differs && !self.is_new
    }
}
