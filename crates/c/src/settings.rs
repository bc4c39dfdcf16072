//! An endpoint's settings. They are text, so that a new one changes no layout.

use std::ffi::c_char;
use std::str::FromStr;

use lanebreak::{Builder, Keys, Lane, Polling};

use crate::error::{Result, invalid, setup};

/// One of the settings that docs/c.md lists, such as {"serve", "echo"} or {"key_file", "/etc/cluster.key"}.
#[repr(C)]
pub struct lb_setting {
    pub name: *const c_char,
    pub value: *const c_char,
}

pub struct Settings {
    pub builder: Builder,
    pub methods: Vec<String>,
    pub stream_methods: Vec<String>,
    pub max_streams: Option<u32>,
    pub fails_fast: bool,
    pub gives_jobs: bool,
    pub serves_grpc: bool,
}

impl Settings {
    pub fn parse(pairs: &[(&str, &str)]) -> Result<Self> {
        if pairs
            .iter()
            .filter(|pair| matches!(pair, ("key" | "key_file", _) | ("without_keys", "true")))
            .count()
            > 1
        {
            return Err(invalid("give only one of key, key_file and without_keys"));
        }
        let (mut builder, mut methods) = (lanebreak::Endpoint::builder(), Vec::new());
        let (mut fails_fast, mut gives_jobs, mut serves_grpc) = (false, false, false);
        let (mut stream_methods, mut max_streams) = (Vec::new(), None);
        for &(name, value) in pairs {
            let given = Given { name, value };
            match name {
                "serve" if methods.iter().any(|method| method == value) => {}
                "serve" => methods.push(value.to_owned()),
                "serve_stream" if stream_methods.iter().any(|method| method == value) => {}
                "serve_stream" => stream_methods.push(value.to_owned()),
                "max_streams" => max_streams = Some(given.parse("a number of streams")?),
                "fail_fast" => fails_fast = given.flag()?,
                "jobs" => gives_jobs = given.flag()?,
                "grpc" => serves_grpc = given.flag()?,
                _ => builder = given.apply(builder)?,
            }
        }
        Ok(Self { builder, methods, stream_methods, max_streams, fails_fast, gives_jobs, serves_grpc })
    }
}

struct Given<'a> {
    name: &'a str,
    value: &'a str,
}

impl Given<'_> {
    fn apply(&self, builder: Builder) -> Result<Builder> {
        Ok(match (self.name, self.value) {
            // The error does not repeat the value, which is a secret.
            ("key", keys) => builder.keys(keys.parse::<Keys>().map_err(invalid)?),
            ("key_file", path) => builder.key_file(path),
            ("without_keys", _) if self.flag()? => builder.without_keys(),
            ("without_keys", _) | ("polling", "briefly") => builder,
            ("polling", "busy") => builder.polling(Lane::Express, Polling::Busy),
            ("polling", _) => return self.refuse("briefly or busy"),
            ("mtu", _) => builder.mtu(self.parse("a number of bytes")?),
            ("link_gbps", _) => builder.link_gbps(self.parse("a number")?),
            ("memory_bytes", _) => builder.memory_bytes(self.parse("a number of bytes")?),
            ("handler_queue", _) => builder.handler_queue(self.parse("a number of requests")?),
            ("alias", _) => builder.alias(self.parse("IP:PORT")?),
            ("admin", _) => builder.admin(self.parse("IP:PORT")?),
            ("dscp", table) => {
                let table: Option<Vec<u8>> = table.split(',').map(|code| code.parse().ok()).collect();
                builder.dscp(
                    table
                        .and_then(|it| it.try_into().ok())
                        .map_or_else(|| self.refuse("eight codes with commas between them"), Ok)?,
                )
            }
            // An empty policy is a policy too, and denies all.
            ("allow", "") => builder.allow("*", Vec::<String>::new()),
            ("allow", rule) => {
                let (role, method) = rule.split_once('=').map_or_else(|| self.refuse("ROLE=METHOD"), Ok)?;
                builder.allow(role, [method])
            }
            (name, _) => return Err(invalid(format!("there is no setting {name:?}: docs/c.md lists them"))),
        })
    }

    fn flag(&self) -> Result<bool> {
        self.parse("true or false")
    }

    fn parse<T: FromStr>(&self, wanted: &str) -> Result<T> {
        self.value.parse().or_else(|_| self.refuse(wanted))
    }

    fn refuse<T>(&self, wanted: &str) -> Result<T> {
        Err(invalid(format!("the setting {} cannot be {:?}: give {wanted}", self.name, self.value)))
    }
}

/// Sends the library's warnings to standard error, or whatever `LANEBREAK_LOG` asks for.
pub fn start_log() -> Result<()> {
    let filter = lanebreak_log::filter(&lanebreak_log::wanted().unwrap_or_default()).map_err(setup)?;
    lanebreak_log::detach().map_err(setup)?;
    lanebreak_log::print(filter);
    Ok(())
}
