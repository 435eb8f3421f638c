//! `braidstream node`: runs one node of the seat store.

use anyhow::Result;
use braidstream_config::Config;
use braidstream_runtime::NodeArgs;
use braidstream_seats::Seats;
use braidstream_seats::port::Port;

pub fn run(args: NodeArgs) -> Result<()> {
    let open = |config: &Config| {
        crate::tuning::apply(config.memory_limit())?;
        Ok(Seats::new(config.memory_limit(), config.partitions as usize))
    };
    args.run(open, Port::open)
}
