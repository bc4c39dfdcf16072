//! Keys: what makes a host a member, and names its role.

use std::net::SocketAddr;
use std::str::FromStr;
use std::sync::{Arc, LazyLock};

use derive_more::{From, Into};
use hex::FromHex;
use rustc_hash::FxHashMap;

use super::{Credential, KeyId, PairKeys, SharedKeys, expand};
use crate::failure::Refusal;

/// A line with so many of a key's digits in a row is that key's, with a slip in it. One slip leaves at least 31.
const KNOWN_BY_DIGITS: usize = 24;

/// A 256-bit key shared by a cluster. Written as 64 hexadecimal digits.
#[derive(Clone, derive_more::Debug, PartialEq, Eq, From, Into)]
#[debug("Key(..)")]
pub struct Key(pub(super) [u8; 32]);

impl Key {
    /// A new key from the operating system's randomness.
    pub fn generate() -> Self {
        let mut bytes = [0; 32];
        // Straight from the kernel: aws-lc's own generator spends 30 ms gathering entropy in each process.
        getrandom::fill(&mut bytes).expect("the operating system has randomness");
        Self(bytes)
    }

    /// The key's text. Keep it out of logs.
    pub fn to_hex(&self) -> String {
        hex::encode(self.0)
    }
}

/// Text that is not a key, or a list of keys. It never quotes the text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}{problem}", line.map_or_else(String::new, |line| format!("line {line}: ")))]
pub struct ParseKeyError {
    line: Option<usize>,
    problem: &'static str,
}

impl ParseKeyError {
    const NO_KEY: Self = Self::new("a key is 64 hexadecimal digits; `lanebreak keygen` prints one");
    const NO_ROLE: Self =
        Self::new("a role has 1 to 63 letters, digits, `-`, `_` and `.`, and stands before its key");
    const TWO_ROLES: Self =
        Self::new("an earlier key has the same fingerprint; give each role a key of its own");

    const fn new(problem: &'static str) -> Self {
        Self { line: None, problem }
    }
}

impl FromStr for Key {
    type Err = ParseKeyError;

    fn from_str(text: &str) -> Result<Self, ParseKeyError> {
        FromHex::from_hex(text.trim()).map(Self).map_err(|_| ParseKeyError::NO_KEY)
    }
}

/// A role in which an endpoint calls, by its place among those that [`Keys::for_roles`] was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RoleId(pub u32);

impl RoleId {
    /// A call with this shows the first key, whichever role its address has.
    pub const FIRST_KEY: Self = Self(u32::MAX);
    /// No place is so high. The bits below the next are those of a key's fingerprint.
    const OF_A_KEY: u32 = 1 << 31;

    /// From here, for as many as [`Self::MAX_DEMANDS`], roles stand for what a server's certificate must say.
    const OF_A_DEMAND: u32 = 1 << 30;
    /// One above the highest number of a demand.
    pub const MAX_DEMANDS: u32 = 1 << 29;

    fn of_key(id: KeyId) -> Self {
        Self(Self::OF_A_KEY | id.0 >> 2)
    }

    /// A role that calls only with [pair keys](PairKeys), whose owner knows what `number` asks of a server.
    pub fn of_demand(number: u32) -> Option<Self> {
        (number < Self::MAX_DEMANDS).then_some(Self(Self::OF_A_DEMAND | number))
    }

    /// The reverse.
    pub fn as_demand(self) -> Option<u32> {
        self.0.checked_sub(Self::OF_A_DEMAND).filter(|&number| number < Self::MAX_DEMANDS)
    }
}

/// The position of the key that nobody holds, with which an endpoint calls once its own has been revoked.
const NOT_IN_THE_FILE: usize = usize::MAX;

/// The keys that an endpoint holds. It calls with the first, and accepts callers with any.
///
/// A key may have a name, which is the role of whoever calls with it. As text, each line has a key, or a role and a key.
#[derive(Clone, Debug)]
pub struct Keys {
    first: Arc<Credential>,
    by_id: Arc<FxHashMap<KeyId, Arc<Credential>>>,
    by_role: Arc<[Option<Arc<Credential>>]>,
    /// The role for each peer's calls, unless a call has its own.
    roles_by_peer: Arc<FxHashMap<SocketAddr, RoleId>>,
    pairs: Option<(Arc<dyn PairKeys>, SharedKeys)>,
    /// Rises with each change, so that a partition which gets two versions out of order keeps the newer.
    pub(crate) serial: u64,
}

impl Keys {
    /// No keys: packets carry a checksum, and anyone can read them or call.
    pub fn none() -> Self {
        Self::only(Credential::none())
    }

    /// Keys with their roles. A role may have several, as during a rotation.
    pub fn named<R: AsRef<str>>(keys: impl IntoIterator<Item = (R, Key)>) -> Result<Self, ParseKeyError> {
        let add = |all, (role, key): (R, Key)| Self::add(all, Some(role.as_ref()), key).map(Some);
        keys.into_iter().try_fold(None, add)?.ok_or(ParseKeyError::NO_KEY)
    }

    /// Accepts callers that use `key` too, as during a rotation. They have no role.
    pub fn also(mut self, key: Key) -> Self {
        self.insert(Credential::new(None, key));
        self
    }

    /// Each key's role and fingerprint: first the key that calls, and then the others by role.
    pub fn fingerprints(&self) -> Vec<(Option<&str>, KeyId)> {
        let held = self.by_id.values().filter(|it| it.position != NOT_IN_THE_FILE);
        let mut all = Vec::from_iter(held.map(|it| (it.role.as_deref(), it.id)));
        all.sort_by_key(|&(role, id)| (!self.is_first(id), role, id.0));
        all
    }

    /// Whether calls use this key, unless they are given a role.
    #[doc(hidden)]
    pub fn is_first(&self, id: KeyId) -> bool {
        id == self.first.id
    }

    /// Whether `role` can name a key. A name is shorter than a key, so no key is ever shown in the place of one.
    pub fn check_role(role: &str) -> Result<(), ParseKeyError> {
        let is_plain = role.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        if is_plain && (1..64).contains(&role.len()) { Ok(()) } else { Err(ParseKeyError::NO_ROLE) }
    }

    /// `None` if the key is not held, and `Some(None)` if it has no role.
    #[doc(hidden)]
    pub fn role_of(&self, id: KeyId) -> Option<Option<&str>> {
        Some(self.by_id.get(&id)?.role.as_deref())
    }

    /// What the certificate names with which a caller has agreed this pair key, if that is still held.
    #[doc(hidden)]
    pub fn names_of(&self, id: KeyId) -> Option<Arc<[Box<str>]>> {
        self.find(id).filter(|_| id.is_of_a_pair()).map(|it| it.names.clone())
    }

    /// The same keys, beside those that TLS agrees, if it does.
    #[doc(hidden)]
    #[must_use]
    pub fn with_pairs(self, pairs: Option<(Arc<dyn PairKeys>, SharedKeys)>) -> Self {
        match pairs {
            Some((_, SharedKeys::Refuse)) => Self { pairs, by_id: Arc::default(), ..Key::generate().into() },
            _ => Self { pairs, ..self },
        }
    }

    /// What [`Self::with_pairs`] was given.
    #[doc(hidden)]
    pub fn pairs(&self) -> Option<(Arc<dyn PairKeys>, SharedKeys)> {
        self.pairs.clone()
    }

    /// The same keys, which can call in these `roles`, and call each of `peers` in its own.
    #[doc(hidden)]
    pub fn for_roles(
        &self,
        serial: u64,
        roles: &[String],
        peers: impl Iterator<Item = (SocketAddr, RoleId)>,
    ) -> Self {
        let first_of = |role: &String| {
            let keys = self.by_id.values().filter(|it| it.role.as_deref() == Some(role));
            keys.min_by_key(|it| it.position).cloned()
        };
        let (by_role, roles_by_peer) = (roles.iter().map(first_of).collect(), Arc::new(peers.collect()));
        Self { by_role, roles_by_peer, serial, ..self.clone() }
    }

    /// These keys, less those whose lines are plainly gone from `text`, which need not be usable. `None` if none is gone.
    ///
    /// A text that names none of them, not even in a comment, is what a failed write has left. One with `damage` may have
    /// been cut, and may have another order. So a key is gone from it only if the keys on both sides of its place are there in order,
    /// or it alone is missing at an end. If no key of the first key's role is left, calls use one that nobody holds.
    #[doc(hidden)]
    pub fn less_those_gone_from(&self, text: &str, damage: Option<Damage>) -> Option<Self> {
        let is_meant = |line: &&str| !is_set_aside(line);
        let (place_of, line_of) =
            (finder_in([text].into_iter()), finder_in(lines_without_comments(text).filter(is_meant)));
        let (mut left, mut listed): (Vec<_>, Vec<_>) =
            self.by_id.values().partition(|it| it.position == NOT_IN_THE_FILE);
        listed.sort_by_key(|it| it.position);
        // A text that still ends with its last key has not been cut.
        let last_line = lines_without_comments(text).filter(|line| !line.trim().is_empty()).last();
        let has_its_end = listed.last().and_then(|it| finder_in(last_line.into_iter())(&it.key)).is_some();
        let damage = damage.filter(|&damage| damage == Damage::Unfinished || !has_its_end);
        let (mut missing, mut before) = (Vec::new(), None);
        for credential in listed {
            let Some(place) = place_of(&credential.key) else {
                missing.push(credential);
                continue;
            };
            let are_gone = damage.is_none() || before.map_or(missing.len() == 1, |before| before < place);
            left.extend(missing.drain(..).filter(|_| !are_gone));
            left.extend(line_of(&credential.key).map(|_| credential));
            before = Some(place);
        }
        before?;
        if damage.is_some_and(|damage| damage == Damage::Unfinished || missing.len() > 1) {
            left.append(&mut missing);
        }
        (left.len() < self.by_id.len()).then_some(())?;
        let first = left
            .iter()
            .filter(|it| it.role == self.first.role)
            .min_by_key(|it| (it.id != self.first.id, it.position));
        let nobodys = || Credential::new(None, Key::generate()).at(NOT_IN_THE_FILE);
        let first = first.map_or_else(|| nobodys().into(), |&it| it.clone());
        let by_id = Arc::new(left.into_iter().chain([&first]).map(|it| (it.id, it.clone())).collect());
        Some(Self { first, by_id, ..Self::none() })
    }

    /// A code for `claim` under each key.
    #[doc(hidden)]
    pub fn vouchers(&self, claim: &[u8]) -> Vec<[u8; 16]> {
        let keys = self.by_id.values().filter(|it| it.signer.is_some());
        keys.map(|it| expand(&it.key.0, &[b"lanebreak voucher", claim])).collect()
    }

    #[cfg(any(test, fuzzing))]
    pub(crate) fn first(&self) -> &Credential {
        &self.first
    }

    pub(crate) fn role_for(&self, peer: SocketAddr) -> Option<RoleId> {
        self.roles_by_peer.get(&peer).copied()
    }

    /// A role that calls with the first key. But if a key of another role comes before the present one, it stays with the
    /// present one for as long as that is held.
    #[doc(hidden)]
    pub fn first_role(&self) -> RoleId {
        RoleId::of_key(self.first.id)
    }

    /// Whether `role` is only a way to say "the first key".
    pub(crate) fn stands_for_first(&self, role: RoleId) -> bool {
        role.0 >= RoleId::OF_A_KEY && self.former_first(role).is_none()
    }

    fn former_first(&self, role: RoleId) -> Option<&Arc<Credential>> {
        let may_be_another = role != RoleId::FIRST_KEY && role != self.first_role();
        let former =
            may_be_another.then(|| self.by_id.values().find(|it| RoleId::of_key(it.id) == role))??;
        (former.role != self.first.role).then_some(former)
    }

    /// The key for a hello to `peer`. If there is none, it is one that nobody holds, so that a live peer answers by a reject.
    pub(crate) fn to_call(&self, role: Option<RoleId>, peer: SocketAddr) -> Arc<Credential> {
        let found = match self.pairs_for(role) {
            Some(pairs) => pairs.of_server(role, peer),
            None => self.shared_to_call(role).cloned(),
        };
        static NOBODYS: LazyLock<Arc<Credential>> =
            LazyLock::new(|| Credential::new(None, Key::generate()).into());
        found.unwrap_or_else(|| NOBODYS.clone())
    }

    /// Every shared key, and first of all the one with which we call `peer`.
    pub(crate) fn shared_for(&self, peer: SocketAddr) -> impl Iterator<Item = Arc<Credential>> {
        let own = self.shared_to_call(self.role_for(peer)).map(|it| it.id);
        let mut all = Vec::from_iter(self.by_id.values().cloned());
        all.sort_by_key(|it| (Some(it.id) != own, it.position));
        all.into_iter()
    }

    /// Whether new calls in `role` may still use a session that was opened with `credential`. It takes no lock.
    #[inline]
    pub(crate) fn is_current(&self, role: Option<RoleId>, credential: &Credential) -> bool {
        match credential.id.is_of_a_pair() {
            true => credential.try_use(),
            false => self.shared_to_call(role).is_some_and(|it| it.id == credential.id),
        }
    }

    /// Whether to believe a welcome under `credential`, which our hello had.
    pub(crate) fn is_held(&self, credential: &Credential) -> bool {
        credential.id.is_of_a_pair() || self.by_id.contains_key(&credential.id)
    }

    /// Learns that `peer` does not hold the `credential` of our hello. Returns what to tell the calls that wait.
    pub(crate) fn on_reject(
        &self,
        role: Option<RoleId>,
        peer: SocketAddr,
        credential: &Credential,
    ) -> Refusal {
        self.pairs_for(role).map_or(Refusal::KeyMismatch, |pairs| pairs.on_reject(role, peer, credential.id))
    }

    /// The key of one of our callers: by the name in its hello, or by the whole name that its session has kept.
    pub(crate) fn find(&self, id: KeyId) -> Option<Arc<Credential>> {
        let of_pair =
            || self.pairs.as_ref()?.0.of_caller(id.0).filter(|it| it.id == id || !id.is_of_a_pair());
        self.by_id.get(&id).cloned().or_else(of_pair)
    }

    /// Whether a call in `role` shows a certificate.
    #[doc(hidden)]
    pub fn calls_by_pairs(&self, role: Option<RoleId>) -> bool {
        self.pairs_for(role).is_some()
    }

    /// The pair keys, if `role` calls with them. It then never calls with a shared key.
    fn pairs_for(&self, role: Option<RoleId>) -> Option<&dyn PairKeys> {
        let is_default = role.is_none_or(|role| role.0 >= RoleId::OF_A_KEY);
        let demands = role.is_some_and(|role| role.as_demand().is_some());
        let (pairs, shared_keys) = self.pairs.as_ref()?;
        (demands || is_default && *shared_keys != SharedKeys::Call).then_some(&**pairs)
    }

    /// A role's first key.
    #[inline]
    fn shared_to_call(&self, role: Option<RoleId>) -> Option<&Arc<Credential>> {
        match role {
            None => Some(&self.first),
            Some(role) if role.0 >= RoleId::OF_A_KEY => Some(self.former_first(role).unwrap_or(&self.first)),
            Some(RoleId(place)) => self.by_role.get(place as usize)?.as_ref(),
        }
    }

    fn only(credential: Credential) -> Self {
        let first = Arc::new(credential);
        let by_id = Arc::new([(first.id, first.clone())].into_iter().collect());
        let (by_role, roles_by_peer) = Default::default();
        Self { first, by_id, by_role, roles_by_peer, pairs: None, serial: 0 }
    }

    fn add(earlier: Option<Self>, role: Option<&str>, key: Key) -> Result<Self, ParseKeyError> {
        role.map(Self::check_role).transpose()?;
        let Some(mut all) = earlier else { return Ok(Self::only(Credential::new(role, key))) };
        let kept = all.insert(Credential::new(role, key.clone()));
        if kept.key == key && kept.role.as_deref() == role { Ok(all) } else { Err(ParseKeyError::TWO_ROLES) }
    }

    /// Returns the earliest key with that fingerprint.
    fn insert(&mut self, credential: Credential) -> &Credential {
        let position = self.by_id.len();
        let by_id = Arc::make_mut(&mut self.by_id);
        by_id.entry(credential.id).or_insert_with(|| credential.at(position).into())
    }
}

impl From<Key> for Keys {
    fn from(key: Key) -> Self {
        Self::only(Credential::new(None, key))
    }
}

impl FromStr for Keys {
    type Err = ParseKeyError;

    /// `KEY` or `ROLE KEY` on each line. Blank lines, and all from a `#` on, are skipped.
    fn from_str(text: &str) -> Result<Self, ParseKeyError> {
        let add = |all, line: &str| {
            let mut words =
                line.split(|it: char| it.is_whitespace() || it == '\u{feff}').filter(|it| !it.is_empty());
            match (words.next(), words.next(), words.next()) {
                (None, ..) => Ok(all),
                (Some(key), None, _) => Self::add(all, None, key.parse()?).map(Some),
                (Some(role), Some(key), None) => {
                    Self::check_role(role)?;
                    Self::add(all, Some(role), key.parse()?).map(Some)
                }
                _ => Err(ParseKeyError::NO_ROLE),
            }
        };
        let numbered =
            |all, (line, text)| add(all, text).map_err(|error| ParseKeyError { line: Some(line), ..error });
        (1..).zip(lines_without_comments(text)).try_fold(None, numbered)?.ok_or(ParseKeyError::NO_KEY)
    }
}

/// How a text of keys shows that it may have been cut.
#[doc(hidden)]
#[derive(Clone, Copy, PartialEq)]
pub enum Damage {
    BadLine,
    Unfinished,
}

impl Damage {
    /// A text is whole if each of its lines is a key's, even one with a slip, or one that is commented out in another way.
    /// Any other line may be the error of a program that has failed to write the rest.
    pub fn of(text: &str) -> Option<Self> {
        let bad_lines = || {
            lines_without_comments(text)
                .filter(|line| !line.trim().is_empty() && line.parse::<Keys>().is_err())
        };
        let is_a_slip = |line: &str| {
            let mut words = line.split_whitespace().rev();
            let key = words.next().unwrap_or_default();
            let digits = key.bytes().filter(u8::is_ascii_hexdigit).count();
            let has_role = words.next().is_none_or(|role| Keys::check_role(role).is_ok());
            is_set_aside(line)
                || digits >= 60 && key.len() <= digits + 2 && has_role && words.next().is_none()
        };
        if bad_lines().last().is_some_and(|line| text.ends_with(line)) {
            return Some(Self::Unfinished);
        }
        (!bad_lines().all(is_a_slip)).then_some(Self::BadLine)
    }
}

/// Whether a line begins as a comment does in other kinds of file.
fn is_set_aside(line: &str) -> bool {
    line.trim_start().starts_with("//") || line.trim_start().starts_with(';')
}

/// Tells where `texts` first have a key, perhaps with a slip in it.
fn finder_in<'a>(texts: impl Iterator<Item = &'a str>) -> impl Fn(&Key) -> Option<usize> {
    let runs = texts.flat_map(|text| text.as_bytes().split(|byte| !byte.is_ascii_hexdigit()));
    let mut places = FxHashMap::default();
    for (place, part) in runs.flat_map(|run| run.windows(KNOWN_BY_DIGITS)).enumerate() {
        places.entry(part.to_ascii_lowercase()).or_insert(place);
    }
    move |key| key.to_hex().as_bytes().windows(KNOWN_BY_DIGITS).find_map(|part| places.get(part).copied())
}

fn lines_without_comments(text: &str) -> impl Iterator<Item = &str> {
    text.lines().flat_map(|line| line.split('\r')).map(|line| line.split('#').next().unwrap_or_default())
}
