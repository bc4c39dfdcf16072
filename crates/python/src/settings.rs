//! An endpoint's settings, from keyword arguments. `lanebreak.Settings` documents them.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use lanebreak::{Builder, Key, Keys, Lane, Polling};
use pyo3::prelude::*;

use crate::endpoint::Method;
use crate::error;
use crate::fork::ThisProcess;
use crate::transfer::Path;

#[pyclass(frozen, module = "lanebreak._native")]
pub struct Settings(Box<dyn Fn() -> Builder + Send + Sync>);

#[pymethods]
impl Settings {
    #[new]
    #[pyo3(signature = (
        *, key=None, key_file=None, without_keys=false, polling="briefly", mtu=None, link_gbps=None, dscp=None,
        memory_bytes=None, handler_queue=None, aliases=Vec::new(), allow=None, admin=None, certificate=None,
        private_key=None, ca=None, crl=None, server_identity=None, shared_keys=None, tcp=None, tcp_fallback=None, idempotent=Vec::new(),
    ))]
    #[allow(clippy::too_many_arguments, reason = "they are keyword arguments")]
    fn new(
        key: Option<&str>,
        key_file: Option<Path>,
        without_keys: bool,
        polling: &str,
        mtu: Option<usize>,
        link_gbps: Option<f64>,
        dscp: Option<[u8; 8]>,
        memory_bytes: Option<usize>,
        handler_queue: Option<usize>,
        #[pyo3(from_py_with = crate::sequence::listed)] aliases: Vec<String>,
        allow: Option<BTreeMap<String, Vec<String>>>,
        admin: Option<&str>,
        certificate: Option<Path>,
        private_key: Option<Path>,
        ca: Option<Path>,
        crl: Option<Path>,
        server_identity: Option<String>,
        shared_keys: Option<&str>,
        tcp: Option<bool>,
        tcp_fallback: Option<bool>,
        #[pyo3(from_py_with = crate::sequence::listed)] idempotent: Vec<Method>,
    ) -> PyResult<Self> {
        let keys = match (key, &key_file, without_keys) {
            (None, _, false) => None,
            (Some(text), None, false) => Some(parse_keys(text)?),
            (None, None, true) => Some(Keys::none()),
            _ => return Err(error::setup("give only one of key, key_file and without_keys")),
        };
        let polling = match polling {
            "briefly" => Polling::Briefly,
            "busy" => Polling::Busy,
            "forever" => Polling::Forever,
            "yielding" => Polling::Yielding,
            _ => return Err(error::setup("polling must be 'briefly', 'busy', 'forever' or 'yielding'")),
        };
        let parse = |alias: &String| {
            alias.parse().map_err(|_| error::setup(format!("the alias {alias:?} is no IP:PORT")))
        };
        let aliases: Vec<SocketAddr> = aliases.iter().map(parse).collect::<PyResult<_>>()?;
        let mistake = |admin| error::setup(format!("admin={admin:?} is no IP:PORT, such as 0.0.0.0:9400"));
        let admin = admin.map(|admin| admin.parse().map_err(|_| mistake(admin))).transpose()?;
        let [key_file, certificate, private_key, ca, crl] =
            [key_file, certificate, private_key, ca, crl].map(|path| path.map(|path| path.0));
        let shared_keys = shared_keys.map(str::parse).transpose().map_err(error::setup)?;
        let idempotent = Vec::from_iter(idempotent.iter().map(|method| method.0));
        Ok(Self(Box::new(move || {
            let mut builder = lanebreak::Endpoint::builder().polling(Lane::Express, polling);
            builder = given(builder, keys.clone(), Builder::keys);
            builder = given(builder, key_file.clone(), Builder::key_file);
            builder = given(builder, certificate.clone(), Builder::certificate);
            builder = given(builder, private_key.clone(), Builder::private_key);
            builder = given(builder, ca.clone(), Builder::ca);
            builder = given(builder, crl.clone(), Builder::crl);
            builder = given(builder, server_identity.clone(), Builder::server_identity);
            builder = given(builder, shared_keys, Builder::shared_keys);
            builder = given(builder, tcp, Builder::tcp);
            builder = given(builder, tcp_fallback, Builder::tcp_fallback);
            builder = given(builder, mtu, Builder::mtu);
            builder = given(builder, link_gbps, Builder::link_gbps);
            builder = given(builder, dscp, Builder::dscp);
            builder = given(builder, memory_bytes, Builder::memory_bytes);
            builder = aliases.iter().copied().fold(builder, Builder::alias);
            builder = builder.idempotent(idempotent.iter().copied());
            builder = given(builder, admin, Builder::admin);
            if let Some(rules) = &allow {
                // An empty policy is a policy too, and denies all.
                builder = builder.allow("*", Vec::<String>::new());
                builder = rules.iter().fold(builder, |builder, (role, methods)| builder.allow(role, methods));
            }
            given(builder, handler_queue, Builder::handler_queue)
        })))
    }
}

impl Settings {
    pub fn builder(&self) -> Builder {
        self.0()
    }
}

fn given<T>(builder: Builder, value: Option<T>, set: fn(Builder, T) -> Builder) -> Builder {
    value.into_iter().fold(builder, set)
}

/// Keeps an endpoint calling some peers as a role.
#[pyclass(frozen, module = "lanebreak._native")]
pub struct RoleGuard {
    _guard: ThisProcess<lanebreak::RoleGuard>,
}

impl RoleGuard {
    pub fn new(endpoint: &lanebreak::Endpoint, role: &str, peers: &[String]) -> PyResult<Self> {
        let parse = |peer: &String| {
            peer.parse()
                .map_err(|_| error::setup(format!("{peer:?} is no IP:PORT; give a name to a service")))
        };
        let peers = peers.iter().map(parse).collect::<PyResult<Vec<_>>>()?;
        Ok(Self { _guard: ThisProcess::new(endpoint.call_as(role, peers).map_err(error::setup)?) })
    }
}

pub fn parse_keys(text: &str) -> PyResult<Keys> {
    text.parse().map_err(error::setup)
}

/// A new cluster key, as text.
#[pyfunction]
pub fn generate_key() -> String {
    Key::generate().to_hex()
}
