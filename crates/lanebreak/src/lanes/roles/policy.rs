//! Which roles and identities may call which methods. With no rule all is allowed, and with any rule the rest is denied.
//!
//! What must stay true: no rule but `*` is both for a shared key and for a certificate, so neither can pass for the other.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use derive_more::From;
use lanebreak_proto::{Keys, Method, SharedKeys, Time};
use rustc_hash::FxHashSet;

use super::freshness::Freshness;

/// As a role, every caller whose key is accepted. As a method, every method.
const ALL: &str = "*";

/// The rules as they were given: a role, and the names of its methods.
#[derive(Clone, Default)]
pub(crate) struct Policy {
    rules: Vec<(String, Vec<String>)>,
    /// `None` if the endpoint has no certificate.
    pub shared_keys: Option<SharedKeys>,
}

/// What a caller has proved.
#[derive(Debug)]
pub(crate) enum Caller {
    /// With its role, if it has one.
    Key(Option<Box<str>>),
    /// With its names, of which the first is its identity.
    Certificate(Arc<[Box<str>]>),
}

impl Policy {
    pub fn allow(&mut self, role: String, methods: Vec<String>) {
        self.rules.push((role, methods));
    }

    /// Where both are accepted, a name with a dot or a colon is an identity, and any other is a role.
    fn is_identity(&self, name: &str) -> bool {
        self.shared_keys.is_some_and(|keys| keys == SharedKeys::Refuse || name.contains(['.', ':']))
    }

    fn check_name(&self, name: &str, keys: &Keys) -> Result<(), String> {
        // The text is left out, since a common slip is to give the key in its place.
        #[cfg(feature = "tls")]
        if self.is_identity(name) {
            if keys.fingerprints().iter().any(|&(role, _)| role == Some(name)) {
                return Err(format!(
                    "beside certificates, {name} is an identity; give its key a role with no dot"
                ));
            }
            return lanebreak_tls::check_identity(name)
                .map_err(|error| format!("cannot allow that identity: {error}"));
        }
        _ = keys;
        let advice =
            if name.contains("://") { "; only an endpoint with a certificate knows identities" } else { "" };
        Keys::check_role(name).map_err(|error| format!("cannot allow that role: {error}{advice}"))
    }

    /// Finds a rule that could never match.
    pub fn check(&self, keys: &Keys) -> Result<(), String> {
        let is_grpc_service =
            |name: &str| name.strip_suffix("/*").is_some_and(|it| it.starts_with('/') && !it.contains(ALL));
        for (role, methods) in &self.rules {
            if role != ALL {
                self.check_name(role, keys)?;
            }
            let is_unusable = |name: &&String| {
                name.is_empty() || name.contains(ALL) && *name != ALL && !is_grpc_service(name)
            };
            if let Some(name) = methods.iter().find(is_unusable) {
                return Err(format!(
                    "cannot allow {name:?} to {role}: give a method's whole name, `/package.Service/*` or `*`"
                ));
            }
        }
        Ok(())
    }

    pub fn access_of(&self, caller: Caller, standing: Standing) -> Access {
        let is_for_it = |named: &str| match (&caller, self.is_identity(named)) {
            (Caller::Key(role), false) => role.as_deref() == Some(named),
            (Caller::Certificate(names), true) if named.contains(':') => *names[0] == *named,
            (Caller::Certificate(names), true) => {
                names.iter().any(|name| name.eq_ignore_ascii_case(named.strip_suffix('.').unwrap_or(named)))
            }
            _ => false,
        };
        let rules = self.rules.iter().filter(|(named, _)| named == ALL || is_for_it(named));
        let names: BTreeSet<_> = rules.flat_map(|(_, names)| names).cloned().collect();
        let only = (!self.rules.is_empty() && !names.contains(ALL))
            .then(|| Allowed { methods: names.iter().map(|name| Method::named(name)).collect(), names });
        Access(Some(Arc::new(Rights { caller, only, standing })))
    }
}

/// A caller's role or identity, and what the server's [policy](crate::Builder::allow) lets it call.
///
/// The default is a caller with no role that may call anything.
#[derive(Clone, Debug, Default)]
pub struct Access(Option<Arc<Rights>>);

#[derive(Debug)]
struct Rights {
    caller: Caller,
    /// `None` for all.
    only: Option<Allowed>,
    standing: Standing,
}

/// Whether the server still has a caller's key.
#[derive(Debug)]
pub(crate) struct Standing {
    pub key_held: Weak<()>,
    pub freshness: Arc<Freshness>,
}

#[derive(Debug)]
struct Allowed {
    names: BTreeSet<String>,
    methods: FxHashSet<Method>,
}

/// What [`Access::allows`] is asked about. Give it that by which the call is dispatched.
#[derive(Clone, Copy, Debug, From)]
pub enum Permission<'a> {
    /// Compared as text, so a caller may choose it.
    Name(&'a str),
    /// Compared as a number. Anybody can make up another name with the same number.
    Method(Method),
}

impl Access {
    /// The name that this server's keys give to the caller's key, if it has one.
    pub fn role(&self) -> Option<&str> {
        if let Caller::Key(role) = &self.0.as_ref()?.caller { role.as_deref() } else { None }
    }

    /// The SPIFFE ID in the caller's certificate, or else its first DNS name, in lower case. A caller with a shared key has none.
    pub fn identity(&self) -> Option<&str> {
        if let Caller::Certificate(names) = &self.0.as_ref()?.caller { Some(names.first()?) } else { None }
    }

    /// Whether the policy allows a method, by its own rule or by its gRPC service's. A handler may also ask about names of
    /// its own, for finer permissions.
    pub fn allows<'a>(&self, permission: impl Into<Permission<'a>>) -> bool {
        self.only().is_none_or(|Allowed { names, methods }| match permission.into() {
            Permission::Method(method) => methods.contains(&method),
            Permission::Name(name) => {
                names.contains(name) || rule_of_service(name).is_some_and(|rule| names.contains(&rule))
            }
        })
    }

    /// Whether the policy allows any name that begins with `prefix`.
    pub fn allows_any(&self, prefix: &str) -> bool {
        self.only().is_none_or(|only| only.names.iter().any(|name| name.starts_with(prefix)))
    }

    /// Whether the server has since lost the key that the caller showed, as when its certificate has expired or been revoked. Just
    /// after a pause of the process, it blocks until the key file has been read again.
    pub fn is_expelled(&self) -> bool {
        self.0.as_ref().inspect(|rights| rights.standing.freshness.wait());
        self.has_lost_key()
    }

    /// The wait of [`Self::is_expelled`], for a caller that knows the time. Returns the time afterwards.
    #[inline]
    pub(crate) fn wait_until_fresh(&self, now: Time) -> Time {
        self.0.as_ref().map_or(now, |rights| rights.standing.freshness.wait_from(now))
    }

    /// [`Self::is_expelled`], with no wait.
    #[inline]
    pub(crate) fn has_lost_key(&self) -> bool {
        self.0.as_ref().is_some_and(|rights| rights.standing.key_held.strong_count() == 0)
    }

    fn only(&self) -> Option<&Allowed> {
        self.0.as_ref()?.only.as_ref()
    }
}

/// `/package.Service/*` for `/package.Service/Method`. A server may read anything but a plain name as a way to another service.
fn rule_of_service(path: &str) -> Option<String> {
    let (service, method) = path.rsplit_once('/')?;
    let is_plain = method.chars().all(|it| it.is_alphanumeric() || "_-.:".contains(it));
    (is_plain && !method.starts_with('.')).then(|| format!("{service}/{ALL}"))
}
