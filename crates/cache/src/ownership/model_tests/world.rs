//! Four servers, three names and some clients, made of the real [`Ledger`] and [`Survey`].

use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use crate::IMMUTABLE_PREFIX;
use crate::ownership::*;

pub const SERVERS: usize = 4;
const NAMES: [Member; 3] = [Member(0), Member(1), Member(2)];

/// One ordinary key for each order in which the names can bid, and one immutable key.
static KEYS: LazyLock<[Vec<Vec<u8>>; 2]> = LazyLock::new(|| {
    let order = |key: &[u8]| NAMES.map(|name| NAMES.iter().filter(|it| it.bid(key) > name.bid(key)).count());
    ["", IMMUTABLE_PREFIX].map(|prefix| {
        let mut keys = Vec::from_iter((0..=255).map(|byte| [prefix.as_bytes(), &[byte]].concat()));
        keys.sort_by_key(|key| order(key));
        keys.dedup_by_key(|key| order(key));
        keys
    })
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

fn address_of(server: usize) -> SocketAddr {
    ([10, 0, 0, 1], server as u16).into()
}

#[derive(Clone, Copy)]
struct Value {
    version: u32,
    stamp: Stamp,
    /// Its server, and the other members that had that one's list when it was stored. One that is excused as silent drops out,
    /// and so does one that leaves the list.
    guardians: [Option<Run>; SERVERS],
    /// The client that replaced it had reached one of those.
    is_told: bool,
    /// That client was of another lineage, and had not reached this server.
    is_replaced_by_another_cache: bool,
}

#[derive(Clone)]
struct Server {
    run: Run,
    ledger: Ledger,
    began: Duration,
    /// The members that the last attestation called silent.
    excused: Vec<Member>,
    values: [Option<Value>; KEY_COUNT],
}

#[derive(Clone)]
struct Pass {
    about: u32,
    unsent: Vec<(SocketAddr, Query)>,
    replies: Vec<(SocketAddr, Reply)>,
}

#[derive(Clone, Default)]
pub struct Client {
    pub is_read_only: bool,
    roster: Roster,
    /// The servers that it cannot reach.
    pub cut: [bool; SERVERS],
    /// Its members have changed since its last pass began.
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

    fn ask(&mut self, now: Duration) {
        let listed = NAMES
            .into_iter()
            .zip(self.roster)
            .filter_map(|(member, server)| Some(Listed { member, addresses: vec![address_of(server?)] }));
        let unsent = self.survey.ask(listed.collect(), std::mem::take(&mut self.has_news), now);
        self.pass = Some(Pass { about: self.changes, unsent, replies: Vec::new() });
    }
}

#[derive(Clone)]
pub struct World {
    pub now: Duration,
    pub clients: Vec<Client>,
    origin: Origin,
    /// A stale hit does not count if its writer could tell nobody who knew of its server.
    pub has_excuse: bool,
    /// Nor does it if its writer counted as another cache's.
    pub excuses_lineages: bool,
    /// The kind of all its keys. An immutable value is made stale only by a delete or clear.
    pub is_immutable: bool,
    /// Random walks also delete and clear.
    pub has_removals: bool,
    /// A server that restarts finds its predecessor's file.
    pub has_files: bool,
    /// How far each host's wall clock is ahead. A server reads that as it starts.
    pub skews: [Duration; SERVERS],
    servers: [Server; SERVERS],
    runs: u64,
    versions: [u32; KEY_COUNT],
}

impl World {
    /// The last client may only read.
    pub fn new(origin: Origin, clients: usize, roster: Roster) -> Self {
        let client = |number| Client {
            roster,
            is_read_only: number == clients,
            survey: Survey::new(origin),
            ..Client::default()
        };
        let server = Server {
            run: Run(0),
            ledger: Ledger::default(),
            began: Duration::ZERO,
            excused: Vec::new(),
            values: [None; _],
        };
        let mut world = Self {
            now: LEASE,
            clients: (1..=clients).map(client).collect(),
            servers: std::array::from_fn(|_| server.clone()),
            origin,
            has_excuse: false,
            excuses_lineages: false,
            is_immutable: false,
            has_removals: false,
            has_files: false,
            skews: Default::default(),
            runs: 0,
            versions: [0; _],
        };
        (0..SERVERS).for_each(|server| world.restart(server));
        world
    }

    pub fn restart(&mut self, server: usize) {
        self.runs += 1;
        let (run, Ledger { tenure, mut dates, .. }) = (Run(self.runs), self.servers[server].ledger.clone());
        dates.began = dates.began.plus(self.now - self.servers[server].began);
        let inherited = if self.has_files { (tenure, dates) } else { Default::default() };
        let ledger = Ledger::new(run, Stamp::ZERO.plus(self.now + self.skews[server]), inherited);
        self.servers[server] =
            Server { run, ledger, began: self.now, excused: Vec::new(), values: [None; _] };
    }

    /// What has been changed so far was another cache's, so no value is stale.
    pub fn forgive(&mut self) {
        for server in &mut self.servers {
            for (value, &version) in server.values.iter_mut().zip(&self.versions) {
                value.iter_mut().for_each(|it| it.version = version);
            }
        }
    }

    pub fn swap_files(&mut self, [one, other]: [usize; 2]) {
        let [one, other] = self.servers.get_disjoint_mut([one, other]).unwrap();
        std::mem::swap(one, other);
    }

    pub fn restart_client(&mut self, client: usize) {
        let Client { is_read_only, roster, cut, .. } = self.clients[client];
        self.clients[client] =
            Client { is_read_only, roster, cut, survey: Survey::new(self.origin), ..Client::default() };
    }

    /// Time passes, in which these clients run a round at each heartbeat. The others are paused.
    pub fn wait(&mut self, time: Duration, running: &[usize]) {
        let end = self.now + time;
        while self.now + HEARTBEAT <= end {
            self.now += HEARTBEAT;
            running.iter().for_each(|&client| self.round(client, false));
        }
        self.now = end.max(self.now);
    }

    /// Takes a client's round one message further, or begins one. Returns whether it goes on.
    pub fn step(&mut self, client: usize, wants_claim: bool, choose: impl FnOnce(usize) -> usize) -> bool {
        self.step_for(client, Errand { wants_claim, missed: Vec::new() }, choose)
    }

    fn step_for(&mut self, index: usize, errand: Errand, choose: impl FnOnce(usize) -> usize) -> bool {
        self.now += Duration::from_micros(1);
        let (client, now) = (&mut self.clients[index], self.now);
        match client.pass.take() {
            None => {
                client.survey.begin_round(errand);
                client.ask(now);
            }
            Some(pass) if pass.unsent.is_empty() => match client.survey.hear(pass.replies, now) {
                Some(agreement) => client.agreement = Some((pass.about, agreement)),
                None => client.ask(now),
            },
            Some(mut pass) => {
                let (address, query) = pass.unsent.swap_remove(choose(pass.unsent.len()));
                let (server, may_change) = (usize::from(address.port()), !client.is_read_only);
                if !client.cut[server] {
                    pass.replies.push((address, self.answer(server, query, may_change)));
                }
                self.clients[index].pass = Some(pass);
            }
        }
        self.clients[index].pass.is_some()
    }

    fn answer(&mut self, server: usize, query: Query, may_change: bool) -> Reply {
        let keys = &KEYS[usize::from(self.is_immutable)];
        let Server { ledger, began, values, excused, .. } = &mut self.servers[server];
        if let Some(attestation) = &query.attestation {
            excused.clone_from(&attestation.silent);
        }
        for member in query.attestation.iter().flat_map(|it| it.silent.iter()) {
            let silent = ledger.tenure.view.seat_of(*member).and_then(|seat| seat.address);
            for (value, silent) in values.iter_mut().flatten().zip(silent.into_iter().cycle()) {
                value.guardians[usize::from(silent.port())] = None;
            }
        }
        let (reply, removals) = ledger.answer(query, may_change, self.now - *began);
        let is_member =
            |other| ledger.tenure.view.listed.iter().any(|it| it.address == Some(address_of(other)));
        for other in (0..SERVERS).filter(|&other| other != server && !is_member(other)) {
            values.iter_mut().flatten().for_each(|value| value.guardians[other] = None);
        }
        for removal in removals {
            match removal {
                Removal::All => *values = [None; _],
                Removal::Key(key, date) => {
                    values[keys.iter().position(|it| **it == *key).unwrap()].take_if(|it| it.stamp < date);
                }
            }
        }
        reply
    }

    /// Ends the round that is under way, and runs another.
    pub fn round(&mut self, client: usize, wants_claim: bool) {
        self.round_for(client, Errand { wants_claim, missed: Vec::new() });
    }

    fn round_for(&mut self, client: usize, errand: Errand) {
        for _ in 0..=usize::from(self.clients[client].pass.is_some()) {
            while self.step_for(client, errand.clone(), |_| 0) {}
        }
    }

    fn agreement(&self, client: usize) -> Option<&Agreement> {
        let Client { changes, agreement, .. } = &self.clients[client];
        agreement.as_ref().filter(|(about, it)| about == changes && it.holds_at(self.now)).map(|(_, it)| it)
    }

    fn key(&self, key: usize) -> &'static [u8] {
        &KEYS[usize::from(self.is_immutable)][key]
    }

    /// A client's members, by their bids. The owner is the last.
    fn bidders(&self, client: usize, key: usize) -> Vec<(Member, usize)> {
        let members = NAMES.into_iter().zip(self.clients[client].roster);
        let mut members = Vec::from_iter(members.filter_map(|(member, server)| Some((member, server?))));
        members.sort_by_key(|(member, _)| member.bid(self.key(key)));
        members
    }

    pub fn owner(&self, client: usize, key: usize) -> usize {
        self.bidders(client, key).pop().unwrap().1
    }

    fn admit_at(
        &self,
        client: usize,
        (member, server): (Member, usize),
        key: Option<&[u8]>,
        usage: Use,
    ) -> Admitted {
        let agreement = self.agreement(client).filter(|_| !self.clients[client].cut[server]);
        let attesting =
            if self.is_immutable && key.is_some() { Attesting::Waived } else { Attesting::Required };
        let permit = agreement.ok_or(Obstacle::Silent)?.admit(
            member,
            key,
            (usage, attesting),
            (self.now, self.now),
        )?;
        Ok((member, server, permit))
    }

    fn admit(&self, client: usize, key: usize, usage: Use) -> Admitted {
        let (mut members, at) =
            (self.bidders(client, key), |it| self.admit_at(client, it, Some(self.key(key)), usage));
        let owner = members.pop().unwrap();
        // A batch may have placed its keys by earlier members.
        let mut elsewhere = members.into_iter().filter(|_| usage != Use::Read).map(at);
        elsewhere.find(Result::is_ok).unwrap_or_else(|| at(owner))
    }

    /// Whether `key` is a hit, by the agreement that the client has. An error if the hit is stale.
    pub fn read(&self, client: usize, key: usize) -> Result<bool, String> {
        // A client that is told to look anew may find what it has found before, if that was just now.
        let mut now = self.now;
        if let Some(agreement) =
            self.agreement(client).filter(|it| now - it.asked_at < Duration::from_micros(10))
        {
            now = agreement.asked_at;
        }
        let (member, index) = self.bidders(client, key).pop().unwrap();
        let attesting = if self.is_immutable { Attesting::Waived } else { Attesting::Required };
        let agreement = self.agreement(client).filter(|_| !self.clients[client].cut[index]);
        let admit =
            |it: &Agreement| it.admit(member, Some(self.key(key)), (Use::Read, attesting), (now, now)).ok();
        let Some(permit) = agreement.and_then(admit) else { return Ok(false) };
        let Server { ledger, values, .. } = &self.servers[index];
        let counts = |it: &Value| it.stamp >= permit.floor && ledger.believes(self.key(key), it.stamp);
        let is_excused = |value: Value| {
            self.excuses_lineages && value.is_replaced_by_another_cache || self.has_excuse && !value.is_told
        };
        match values[key].filter(|value| ledger.is_meant_by(permit) && counts(value)) {
            Some(value) if value.version != self.versions[key] && !is_excused(value) => {
                Err(format!("server {index} gave client {client} a stale value of key {key}"))
            }
            value => Ok(value.is_some()),
        }
    }

    /// Removes `key`, or every key, at the servers other than `member`. Gives what silent ones miss, unless one refuses.
    fn remove_copies(
        &mut self,
        client: usize,
        member: Member,
        key: Option<usize>,
        usage: Use,
    ) -> Option<Vec<Fact>> {
        let (copies, missed) = self.agreement(client)?.copies(member, key.map(|key| self.key(key)), usage);
        for (_, address, permit) in copies {
            self.remove_at(client, address.port().into(), permit, key).then_some(())?;
        }
        Some(missed)
    }

    fn remove_at(&mut self, client: usize, server: usize, permit: Permit, key: Option<usize>) -> bool {
        let name = key.map(|key| self.key(key));
        let Server { ledger, values, began, .. } = &mut self.servers[server];
        let Client { cut, is_read_only, .. } = self.clients[client];
        if cut[server] || is_read_only || !ledger.is_meant_by(permit) || !ledger.allows_removal(permit, name)
        {
            return false;
        }
        match key {
            Some(key) => values[key] = None,
            None => *values = [None; _],
        }
        ledger.note_removal(name, self.now - *began);
        true
    }

    fn record(&mut self, client: usize, missed: Vec<Fact>) -> bool {
        missed.is_empty() || {
            self.round_for(client, Errand { wants_claim: true, missed });
            self.agreement(client).is_some_and(|it| it.is_recorded)
        }
    }

    /// Makes the values of `key` stale, since `client` has changed it.
    fn outdate(&mut self, client: usize, key: usize) {
        let agreement = self.agreement(client).unwrap();
        let (reached, lineage) =
            (Vec::from_iter(agreement.reached.values().map(|it| it.1.run)), agreement.ours.lineage);
        for Server { run, ledger, values, .. } in &mut self.servers {
            if let Some(value) = values[key].as_mut().filter(|it| it.version == self.versions[key]) {
                value.is_replaced_by_another_cache =
                    ledger.tenure.view.lineage != lineage && !reached.contains(run);
                value.is_told = value.guardians.iter().flatten().any(|run| reached.contains(run));
            }
        }
        self.versions[key] += 1;
    }

    /// Whether `key` is stored, by the agreement that the client has.
    pub fn write(&mut self, client: usize, key: usize) -> bool {
        self.now += Duration::from_micros(1);
        let Ok((member, index, permit)) = self.admit(client, key, Use::Store) else { return false };
        let is_alone = self.remove_copies(client, member, Some(key), Use::Store).is_some();
        let ledger = &self.servers[index].ledger;
        if !is_alone || !ledger.is_meant_by(permit) || !ledger.allows(permit, self.key(key)) {
            return false;
        }
        let listed = &ledger.tenure.view.listed;
        let guardians = std::array::from_fn(|other| {
            let Server { run, ledger, .. } = &self.servers[other];
            let is_witness = |seat: &Seat| !self.servers[index].excused.contains(&seat.member);
            let is_member =
                listed.iter().any(|seat| seat.address == Some(address_of(other)) && is_witness(seat));
            (is_member && ledger.tenure.view.listed == *listed).then_some(*run)
        });
        if !self.is_immutable {
            self.outdate(client, key);
        }
        let Server { ledger, values, began, .. } = &mut self.servers[index];
        let (version, stamp) = (self.versions[key], ledger.date_offer(self.now - *began));
        values[key] =
            Some(Value { version, stamp, guardians, is_told: false, is_replaced_by_another_cache: false });
        true
    }

    /// Whether `key` is deleted, by the agreement that the client has.
    pub fn delete(&mut self, client: usize, key: usize) -> bool {
        self.now += Duration::from_micros(1);
        let Ok((member, index, permit)) = self.admit(client, key, Use::Remove) else { return false };
        let Some(missed) = self.remove_copies(client, member, Some(key), Use::Remove) else { return false };
        let is_deleted = self.remove_at(client, index, permit, Some(key)) && self.record(client, missed);
        if is_deleted {
            self.outdate(client, key);
        }
        is_deleted
    }

    /// Whether the cache is cleared, by the agreement that the client has.
    pub fn clear(&mut self, client: usize) -> bool {
        self.now += Duration::from_micros(1);
        let members =
            self.bidders(client, 0).into_iter().map(|it| self.admit_at(client, it, None, Use::Remove));
        let Ok(members) = members.collect::<Result<Vec<_>, _>>() else { return false };
        let Some(missed) = self.remove_copies(client, members[0].0, None, Use::Remove) else { return false };
        let is_cleared =
            members.iter().all(|&(_, server, permit)| self.remove_at(client, server, permit, None))
                && self.record(client, missed);
        (0..KEY_COUNT).filter(|_| is_cleared).for_each(|key| self.outdate(client, key));
        is_cleared
    }

    /// Reads every key as a real client does, and counts the hits.
    pub fn read_all(&mut self, client: usize) -> Result<usize, String> {
        if self.agreement(client).is_none_or(|it| !it.others.is_empty()) {
            self.round(client, false);
        }
        (0..KEY_COUNT).map(|key| self.read(client, key).map(usize::from)).sum()
    }

    /// Stores every key, waits out any handover, and counts the successes.
    pub fn write_all(&mut self, client: usize) -> usize {
        self.round(client, true);
        let left = Vec::from_iter((0..KEY_COUNT).filter(|&key| !self.write(client, key)));
        let obstacle = left.iter().filter_map(|&key| self.admit(client, key, Use::Store).err()).max();
        if let Some(Obstacle::HeldUntil(end)) = obstacle {
            self.wait(end - self.now, &[client]);
            self.round(client, true);
        }
        KEY_COUNT - left.into_iter().filter(|&key| !self.write(client, key)).count()
    }
}

type Admitted = Result<(Member, usize, Permit), Obstacle>;
