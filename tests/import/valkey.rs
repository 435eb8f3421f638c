//! Valkey servers of a test's own, found through `VALKEY_SERVER` or `PATH`.

use std::process::{Command, Stdio};
use std::{env, fs};

use braidstream_bench::client::Client;
use braidstream_local::{PortBlock, Process};
use braidstream_rig::{PATIENCE, until};
use braidstream_seats::resp::{OwnedReply, SLOT_COUNT};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tempfile::TempDir;

pub const PASSWORD: &str = "the source's password";

pub struct Valkey {
    /// The tests use these plain ports. Each server also has one with TLS.
    pub nodes: Vec<String>,
    pub client: Client,
    processes: Vec<Process>,
    folder: TempDir,
    ports: PortBlock,
}

impl Valkey {
    pub fn single(options: &[&str]) -> Self {
        Self::start(1, options)
    }

    /// Primaries that share the slots.
    pub fn cluster(count: u16) -> Self {
        let mut valkey = Self::start(count, &["--cluster-enabled", "yes"]);
        let (port, bus) = (valkey.ports.base(), valkey.ports.base() + 400);
        for (index, node) in valkey.nodes.clone().iter().enumerate() {
            let [first, end] = [index, index + 1].map(|it| it * SLOT_COUNT / usize::from(count));
            valkey.tell(node, &format!("CLUSTER ADDSLOTSRANGE {first} {}", end - 1));
            valkey.tell(node, &format!("CLUSTER MEET 127.0.0.1 {port} {bus}"));
        }
        for node in valkey.nodes.clone() {
            until("the Valkey nodes form a cluster", || {
                valkey.tell(&node, "CLUSTER INFO").as_str().unwrap().contains("state:ok")
            });
        }
        valkey
    }

    fn start(count: u16, options: &[&str]) -> Self {
        let (folder, ports) =
            (braidstream_folders::in_memory(), PortBlock::find(count.into()).unwrap());
        let client = Client::new(Some(PASSWORD.into()), PATIENCE);
        let mut valkey = Self { nodes: Vec::new(), client, processes: Vec::new(), folder, ports };
        valkey.write_credentials();
        for port in (valkey.ports.base()..).take(count.into()) {
            let (tls, bus) = (port + 200, port + 400);
            let line = format!(
                "--bind 127.0.0.1 --port {port} --tls-port {tls} --cluster-port {bus} \
                 --cluster-config-file {port}.conf --tls-ca-cert-file ca.pem \
                 --tls-cert-file own.pem --tls-key-file own.key"
            );
            let program = env::var_os("VALKEY_SERVER").unwrap_or("valkey-server".into());
            let mut server = Command::new(program);
            server.args(line.split(' ')).args(["--save", "", "--requirepass", PASSWORD]);
            server.args(options).current_dir(&valkey.folder).stdout(Stdio::null());
            valkey.processes.push(Process::spawn(server).expect("valkey-server should be on PATH"));
            let node = format!("127.0.0.1:{port}");
            until("Valkey answers", || valkey.client.call(&node, &["PING"]).is_ok());
            valkey.nodes.push(node);
        }
        valkey
    }

    /// The certificate has a host name, and not the IP address by which a cluster names its nodes.
    fn write_credentials(&self) {
        let mut ca = CertificateParams::default();
        ca.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        ca.distinguished_name.push(DnType::CommonName, "The source's CA");
        let ca = CertifiedIssuer::self_signed(ca, KeyPair::generate().unwrap()).unwrap();
        let key = KeyPair::generate().unwrap();
        let own =
            CertificateParams::new(["localhost".into()]).unwrap().signed_by(&key, &ca).unwrap();
        let files =
            [("ca.pem", ca.pem()), ("own.pem", own.pem()), ("own.key", key.serialize_pem())];
        for (name, text) in files.into_iter().chain([("password", PASSWORD.into())]) {
            fs::write(self.folder.path().join(name), text).unwrap();
        }
    }

    /// `import`'s flags for the plain port.
    pub fn flags(&self) -> String {
        format!("--from {} --from-password-file {}", self.nodes[0], self.file("password"))
    }

    /// The same for the port with TLS, all but the client's certificate.
    pub fn tls_flags(&self) -> String {
        let (port, [password, ca]) =
            (self.ports.base() + 200, ["password", "ca.pem"].map(|it| self.file(it)));
        format!("--from localhost:{port} --from-password-file {password} --from-ca {ca}")
    }

    pub fn file(&self, name: &str) -> String {
        self.folder.path().join(name).display().to_string()
    }

    pub fn tell(&mut self, node: &str, line: &str) -> OwnedReply {
        self.client.call(node, &Vec::from_iter(line.split(' '))).unwrap()
    }

    /// A field of the first server's `INFO`, or nothing.
    pub fn info(&mut self, name: &str) -> String {
        let info = self.tell(&self.nodes[0].clone(), "INFO all");
        let mut lines = info.as_str().unwrap().lines();
        lines.find_map(|line| line.strip_prefix(name)?.strip_prefix(':')).unwrap_or_default().into()
    }

    /// Sends a command to the server that has its key. It must succeed.
    pub fn call(&mut self, words: &[&[u8]]) -> OwnedReply {
        let reply = self.client.call_via(&self.nodes[0], words).unwrap();
        assert!(!matches!(reply, OwnedReply::Error(_)), "{reply:?}");
        reply
    }

    pub fn say(&mut self, line: &str) -> OwnedReply {
        self.call(&Vec::from_iter(line.split(' ').map(str::as_bytes)))
    }
}
