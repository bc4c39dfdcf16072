//! A pcap file of the packets that a switch delivers to its hosts.
//!
//! Relaying threads only copy the start of each packet into a queue. The monitor writes the file.

use std::fs::File;
use std::io::{self, BufWriter};
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use crossbeam_queue::ArrayQueue;
use pcap_file::DataLink;
use pcap_file::pcap::{PcapHeader, PcapPacket, PcapTsResolution, PcapWriter};

/// How much of each packet is kept: all its headers, and those of what it carries.
const SNAP_BYTES: usize = 256;

/// Two of the monitor's intervals at 40 Gbit/s.
const QUEUE_PACKETS: usize = 1 << 15;

pub(crate) struct Capture {
    queue: ArrayQueue<Snapshot>,
    /// Only the monitor locks this.
    file: Mutex<PcapWriter<BufWriter<File>>>,
}

struct Snapshot {
    since_epoch: Duration,
    packet_bytes: usize,
    start: [u8; SNAP_BYTES],
}

impl Capture {
    pub(crate) fn create(path: &Path) -> io::Result<Self> {
        let header = PcapHeader {
            snaplen: SNAP_BYTES as u32,
            datalink: DataLink::RAW,
            ts_resolution: PcapTsResolution::NanoSecond,
            ..PcapHeader::default()
        };
        let file = File::create(path).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot write {}: {error}", path.display()))
        })?;
        let file = PcapWriter::with_header(BufWriter::new(file), header).map_err(io::Error::other)?;
        Ok(Self { queue: ArrayQueue::new(QUEUE_PACKETS), file: file.into() })
    }

    /// Notes a packet that is being delivered now. Says whether there was room for it.
    pub(crate) fn record(&self, headers: &[u8], payload: &[u8]) -> bool {
        let mut start = [0; SNAP_BYTES];
        start.iter_mut().zip(headers.iter().chain(payload)).for_each(|(to, from)| *to = *from);
        let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.queue.push(Snapshot { since_epoch, packet_bytes: headers.len() + payload.len(), start }).is_ok()
    }

    /// Writes what has been noted so far.
    pub(crate) fn flush(&self) -> io::Result<()> {
        let mut file = self.file.lock().expect("writing does not panic");
        for snapshot in std::iter::from_fn(|| self.queue.pop()).take(QUEUE_PACKETS) {
            let kept = &snapshot.start[..snapshot.packet_bytes.min(SNAP_BYTES)];
            let packet = PcapPacket::new(snapshot.since_epoch, snapshot.packet_bytes as u32, kept);
            file.write_packet(&packet.map_err(io::Error::other)?).map_err(io::Error::other)?;
        }
        file.flush().map_err(io::Error::other)
    }
}
