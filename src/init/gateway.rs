//! The folder from which a cluster's gateways run. They may all use the same one.

use std::path::Path;

use anyhow::Result;
use braidstream_config::{Config, read_text};
use braidstream_local::create_private_dir;

use super::ADMIN_PASSWORD_FILE;
use super::authority::{CA_CERT, node_files, save};

pub const GATEWAY_DIR: &str = "gateway";
/// The names in its certificate, one on each line, kept for `certs reissue`.
const NAMES_FILE: &str = "names";
const PORT: u16 = 6379;
const HTTP_PORT: u16 = 6979;

/// Writes all but its certificate. `dir` is the cluster's.
pub fn write_folder(dir: &Path, configs: &[Config], extra_names: &[String]) -> Result<()> {
    let (folder, model) = (dir.join(GATEWAY_DIR), &configs[0]);
    create_private_dir(&folder)?;
    // A gateway often runs beside its application, or on a node's host.
    let hosts = configs.iter().map(|it| it.me().client.host.as_str());
    let names =
        extra_names.iter().map(String::as_str).chain(hosts).chain(["localhost", "127.0.0.1"]);
    let names =
        std::collections::BTreeSet::from_iter(names.map(|it| it.trim().trim_end_matches('.')));
    save(&folder.join(NAMES_FILE), &(Vec::from_iter(names).join("\n") + "\n"))?;
    save(&folder.join(ADMIN_PASSWORD_FILE), &read_text(&dir.join(ADMIN_PASSWORD_FILE))?)?;

    let nodes = Vec::from_iter(configs.iter().map(|it| it.me().client.to_string())).join(",");
    let host =
        |node: Option<std::net::SocketAddr>| match node.is_some_and(|it| !it.ip().is_loopback()) {
            true => "[::]",
            false => "127.0.0.1",
        };
    let (listen, http) = (host(model.listen.client), host(model.listen.http));
    let mut flags = format!(
        "--node {nodes} --password-file {ADMIN_PASSWORD_FILE} --listen {listen}:{PORT} --http {http}:{HTTP_PORT}"
    );
    if model.client_tls.is_some() {
        let files = node_files();
        let (cert, key) = (files.cert.display(), files.key.display());
        flags += &format!(" --ca {CA_CERT} --tls-cert {cert} --tls-key {key}");
    } else if model.plaintext_clients {
        flags += " --plaintext-clients";
    }
    save(&folder.join("environment"), &format!("FLAGS=\"{flags}\"\n"))
}

/// `None` if the cluster has no such folder.
pub fn names(dir: &Path) -> Result<Option<Vec<String>>> {
    let path = dir.join(GATEWAY_DIR).join(NAMES_FILE);
    let text = path.exists().then(|| read_text(&path)).transpose()?;
    Ok(text.map(|it| it.split_whitespace().map(String::from).collect()))
}
