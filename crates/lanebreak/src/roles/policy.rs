//! Which roles may call which methods. With no rule all is allowed, and with any rule the rest is denied.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use derive_more::From;
use lanebreak_proto::{Keys, Method, Time};
use rustc_hash::FxHashSet;

use super::freshness::Freshness;

/// As a role, every caller whose key is accepted. As a method, every method.
const ALL: &str = "*";

/// The rules as they were given: a role, and the names of its methods.
#[derive(Clone, Default)]
pub(crate) struct Policy(Vec<(String, Vec<String>)>);

impl Policy {
    pub fn allow(&mut self, role: String, methods: Vec<String>) {
        self.0.push((role, methods));
    }

    /// Finds a rule that could never match.
    pub fn check(&self) -> Result<(), String> {
        let is_grpc_service =
            |name: &str| name.strip_suffix("/*").is_some_and(|it| it.starts_with('/') && !it.contains(ALL));
        for (role, methods) in &self.0 {
            if role != ALL {
                // The text is left out, since a common slip is to give the key in its place.
                Keys::check_role(role).map_err(|error| format!("cannot allow that role: {error}"))?;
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

    pub fn access_of(&self, role: Option<&str>, standing: Standing) -> Access {
        let rules = self.0.iter().filter(|(named, _)| named == ALL || Some(named.as_str()) == role);
        let names: BTreeSet<_> = rules.flat_map(|(_, names)| names).cloned().collect();
        let only = (!self.0.is_empty() && !names.contains(ALL))
            .then(|| Allowed { methods: names.iter().map(|name| Method::named(name)).collect(), names });
        Access(Some(Arc::new(Rights { role: role.map(Box::from), only, standing })))
    }
}

/// A caller's role, and what the server's [policy](crate::Builder::allow) lets it call.
///
/// The default is a caller with no role that may call anything.
#[derive(Clone, Debug, Default)]
pub struct Access(Option<Arc<Rights>>);

#[derive(Debug)]
struct Rights {
    role: Option<Box<str>>,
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
        self.0.as_ref()?.role.as_deref()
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

    /// Whether the server has since lost the key that the caller showed. Just after a pause of the process, it blocks until
    /// the key file has been read again.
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
