//! Keeps a node's passwords and certificates the same as its files, without a restart.

use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io};

use anyhow::anyhow;
use braidstream_config::{Config, Error};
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
    /// What the config, the `[tls]` files and the `[client_tls]` files held when last taken up.
    loaded: [Option<Contents>; 3],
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
            reload_failures: self.failures.lock().expect("a panic aborts").clone(),
        }
    }
}

impl Reloader {
    fn reload(mut self) -> Self {
        let passwords = self.if_changed(0, vec![self.path.clone()], Self::reload_config);
        let files = self.config.tls.iter().flat_map(|tls| [&tls.ca, &tls.cert, &tls.key]);
        let nodes = self.if_changed(1, files.cloned().collect(), Self::reload_node_tls);
        let files = self.config.client_tls.iter().flat_map(|tls| [&tls.cert, &tls.key]);
        let clients = self.if_changed(2, files.cloned().collect(), Self::reload_client_tls);

        let failures = [passwords, nodes, clients].into_iter().filter_map(Result::err);
        let failures: Vec<_> = failures.map(|error| error.to_string()).collect();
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
        take_up: fn(&mut Self) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        // A pipe gives its contents only once.
        if files.iter().any(|file| file.metadata().is_ok_and(|it| it.file_type().is_fifo())) {
            return Ok(());
        }
        let contents = Some(files.iter().map(|file| fs::read(file).ok()).collect());
        if contents != self.loaded[part] {
            take_up(self)?;
            if std::mem::replace(&mut self.loaded[part], contents).is_some() {
                tracing::info!(?files, "reloaded passwords or certificates");
            }
        }
        Ok(())
    }

    /// The other keys, and whether a port has TLS at all, wait for a restart.
    fn reload_config(&mut self) -> anyhow::Result<()> {
        let new = Config::load(&self.path).map_err(|error| match error {
            // The parser quotes the file, and applications can read the status.
            Error::Malformed { path, .. } => {
                anyhow!("{} is malformed; `node --check` says where", path.display())
            }
            error => error.into(),
        })?;
        let old = &self.config;
        let config = Config {
            password: new.password,
            admin_password: new.admin_password,
            tls: old.tls.clone().map(|files| new.tls.unwrap_or(files)),
            client_tls: old.client_tls.clone().map(|files| new.client_tls.unwrap_or(files)),
            ..old.clone()
        };
        // The ports that are open now must not lose their password.
        config.check()?;
        self.credentials.access.change(|clients| {
            clients.password = config.password.clone();
            clients.admin_password = config.admin_password.clone();
        });
        self.config = config;
        Ok(())
    }

    fn reload_node_tls(&mut self) -> anyhow::Result<()> {
        let Some(files) = &self.config.tls else { return Ok(()) };
        Ok(self.credentials.transport.reload_from(files)?)
    }

    fn reload_client_tls(&mut self) -> anyhow::Result<()> {
        let tls = port_tls(&self.config)?;
        self.credentials.access.change(|clients| clients.tls = tls);
        Ok(())
    }
}

fn port_tls(config: &Config) -> Result<Option<PortTls>, TlsError> {
    let load = |files| PortTls::load(files, &config.me().client.host);
    config.client_tls.as_ref().map(load).transpose()
}
