//! `braidstream certs`: renews the certificates and the CA in the folder that `init` wrote.

use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use braidstream_config::Config;
use braidstream_local::Folder;

use crate::init::authority::{
    Authority, CA_CERT, CA_KEY, DEFAULT_DAYS, OBSERVER_DIR, Subject, node_files,
};
use crate::init::gateway::{self, GATEWAY_DIR};
use crate::terminal::print;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `init` wrote
    #[arg(long, default_value = "braidstream-cluster", global = true)]
    dir: PathBuf,

    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write new keys and certificates
    Reissue {
        /// Node ids, "observer" or "gateway", whose folder is made if it is missing. All of them by default
        #[arg(value_name = "ID")]
        only: Vec<String>,

        /// How long they last
        #[arg(long, default_value_t = DEFAULT_DAYS, value_parser = clap::value_parser!(u16).range(1..))]
        days: u16,
    },
    /// Start to replace the CA: sign with a new one, and trust both
    NewCa {
        /// Your own CA's certificate. A new CA is made by default
        #[arg(long, value_name = "FILE", requires = "key")]
        cert: Option<PathBuf>,

        /// Its key
        #[arg(long, value_name = "FILE", requires = "cert")]
        key: Option<PathBuf>,

        /// Say that every machine which the cluster has left is wiped. Needed without the old CA's key
        #[arg(long)]
        old_machines_are_wiped: bool,
    },
    /// Finish replacing the CA: trust only the one that signs
    DropOldCa,
}

/// A folder with a certificate, and the word that names it on the command line.
struct Holder<'a> {
    name: String,
    folder: PathBuf,
    subject: Subject<'a>,
}

pub fn run(Args { dir, action }: Args) -> Result<()> {
    let folder = Folder(dir.clone());
    let configs: Vec<_> = folder.configs()?.into_values().collect();
    ensure!(
        configs.first().is_some_and(|config| config.tls.is_some()),
        "{} holds no cluster with certificates; give the --dir of `init`",
        dir.display()
    );
    // Before 0.8.0, `init` wrote no folder for gateways.
    if matches!(&action, Action::Reissue { only, .. } if only.iter().any(|it| it == GATEWAY_DIR))
        && !dir.join(GATEWAY_DIR).exists()
    {
        gateway::write_folder(&dir, &configs, &[])?;
    }
    let (mut holders, names) = (holders(&folder, &configs)?, gateway::names(&dir)?);
    holders.extend(names.as_deref().map(|names| Holder {
        name: GATEWAY_DIR.into(),
        folder: dir.join(GATEWAY_DIR),
        subject: Subject::Gateway(names),
    }));
    match action {
        Action::Reissue { only, days } => reissue(&dir, holders, &only, days),
        Action::NewCa { cert, key, old_machines_are_wiped } => {
            let authority = match cert.zip(key) {
                Some((cert, key)) => Authority::from_files(&cert, &key)?,
                None => Authority::generate(configs[0].cluster_id)?,
            };
            add_authority(&dir, &holders, authority, old_machines_are_wiped)
        }
        Action::DropOldCa => drop_old_authorities(&dir, &holders),
    }
}

fn holders<'a>(folder: &Folder, configs: &'a [Config]) -> Result<Vec<Holder<'a>>> {
    let mut holders = Vec::new();
    for config in configs {
        let id = config.node_id;
        ensure!(
            config.tls == Some(node_files()),
            "node {id} does not use ca.pem, node.pem and node.key in its folder; renew its files \
             where they are, and it will reload them"
        );
        let subject = Subject::Node(config);
        holders.push(Holder { name: id.to_string(), folder: folder.node_dir(id), subject });
    }
    let (name, folder) = (OBSERVER_DIR.to_owned(), folder.0.join(OBSERVER_DIR));
    holders.push(Holder { name, folder, subject: Subject::Observer });
    Ok(holders)
}

fn reissue(dir: &Path, mut holders: Vec<Holder>, only: &[String], days: u16) -> Result<()> {
    for name in only {
        let is_known = holders.iter().any(|holder| holder.name == *name);
        ensure!(is_known, "{name:?} is neither \"observer\" nor a node in {}", dir.display());
    }
    holders.retain(|holder| only.is_empty() || only.contains(&holder.name));
    let authority = Authority::load(dir)?;
    for Holder { folder, subject, .. } in holders {
        authority.issue(subject, days)?.save(&folder)?;
        print(&format!("wrote node.pem and node.key in {}", folder.display()))?;
    }
    Ok(print("Copy both files to each host. They are in use within 10 s, with no restart.")?)
}

fn add_authority(
    dir: &Path,
    holders: &[Holder],
    mut authority: Authority,
    are_old_machines_wiped: bool,
) -> Result<()> {
    authority.issue(Subject::Observer, DEFAULT_DAYS)?;
    let mut old = braidstream_net::certificates(&dir.join(CA_CERT))?;
    old.retain(|certificate| !authority.trusted.contains(certificate));
    authority.trusted.extend(old);
    match Authority::load(dir) {
        Ok(old) => old.vouch_for(&authority, dir)?,
        Err(cause) => ensure!(
            are_old_machines_wiped,
            "the old CA cannot sign the new one: {cause:#}. Machines that the cluster has left, and \
             their snapshots, could then not be fenced, and might sell from old data. Put the old \
             key in {}, or wipe them and add --old-machines-are-wiped",
            dir.join(CA_KEY).display()
        ),
    }
    // The old key may be the operator's own, and its only copy.
    let (key, now) = (dir.join(CA_KEY), UNIX_EPOCH.elapsed()?.as_millis());
    if key.exists() {
        let retired = dir.join(format!("retired-ca-{now}.key"));
        std::fs::rename(&key, &retired)
            .and_then(|()| braidstream_durable::sync_path(&retired))
            .with_context(|| format!("cannot move {}", key.display()))?;
        print(&format!("moved the old key to {}", retired.display()))?;
    }
    authority.save(dir)?;
    spread_trust(&authority, dir, holders)?;
    Ok(print("Only when all of them have it, run `braidstream certs reissue`.")?)
}

fn drop_old_authorities(dir: &Path, holders: &[Holder]) -> Result<()> {
    let mut authority = Authority::load(dir)?;
    for Holder { name, folder, .. } in holders.iter().filter(|holder| holder.folder.exists()) {
        ensure!(
            authority.has_signed(folder)?,
            "the certificate in {} is still from an old CA; run `braidstream certs reissue {name}`",
            folder.display()
        );
    }
    authority.drop_others();
    authority.save_trusted(dir)?;
    spread_trust(&authority, dir, holders)
}

fn spread_trust(authority: &Authority, dir: &Path, holders: &[Holder]) -> Result<()> {
    for holder in holders.iter().filter(|holder| holder.folder.exists()) {
        authority.save_trusted(&holder.folder)?;
    }
    let ca = dir.join(CA_CERT);
    Ok(print(&format!("Copy {} to every node, observer and client.", ca.display()))?)
}
