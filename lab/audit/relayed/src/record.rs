//! This process's record: one line of JSON and one `write` for each event, so that SIGKILL loses nothing.

use std::fs::File;
use std::io::Write;
use std::sync::LazyLock;

use rustix::time::{ClockId, clock_gettime};
use serde_json::Value;

static FILE: LazyLock<File> = LazyLock::new(|| {
    File::options().create(true).append(true).open(crate::setting::<String>("RECORD")).unwrap()
});

/// Seconds, on the clock that all processes share.
pub fn now() -> f64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

pub fn note(event: &str, mut fields: Value) {
    fields["event"] = event.into();
    if fields.get("t").is_none() {
        fields["t"] = now().into();
    }
    (&*FILE).write_all(format!("{fields}\n").as_bytes()).unwrap();
}

pub fn digest(bytes: &[u8]) -> String {
    format!("{}:{:x}", bytes.len(), crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes))
}
