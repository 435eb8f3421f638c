//! Keeps a node's passwords and certificates the same as its files, without a restart.

use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io};

use braidstream_config::{ClientTls, Config};
use braidstream_net::{ClientAccess, ClientCredentials, Holder, PortTls, TlsError, Transport};
use tokio::signal::unix::{SignalKind, signal};

use crate::admin::CredentialStatus;

/// Reading the files, unlike watching them, also sees a swapped link or a network file system.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub struct Credentials {
    pub transport: Transport,
    pub access: ClientAccess,
    failures: Mutex<Vec<String>>,
}

/// Follows the files. Each part changes by itself, so that a bad file holds up no other.
struct Reloader {
    credentials: Arc<Credentials>,
    path: PathBuf,
    /// The running config, with the passwords and file names of the last good file.
    config: Config,
    /// What the `[tls]` files and the `[client_tls]` files held when last taken up.
    loaded: [Option<Contents>; 2],
}

type Contents = Vec<Option<Vec<u8>>>;

impl Credentials {
    /// Fails on anything that a peer or a client would refuse.
    pub fn load(config: &Config) -> Result<Self, TlsError> {
        let (password, admin_password) = (config.password.clone(), config.admin_password.clone());
        let clients = ClientCredentials { password, admin_password, tls: port_tls(config)? };
        let (transport, access) = (Transport::new(config)?, ClientAccess::new(clients));
        Ok(Self { transport, access, failures: Mutex::default() })
    }

    /// Reloads whenever a file changes, and at once on SIGHUP. Needs a tokio runtime.
    pub fn follow_files(self: &Arc<Self>, path: &Path, config: &Config) -> io::Result<()> {
        let mut hangups = signal(SignalKind::hangup())?;
        let (credentials, path, config) = (Arc::clone(self), path.to_owned(), config.clone());
        let mut reloader = Reloader { credentials, path, config, loaded: Default::default() };
        tokio::spawn(async move {
            while let Ok(back) = tokio::task::spawn_blocking(|| reloader.reload()).await {
                reloader = back;
                tokio::time::timeout(CHECK_INTERVAL, hangups.recv()).await.ok();
            }
        });
        Ok(())
    }

    pub fn status(&self) -> CredentialStatus {
        let own = self.transport.certificate();
        let ends = own.map(|own| own.expires_at).into_iter().chain(self.access.certificate_end());
        CredentialStatus {
            certificate_expires_at: ends.min(),
            certificate_lacks_id: own.is_some_and(|own| own.holder == Holder::AnyNode),
            trusted_cas: own.map_or(0, |own| own.trusted_cas),
            old_password_hosts: self.access.old_password_hosts(),
            reload_failures: self.failures.lock().expect("a panic aborts").clone(),
        }
    }
}

impl Reloader {
    fn reload(mut self) -> Self {
        let mut failures = self.reload_config().unwrap_or_else(|error| vec![error.to_string()]);
        let files = self.config.tls.iter().flat_map(|tls| [&tls.ca, &tls.cert, &tls.key]);
        let nodes = self.if_changed(0, files.cloned().collect(), Self::reload_node_tls);
        let files = self.config.client_tls.iter().flat_map(ClientTls::files);
        let clients = self.if_changed(1, files.cloned().collect(), Self::reload_client_tls);
        failures.extend([nodes, clients].into_iter().filter_map(|it| Some(it.err()?.to_string())));

        let reported = &self.credentials.failures;
        let known =
            std::mem::replace(&mut *reported.lock().expect("a panic aborts"), failures.clone());
        for failure in failures.iter().filter(|failure| !known.contains(failure)) {
            tracing::warn!(failure, "cannot reload; keeping what was loaded before");
        }
        self
    }

    fn if_changed(
        &mut self,
        part: usize,
        files: Vec<PathBuf>,
        take_up: fn(&Self) -> Result<(), TlsError>,
    ) -> Result<(), TlsError> {
        if files.iter().any(|file| is_pipe(file)) {
            return Ok(());
        }
        let contents = Some(files.iter().map(|file| fs::read(file).ok()).collect());
        if contents != self.loaded[part] {
            take_up(self)?;
            if std::mem::replace(&mut self.loaded[part], contents).is_some() {
                tracing::info!(?files, "reloaded {}", ["[tls]", "[client_tls]"][part]);
            }
        }
        Ok(())
    }

    /// Takes up passwords and file names, and returns the changes to access that it held back.
    fn reload_config(&mut self) -> anyhow::Result<Vec<String>> {
        if is_pipe(&self.path) {
            return Ok(Vec::new());
        }
        let (config, held_back) = merge(&self.config, Config::load(&self.path)?);
        config.check()?;
        self.credentials.access.change(|clients| {
            clients.password = config.password.clone();
            clients.admin_password = config.admin_password.clone();
        });
        for (key, old, new) in [
            ("password", &self.config.password, &config.password),
            ("admin_password", &self.config.admin_password, &config.admin_password),
        ] {
            if old != new {
                tracing::info!(
                    accepted = new.as_ref().map_or(0, |it| it.0.len()),
                    "reloaded `{key}`"
                );
            }
        }
        self.config = config;
        Ok(held_back.iter().map(|change| format!("{change} takes a restart")).collect())
    }

    fn reload_node_tls(&self) -> Result<(), TlsError> {
        let Some(files) = &self.config.tls else { return Ok(()) };
        self.credentials.transport.reload_from(files)
    }

    fn reload_client_tls(&self) -> Result<(), TlsError> {
        let tls = port_tls(&self.config)?;
        self.credentials.access.change(|clients| clients.tls = tls);
        Ok(())
    }
}

/// The running config with what it may take from `new`, and the changes to access that it may not.
/// Saving a file must not open a node to everyone, and an open port cannot start or stop using TLS.
fn merge(running: &Config, mut new: Config) -> (Config, Vec<String>) {
    let (mut config, mut held_back) = (running.clone(), Vec::new());
    match new.password {
        None if config.password.is_some() => held_back.push("removing `password`".into()),
        password => config.password = password,
    }
    // Beside a `password`, having none lets nobody change the cluster. Alone, it lets everybody.
    match new.admin_password {
        None if config.admin_password.is_some() && config.password.is_none() => {
            held_back.push("removing `admin_password`".into());
        }
        password => config.admin_password = password,
    }
    if let (Some(running), Some(new)) = (&running.client_tls, &mut new.client_tls)
        && running.client_ca.is_some()
        && new.client_ca.is_none()
    {
        new.client_ca = running.client_ca.clone();
        held_back.push("removing `client_ca`".into());
    }
    held_back.extend(replace_files("[tls]", &mut config.tls, new.tls));
    held_back.extend(replace_files("[client_tls]", &mut config.client_tls, new.client_tls));
    (config, held_back)
}

/// Returns the change instead, if it turns TLS on or off.
fn replace_files<T>(table: &str, running: &mut Option<T>, new: Option<T>) -> Option<String> {
    match (running.is_some(), new.is_some()) {
        (false, true) => Some(format!("adding {table}")),
        (true, false) => Some(format!("removing {table}")),
        _ => {
            *running = new;
            None
        }
    }
}

/// A pipe gives its contents only once.
fn is_pipe(file: &Path) -> bool {
    file.metadata().is_ok_and(|it| it.file_type().is_fifo())
}

fn port_tls(config: &Config) -> Result<Option<PortTls>, TlsError> {
    let load = |files| PortTls::load(files, &config.me().client.host);
    config.client_tls.as_ref().map(load).transpose()
}
