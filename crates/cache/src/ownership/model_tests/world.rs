//! Four servers, three names and some clients, made of the real [`Ledger`] and [`Survey`].

use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use crate::ownership::survey::Round;
use crate::ownership::*;

pub const SERVERS: usize = 4;
const NAMES: [Member; 3] = [Member(0), Member(1), Member(2)];

/// One key for each order in which the names can bid.
static KEYS: LazyLock<Vec<[u8; 1]>> = LazyLock::new(|| {
    let order =
        |key: &[u8; 1]| NAMES.map(|name| NAMES.iter().filter(|it| it.bid(key) > name.bid(key)).count());
    let mut keys = Vec::from_iter((0..=255).map(|byte| [byte]));
    keys.sort_by_key(order);
    keys.dedup_by_key(|key| order(key));
    keys
});
pub const KEY_COUNT: usize = 6;

/// For each name that is a member, the server that it leads to.
pub type Roster = [Option<usize>; 3];

/// The first name may be pointed at the spare server.
pub fn rosters() -> Vec<Roster> {
    let firsts = [None, Some(0), Some(3)].into_iter();
    let all =
        firsts.flat_map(|a| [None, Some(1)].into_iter().flat_map(move |b| [[a, b, None], [a, b, Some(2)]]));
    all.skip(1).collect()
}

/// Where the clients get their members.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    Service,
    /// A fixed list of them.
    Names,
    /// The same, and so exempt from rule 4.
    Addresses,
}

impl Source {
    fn survey(self) -> Survey {
        Survey::new(self == Self::Service)
    }
}

#[derive(Clone, Copy)]
struct Value {
    version: u32,
    stamp: Stamp,
    /// Its server, and the witnesses that were in that one's view when it was stored.
    guardians: [Option<Run>; SERVERS],
    /// Whom the client that replaced it had reached.
    told: Told,
    /// That client was of another lineage, and had not reached this server.
    is_replaced_by_another_cache: bool,
}

#[derive(Clone, Copy)]
enum Told {
    Guardian,
    /// A witness that was across a partition when the value was stored. Only a reader that reaches it too can know.
    Estranged(Run),
    Nobody,
}

#[derive(Clone)]
struct Server {
    ledger: Ledger,
    began: Duration,
    stamp: u64,
    values: [Option<Value>; KEY_COUNT],
}

impl Server {
    fn new(run: u64, began: Duration) -> Self {
        Self { ledger: Ledger::new(Run(run)), began, stamp: 0, values: [None; _] }
    }

    fn answer(&mut self, query: Query, may_change: bool, now: Duration) -> Reply {
        self.stamp += 1;
        self.ledger.answer(query, may_change, Stamp(self.stamp), now - self.began)
    }
}

#[derive(Clone)]
struct Pass {
    about: u32,
    round: Round,
    unsent: Vec<(SocketAddr, Query)>,
    replies: Vec<(SocketAddr, Reply)>,
}

#[derive(Clone, Default)]
pub struct Client {
    pub is_read_only: bool,
    roster: Roster,
    /// The servers that it cannot reach.
    pub cut: [bool; SERVERS],
    /// Its members have changed since its last step.
    has_news: bool,
    /// How often they have. A real client, too, knows members that have come back from those that have stayed.
    changes: u32,
    survey: Survey,
    agreement: Option<(u32, Agreement)>,
    pass: Option<Pass>,
}

impl Client {
    pub fn follow(&mut self, roster: Roster) {
        if std::mem::replace(&mut self.roster, roster) != roster {
            (self.has_news, self.changes) = (true, self.changes + 1);
        }
    }
}

#[derive(Clone)]
pub struct World {
    pub now: Duration,
    pub clients: Vec<Client>,
    source: Source,
    /// A stale hit does not count if its writer could tell nobody who knew of its server.
    pub has_excuse: bool,
    /// Nor does it if its writer counted as another cache's.
    pub excuses_lineages: bool,
    /// Clients waive rule 6 for immutable keys.
    pub attesting: Attesting,
    servers: [Server; SERVERS],
    runs: u64,
    versions: [u32; KEY_COUNT],
}

impl World {
    /// The last client may only read.
    pub fn new(source: Source, clients: usize, roster: Roster) -> Self {
        let client = |number| Client {
            roster,
            is_read_only: number == clients,
            survey: source.survey(),
            ..Client::default()
        };
        Self {
            now: Duration::ZERO,
            clients: (1..=clients).map(client).collect(),
            servers: std::array::from_fn(|run| Server::new(run as u64 + 1, Duration::ZERO)),
            source,
            has_excuse: false,
            excuses_lineages: false,
            attesting: Attesting::Required,
            runs: SERVERS as u64,
            versions: [0; _],
        }
    }

    pub fn restart(&mut self, server: usize) {
        self.runs += 1;
        self.servers[server] = Server::new(self.runs, self.now);
    }

    pub fn restart_client(&mut self, client: usize) {
        let Client { is_read_only, roster, cut, .. } = self.clients[client];
        self.clients[client] =
            Client { is_read_only, roster, cut, survey: self.source.survey(), ..Client::default() };
    }

    /// Time passes, in which these clients run but none of their messages arrive. The others are paused.
    pub fn wait(&mut self, time: Duration, running: &[usize]) {
        let end = self.now + time;
        while self.now < end {
            self.now = end.min(self.now + HEARTBEAT);
            for &client in running {
                let Client { survey, has_news, .. } = &mut self.clients[client];
                survey.keep_vigil(!std::mem::take(has_news), self.now);
            }
        }
    }

    /// Takes a client's round one message further, or begins one. Returns whether it goes on.
    pub fn step(&mut self, client: usize, wants_claim: bool, choose: impl FnOnce(usize) -> usize) -> bool {
        self.now += Duration::from_nanos(1);
        let (client, now) = (&mut self.clients[client], self.now);
        client.survey.keep_vigil(!std::mem::take(&mut client.has_news), now);
        let (about, round, step) = match client.pass.take() {
            None => {
                let listed = NAMES.into_iter().zip(client.roster).filter_map(|(member, server)| {
                    let addresses = vec![([10, 0, 0, 1], server? as u16).into()];
                    Some(Listed { member, addresses, is_replaceable: self.source != Source::Addresses })
                });
                let (round, step) = client.survey.begin(listed.collect(), wants_claim, now);
                (client.changes, round, step)
            }
            Some(mut pass) if pass.unsent.is_empty() => {
                let step = client.survey.hear(&mut pass.round, pass.replies, now);
                (pass.about, pass.round, step)
            }
            Some(mut pass) => {
                let (address, query) = pass.unsent.swap_remove(choose(pass.unsent.len()));
                let server = usize::from(address.port());
                if !client.cut[server] {
                    pass.replies
                        .push((address, self.servers[server].answer(query, !client.is_read_only, now)));
                }
                client.pass = Some(pass);
                return true;
            }
        };
        match step {
            Step::Ask(unsent) => client.pass = Some(Pass { about, round, unsent, replies: Vec::new() }),
            Step::Done(agreement) => client.agreement = Some((about, agreement)),
        }
        client.pass.is_some()
    }

    /// Ends the round that is under way, and runs another.
    pub fn round(&mut self, client: usize, wants_claim: bool) {
        for _ in 0..=usize::from(self.clients[client].pass.is_some()) {
            while self.step(client, wants_claim, |_| 0) {}
        }
    }

    fn agreement(&self, client: usize) -> Option<&Agreement> {
        let Client { changes, agreement, .. } = &self.clients[client];
        agreement.as_ref().filter(|(about, it)| about == changes && it.holds_at(self.now)).map(|(_, it)| it)
    }

    fn reached(&self, client: usize) -> Vec<Run> {
        self.agreement(client).iter().flat_map(|it| &it.standings).map(|it| it.permit.run).collect()
    }

    fn admit(&self, client: usize, key: usize, usage: Use) -> Result<(usize, Permit), Obstacle> {
        let members = NAMES.into_iter().zip(self.clients[client].roster);
        let mut members = Vec::from_iter(members.filter_map(|(member, server)| Some((member, server?))));
        members.sort_by_key(|(member, _)| member.bid(&KEYS[key]));
        let at = |(member, server): (Member, usize)| {
            let agreement = self.agreement(client).filter(|_| !self.clients[client].cut[server]);
            Ok((
                server,
                agreement.ok_or(Obstacle::Silent)?.admit(
                    member,
                    Some(&KEYS[key]),
                    usage,
                    self.attesting,
                    self.now,
                )?,
            ))
        };
        let owner = members.pop().unwrap();
        // A batch may have placed its keys by earlier members.
        let mut elsewhere = members.into_iter().filter(|_| usage == Use::Change).map(at);
        elsewhere.find(Result::is_ok).unwrap_or_else(|| at(owner))
    }

    /// Whether `key` is a hit, by the agreement that the client has. An error if the hit is stale.
    pub fn read(&self, client: usize, key: usize) -> Result<bool, String> {
        let Ok((index, permit)) = self.admit(client, key, Use::Read) else { return Ok(false) };
        let Server { ledger, values, .. } = &self.servers[index];
        let counts = |it: &Value| it.stamp >= permit.floor && ledger.believes(&KEYS[key], it.stamp);
        let could_know = |value: Value| match value.told {
            _ if self.excuses_lineages && value.is_replaced_by_another_cache => false,
            _ if !self.has_excuse => true,
            Told::Guardian => true,
            Told::Estranged(run) => self.reached(client).contains(&run),
            Told::Nobody => false,
        };
        match values[key].filter(|value| ledger.is_meant_by(permit) && counts(value)) {
            Some(value) if value.version != self.versions[key] && could_know(value) => {
                Err(format!("server {index} gave client {client} a stale value of key {key}"))
            }
            value => Ok(value.is_some()),
        }
    }

    /// Whether `key` is stored, by the agreement that the client has.
    pub fn write(&mut self, client: usize, key: usize) -> bool {
        let Ok((index, permit)) = self.admit(client, key, Use::Change) else { return false };
        for (address, permit) in Vec::from_iter(self.agreement(client).unwrap().copies(Some(&KEYS[key]))) {
            let spared = usize::from(address.port());
            if self.clients[client].cut[spared] || !self.servers[spared].ledger.is_spared_by(permit) {
                return false;
            }
            self.servers[spared].values[key] = None;
        }
        if !self.servers[index].ledger.allows(permit, Some(&KEYS[key])) {
            return false;
        }
        let reached = self.reached(client);
        let replies = self.servers.each_mut().map(|it| it.answer(Query::default(), false, self.now));
        let views = replies.each_ref().map(|it| (it.status.version.run, it.record.as_ref().unwrap().view()));
        let ours = views[index].1.unwrap();
        for (server, (run, view)) in self.servers.iter_mut().zip(views) {
            let Some(value) = server.values[key].as_mut().filter(|it| it.version == self.versions[key])
            else {
                continue;
            };
            value.is_replaced_by_another_cache =
                view.unwrap().lineage != ours.lineage && !reached.contains(&run);
            value.told = if view
                .unwrap()
                .runs()
                .any(|run| reached.contains(&run) && value.guardians.contains(&Some(run)))
            {
                Told::Guardian
            } else {
                view.unwrap().runs().find(|run| reached.contains(run)).map_or(Told::Nobody, Told::Estranged)
            };
        }
        let guardians =
            views.map(|(run, view)| ours.runs().find(|&seated| seated == run && view == Some(ours)));
        let server = &mut self.servers[index];
        self.versions[key] += 1;
        server.stamp += 1;
        server.values[key] = Some(Value {
            version: self.versions[key],
            stamp: Stamp(server.stamp),
            guardians,
            told: Told::Nobody,
            is_replaced_by_another_cache: false,
        });
        true
    }

    /// Reads every key as a real client does, and counts the hits.
    pub fn read_all(&mut self, client: usize) -> Result<usize, String> {
        if self.agreement(client).is_none() {
            self.round(client, false);
        }
        (0..KEY_COUNT).map(|key| self.read(client, key).map(usize::from)).sum()
    }

    /// Stores every key, waits out any handover, and counts the successes.
    pub fn write_all(&mut self, client: usize) -> usize {
        self.round(client, true);
        let left = Vec::from_iter((0..KEY_COUNT).filter(|&key| !self.write(client, key)));
        let obstacle = left.iter().filter_map(|&key| self.admit(client, key, Use::Change).err()).max();
        if let Some(Obstacle::HeldUntil(end)) = obstacle {
            self.wait(end - self.now, &[client]);
            self.round(client, true);
        }
        KEY_COUNT - left.into_iter().filter(|&key| !self.write(client, key)).count()
    }
}
