//! `lanebreak cache`.

use std::process::ExitCode;

use bytesize::ByteSize;
use lanebreak_cache::Server;

use crate::service::ServiceArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// Serve on this UDP port and the next
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// How much to hold, such as 4GiB. The least recently used values go first
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    memory: ByteSize,
    /// Threads in each lane [default: one for every four cores, up to eight]
    #[arg(long, value_name = "N")]
    lane_threads: Option<usize>,
    #[command(flatten)]
    service: ServiceArguments,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let memory = self.memory;
        anyhow::ensure!(memory >= ByteSize::kib(64), "--memory is only {memory}; give its unit, as in 4GiB");
        let memory_bytes = memory.as_u64().try_into()?;
        let (builder, server) = (self.service.builder()?, Server::succeeding(&self.listen, memory_bytes));
        let builder =
            server.serve(builder, self.lane_threads).more_metrics(move || server.stats().to_string());
        self.service.run(&builder.bind(&self.listen)?)?;
        Ok(ExitCode::SUCCESS)
    }
}
