//! The flags by which every admin command finds its cluster.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use braidstream_config::{Address, read_password};
use braidstream_runtime::admin::Admin;

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Target {
    /// Any node's client address, or several, of which one must answer
    #[arg(long, value_name = "HOST:PORT,...", env = "BRAIDSTREAM_NODE", value_delimiter = ',')]
    #[arg(default_value = "127.0.0.1:7000")]
    node: Vec<Address>,

    #[command(flatten)]
    credentials: Credentials,
}

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Credentials {
    /// Log in as this named user, with its own password. To change the cluster, it needs the rule
    /// role=admin
    #[arg(long, value_name = "NAME", env = "BRAIDSTREAM_USER")]
    user: Option<String>,

    /// A file that holds the password, such as those that `init` wrote. Changing the cluster needs
    /// the admin password. Or put it in BRAIDSTREAM_PASSWORD: it has no flag, because other users
    /// of the machine can see those
    #[arg(long, value_name = "FILE", env = "BRAIDSTREAM_PASSWORD_FILE")]
    password_file: Option<PathBuf>,

    /// Use TLS, trusting this CA certificate
    #[arg(long, value_name = "FILE", env = "BRAIDSTREAM_CA")]
    ca: Option<PathBuf>,

    /// Show this certificate, to a port that asks clients for one
    #[arg(long, value_name = "FILE", env = "BRAIDSTREAM_CLIENT_CERT")]
    #[arg(requires_all = ["ca", "client_key"])]
    client_cert: Option<PathBuf>,

    /// That certificate's key
    #[arg(long, value_name = "FILE", env = "BRAIDSTREAM_CLIENT_KEY", requires = "client_cert")]
    client_key: Option<PathBuf>,
}

impl Target {
    pub fn admin(&self) -> Result<Admin> {
        self.credentials.admin(&self.node)
    }

    /// For another cluster, which may have a password file and a CA of its own.
    pub fn credentials_or(
        &self,
        (password_file, ca): (Option<PathBuf>, Option<PathBuf>),
    ) -> Credentials {
        let own = &self.credentials;
        Credentials {
            password_file: password_file.or(own.password_file.clone()),
            ca: ca.or(own.ca.clone()),
            ..own.clone()
        }
    }

    /// The password file or the CA's, which are usually in the folder that `init` wrote.
    pub fn credentials_file(&self) -> Option<&PathBuf> {
        self.credentials.password_file.as_ref().or(self.credentials.ca.as_ref())
    }

    pub fn password(&self) -> Result<Option<String>> {
        Ok(match &self.credentials.password_file {
            Some(path) => Some(read_password(path)?),
            None => password_in_environment(),
        })
    }
}

impl Credentials {
    pub fn admin(&self, seeds: &[Address]) -> Result<Admin> {
        let admin = Admin::new(seeds.iter().map(Address::to_string));
        let admin = admin.with_password(password_in_environment());
        let admin = admin.with_password_file(self.password_file.as_deref())?;
        // It would otherwise act as the default user, under another name than was asked for.
        ensure!(
            self.user.is_none() || admin.password()?.is_some(),
            "--user needs its password, in --password-file or BRAIDSTREAM_PASSWORD"
        );
        let own = self.client_cert.clone().zip(self.client_key.clone());
        admin.with_user(self.user.clone()).with_tls(self.ca.as_deref(), own)
    }
}

fn password_in_environment() -> Option<String> {
    std::env::var("BRAIDSTREAM_PASSWORD").ok()
}
