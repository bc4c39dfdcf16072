//! `lanebreak ping`: times calls that every endpoint answers.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use lanebreak::Bytes;

use crate::network::{ClientArguments, resolve};

#[derive(clap::Args)]
pub struct Arguments {
    /// Any running endpoint
    #[arg(value_name = "HOST:PORT")]
    peer: String,
    /// How many calls to make
    #[arg(short, long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    count: u32,
    /// The length of each request and each response
    #[arg(short = 's', long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(..=lanebreak::MAX_MESSAGE_BYTES as i64))]
    bytes: u32,
    /// The pause between calls. With 0 neither end has time to fall asleep, and only the summary is printed
    #[arg(short, long, value_name = "MS", default_value_t = 200)]
    interval: u64,
    #[command(flatten)]
    client: ClientArguments,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let peer = resolve(&self.peer)?;
        let (endpoint, payload) =
            (self.client.endpoint(&self.peer, peer)?, Bytes::from(vec![0; self.bytes as usize]));
        endpoint.connect(peer).wait()?;
        let mut times = Vec::new();
        for nth in 0..self.count {
            std::thread::sleep(Duration::from_millis(if nth == 0 { 0 } else { self.interval }));
            let began = Instant::now();
            match endpoint.ping(peer, payload.clone()).wait().map(|_| began.elapsed()) {
                Ok(time) => {
                    times.push(time);
                    if self.interval > 0 {
                        println!("{} bytes from {peer} in {time:.1?}", self.bytes);
                    }
                }
                Err(error) => println!("{error}"),
            }
        }
        println!("{} of {} answered{}", times.len(), self.count, spread(&mut times).unwrap_or_default());
        Ok(if times.len() == self.count as usize { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

fn spread(times: &mut [Duration]) -> Option<String> {
    times.sort_unstable();
    let (least, most) = (times.first()?, times.last()?);
    let (median, p99) = (times[times.len() / 2], times[times.len() * 99 / 100]);
    Some(format!("; least {least:.1?}, median {median:.1?}, P99 {p99:.1?}, most {most:.1?}"))
}
