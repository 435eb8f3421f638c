//! `braidstream standby`: keeps a second cluster as a copy, and lets it take over.

use std::io;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use braidstream_config::{Address, LogFormat};
use braidstream_net::Transport;
use braidstream_runtime::admin::Admin;
use braidstream_runtime::logging;
use braidstream_standby::{Ending, Options, Pair};

use crate::init::authority::files_in;
use crate::tail::LinkTls;
use crate::target::Target;
use crate::terminal::{interrupt_flag, print, warn};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make an empty cluster, or a former source, follow the source. Stays in the foreground
    Follow {
        /// If the source has gone back, give up the writes that only the standby has
        #[arg(long)]
        accept_data_loss: bool,

        /// Where a former source lists its lost writes before it drops them [default: a new file here]
        #[arg(long, value_name = "FILE")]
        lost_writes: Option<PathBuf>,

        #[command(flatten)]
        sites: Sites,
    },
    /// Stop the source, and let the standby sell once it has every write
    Switch {
        /// Let the source sell again after an interrupted switchover, unless the standby has taken over
        #[arg(long)]
        cancel: bool,

        #[command(flatten)]
        sites: Sites,
    },
    /// Let a standby sell without its source, whose latest writes are lost
    Promote {
        /// Without it, the command only says how far behind the standby is
        #[arg(long)]
        accept_data_loss: bool,

        /// The old source, to be fenced if it answers [default: where the standby last saw it]
        #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
        source: Vec<Address>,

        #[command(flatten)]
        access: Access,
    },
    /// Fence the old source at --node, and print its writes that the promoted --source lacks
    Lost(Sites),
    /// Tell a source that its standby is gone for good, so that it keeps no deletions for it
    Forget(Target),
}

#[derive(clap::Args)]
struct Sites {
    /// Client addresses of the cluster that sells
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    source: Vec<Address>,

    #[command(flatten)]
    link_tls: LinkTls,

    /// The `observer` folder of --node, to read its lost writes, if it is not that of --link-tls
    #[arg(long, value_name = "DIR")]
    node_link_tls: Option<PathBuf>,

    #[command(flatten)]
    access: Access,
}

#[derive(clap::Args)]
struct Access {
    /// The source's admin password, if it is not that of --node
    #[arg(long, value_name = "FILE")]
    source_password_file: Option<PathBuf>,

    /// The source's CA certificate, if it is not that of --node
    #[arg(long, value_name = "FILE")]
    source_ca: Option<PathBuf>,

    #[command(flatten)]
    target: Target,
}

impl Access {
    fn source(&self, nodes: &[Address]) -> Result<Admin> {
        let files = (self.source_password_file.clone(), self.source_ca.clone());
        self.target.credentials_or(files).admin(nodes)
    }
}

impl Sites {
    fn pair(&self) -> Result<Pair> {
        let (source, standby) = (self.access.source(&self.source)?, self.access.target.admin()?);
        let source_links = self.link_tls.transport()?;
        let standby_links = match &self.node_link_tls {
            Some(folder) => Transport::mutual_tls(&files_in(folder))?,
            None => source_links.clone(),
        };
        Ok(Pair::new((source, source_links), (standby, standby_links)))
    }
}

pub fn run(args: Args) -> Result<()> {
    logging::start_writer()?;
    logging::subscribe("info", LogFormat::Text)?;
    match args.action {
        Action::Follow { accept_data_loss, lost_writes, sites } => {
            let options = Options { accepts_loss: accept_data_loss, lost_writes };
            if let Ending::TookOver = sites.pair()?.follow(&options, &interrupt_flag()?)? {
                print("the standby has taken over, so there is nothing more to follow")?;
            }
        }
        Action::Switch { cancel: true, sites } => match sites.pair()?.cancel_switch()? {
            true => print("the switchover is off, and the source sells again")?,
            false => print("the source is selling; there was nothing to cancel")?,
        },
        Action::Switch { sites, .. } => {
            let pause = sites.pair()?.switch()?;
            let pause = pause.map(|it| format!(", after a pause of {:.1} s", it.as_secs_f64()));
            print(&format!("the cluster of --node now sells{}", pause.unwrap_or_default()))?;
            print("run `standby follow` the other way round to keep the old source up to date")?;
        }
        Action::Promote { accept_data_loss, source, access } => {
            promote(accept_data_loss, &source, &access)?;
        }
        Action::Forget(target) => match braidstream_standby::forget(target.admin()?)? {
            true => print("this cluster keeps no more deletions for a standby")?,
            false => print("this cluster has no standby on record")?,
        },
        Action::Lost(sites) => warn(&sites.pair()?.list_lost_writes(io::stdout())?.to_string()),
    }
    Ok(())
}

fn promote(accepts_loss: bool, source: &[Address], access: &Access) -> Result<()> {
    let admin = access.target.admin()?;
    let status = admin.status()?;
    ensure!(status.map.is_bootstrapped(), "this cluster has no map yet; run this again");
    ensure!(status.site.turn > 0 || status.site.peer.is_some(), "this cluster is no standby");
    print(&status.describe_site().unwrap_or("this cluster is already selling".into()))?;
    ensure!(
        accepts_loss,
        "nothing was changed. Writes that only the other site has would be lost, and their seats sold \
         again. If both sites run, use `standby switch`; otherwise add --accept-data-loss"
    );
    let old = |recorded: &[String]| {
        let recorded = Vec::from_iter(recorded.iter().filter_map(|it| it.parse().ok()));
        access.source(if source.is_empty() { &recorded } else { source })
    };
    let promotion = braidstream_standby::promote(admin, old)?;
    print("this cluster now sells")?;
    match promotion.unfenced {
        None => print("the other site sells nothing")?,
        Some(error) => warn(&format!(
            "warning: the old source is not fenced ({error:#}). Keep clients away from it until \
             `standby lost`, `standby follow` or this command has reached it"
        )),
    }
    Ok(())
}
