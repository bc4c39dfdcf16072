//! A name server and the resolver's files, for a test that is within `in_own_network`.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::thread;

use hickory_resolver::proto::op::{Message, ResponseCode};
use hickory_resolver::proto::rr::rdata::{CNAME, SRV};
use hickory_resolver::proto::rr::{Name, RData, Record, RecordType};
use tempfile::NamedTempFile;

/// A file of the test's own, in the place of one of the system's.
pub struct SystemFile(NamedTempFile);

impl SystemFile {
    pub fn mount(place: &str) -> Self {
        let file = NamedTempFile::new().unwrap();
        assert!(Command::new("mount").arg("--bind").arg(file.path()).arg(place).status().unwrap().success());
        Self(file)
    }

    /// `/etc/hosts`, as the only source of names.
    pub fn hosts(text: &str) -> Self {
        Self::mount("/etc/nsswitch.conf").write("hosts: files");
        Self::mount("/etc/host.conf").write("multi on");
        let hosts = Self::mount("/etc/hosts");
        hosts.write(text);
        hosts
    }

    /// The file keeps its length, so a lookup never finds it empty.
    pub fn write(&self, text: &str) {
        self.0.as_file().write_all_at(format!("{text:\n<200}").as_bytes(), 0).unwrap();
    }
}

#[derive(Clone)]
pub enum Reply {
    Addresses(Vec<Ipv4Addr>),
    Alias(&'static str),
    /// Each has a priority, a host and a port.
    Servers(Vec<(u16, &'static str, u16)>),
    Code(ResponseCode),
    Silence,
    /// This address after half a second, and from then on a failure.
    Once(Ipv4Addr),
}

impl Reply {
    /// Host 2 is 127.0.0.2.
    pub fn host(host: u8) -> Self {
        Self::Addresses(vec![Ipv4Addr::new(127, 0, 0, host)])
    }
}

/// Gives every name the same addresses, unless it has been told of some by name.
#[derive(Clone)]
pub struct NameServer {
    /// `None` while it fails.
    pub addresses: Arc<Mutex<Option<Vec<Ipv4Addr>>>>,
    by_name: Arc<Mutex<HashMap<String, Reply>>>,
    pub settings: Arc<SystemFile>,
    ttl_seconds: u32,
}

impl NameServer {
    pub fn start(ttl_seconds: u32) -> Self {
        let settings = Arc::new(SystemFile::mount("/etc/resolv.conf"));
        settings.write("nameserver 127.0.0.1");
        let server = Self { addresses: Arc::default(), by_name: Arc::default(), settings, ttl_seconds };
        let (udp, over_udp) = (UdpSocket::bind("127.0.0.1:53").unwrap(), server.clone());
        thread::spawn(move || {
            let mut query = [0; 512];
            while let Ok((length, from)) = udp.recv_from(&mut query) {
                let Some(answer) = over_udp.answer(&query[..length]) else { continue };
                let answer = if answer.answers.len() > 25 { answer.truncate() } else { answer };
                udp.send_to(&answer.to_vec().unwrap(), from).unwrap();
            }
        });
        let (tcp, over_tcp) = (TcpListener::bind("127.0.0.1:53").unwrap(), server.clone());
        thread::spawn(move || {
            for mut stream in tcp.incoming().flatten() {
                let mut length = [0; 2];
                while stream.read_exact(&mut length).is_ok() {
                    let mut query = vec![0; u16::from_be_bytes(length).into()];
                    stream.read_exact(&mut query).unwrap();
                    let answer = over_tcp.answer(&query).unwrap().to_vec().unwrap();
                    stream.write_all(&[&(answer.len() as u16).to_be_bytes()[..], &answer].concat()).unwrap();
                }
            }
        });
        server
    }

    /// Host 2 is 127.0.0.2.
    pub fn list(&self, hosts: impl IntoIterator<Item = u32>) {
        let addresses = hosts.into_iter().map(|host| Ipv4Addr::from(127 << 24 | host));
        *self.addresses.lock().unwrap() = Some(addresses.collect());
    }

    pub fn set(&self, name: &str, reply: Reply) {
        self.by_name.lock().unwrap().insert(format!("{name}."), reply);
    }

    fn answer(&self, query: &[u8]) -> Option<Message> {
        let mut message = Message::from_vec(query).unwrap().into_response();
        message.metadata.recursion_available = true;
        let (mut name, kind) = (message.queries[0].name().clone(), message.queries[0].query_type());
        loop {
            let record = |data| Record::from_rdata(name.clone(), self.ttl_seconds, data);
            match self.reply(&name) {
                Reply::Silence => return None,
                Reply::Code(code) => message.metadata.response_code = code,
                Reply::Addresses(addresses) if kind == RecordType::A => {
                    message.answers.extend(addresses.into_iter().map(|ip| record(RData::A(ip.into()))));
                }
                Reply::Once(ip) if kind == RecordType::A => {
                    thread::sleep(std::time::Duration::from_millis(500));
                    message.answers.push(record(RData::A(ip.into())));
                    self.by_name.lock().unwrap().insert(name.to_ascii(), Reply::Code(ResponseCode::ServFail));
                }
                Reply::Servers(servers) if kind == RecordType::SRV => {
                    let srv =
                        |(priority, host, port)| SRV::new(priority, 1, port, Name::from_ascii(host).unwrap());
                    message.answers.extend(servers.into_iter().map(|it| record(RData::SRV(srv(it)))));
                }
                Reply::Addresses(_) | Reply::Once(_) | Reply::Servers(_) => {}
                Reply::Alias(target) => {
                    let target = Name::from_ascii(format!("{target}.")).unwrap();
                    message.answers.push(record(RData::CNAME(CNAME(target.clone()))));
                    name = target;
                    continue;
                }
            }
            return Some(message);
        }
    }

    fn reply(&self, name: &Name) -> Reply {
        let own = self.by_name.lock().unwrap().get(&name.to_ascii()).cloned();
        own.unwrap_or_else(|| match self.addresses.lock().unwrap().clone() {
            None => Reply::Code(ResponseCode::ServFail),
            Some(none) if none.is_empty() => Reply::Code(ResponseCode::NXDomain),
            Some(addresses) => Reply::Addresses(addresses),
        })
    }
}
