//! Applies the endpoint's policy to gRPC's own methods, and tells a service who called.

use http::{HeaderMap, HeaderValue, Uri};
use lanebreak::Access;

/// The metadata in which a service finds its caller's role. What a client sends under this key is dropped.
pub const ROLE_KEY: &str = "lanebreak-role";
/// The same for the identity in its caller's certificate.
pub const IDENTITY_KEY: &str = "lanebreak-identity";

/// Whether the policy has `/package.Service/Method` or `/package.Service/*`.
pub fn allows(access: &Access, uri: &Uri) -> bool {
    access.allows(method_of(uri))
}

/// With any query, since a server behind the proxy may take that for a part of the name.
pub fn method_of(uri: &Uri) -> &str {
    uri.path_and_query().map_or("", |path| path.as_str())
}

/// Whether the policy has any such rule.
pub fn allows_any(access: &Access) -> bool {
    access.allows_any("/")
}

pub fn label(access: &Access, headers: &mut HeaderMap) {
    let labels = [(ROLE_KEY, access.role()), (IDENTITY_KEY, access.identity())];
    labels.iter().for_each(|(key, _)| _ = headers.remove(*key));
    for (key, name) in labels {
        if let Some(name) = name {
            headers.insert(key, HeaderValue::from_str(name).expect("roles and identities are plain ASCII"));
        }
    }
}
