//! Only the mesh.
use clap::Parser;
use lanebreak_bench::mesh::{Load, Options, Plan};
#[derive(Parser)]
struct Arguments {
    word: String,
    loads: Vec<Load>,
    #[command(flatten)]
    options: Options,
    #[arg(long)]
    child: bool,
}
fn main() -> anyhow::Result<()> {
    let it = Arguments::parse();
    if it.child {
        return Plan::run_for_parent();
    }
    it.loads.iter().try_for_each(|load| load.run(&it.options, &mut |line| println!("{line}")))
}
