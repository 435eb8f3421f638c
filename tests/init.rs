//! `braidstream init`, and what a user sees when a command is given something wrong.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use braidstream_config::Config;
use braidstream_net::{Transport, listen};
use braidstream_rig::program;

/// Its standard output, or if it failed its standard error.
fn braidstream(folder: &Path, line: &str) -> Result<String, String> {
    let mut command = Command::new(program());
    let output = command.current_dir(folder).args(line.split(' ')).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

fn config(folder: &Path, id: u32) -> Config {
    Config::load(&folder.join(format!("c/node{id}/config.toml"))).unwrap()
}

#[test]
fn a_cluster_across_hosts_is_protected_and_its_secrets_are_private() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    braidstream(folder, "init --dir c --hosts a.test,a.test,2001:db8::1 --racks x,y,z").unwrap();
    let second = config(folder, 1);
    assert_eq!(second.me().client.to_string(), "a.test:7001");
    assert_eq!(second.me().rack.as_deref(), Some("y"));
    assert_eq!(second.link_listen().to_string(), "[::]:7201");
    assert!(second.client_tls.is_some());
    assert!(second.listen.http.unwrap().ip().is_loopback());
    assert_eq!(config(folder, 2).client_listen().to_string(), "[::]:7000");
    let password = fs::read_to_string(folder.join("c/password")).unwrap();
    assert_eq!(second.password, Some(password.trim().into()));
    for secret in
        ["", "ca.key", "password", "admin-password", "node0", "node0/node.key", "node0/config.toml"]
    {
        let mode = fs::metadata(folder.join("c").join(secret)).unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{secret}");
    }
    braidstream(folder, "node --check --config c/node2/config.toml").unwrap();

    braidstream(folder, "init --dir plain --hosts a.test --plaintext-clients").unwrap();
    assert!(Config::load(&folder.join("plain/node0/config.toml")).unwrap().client_tls.is_none());
    let flags = fs::read_to_string(folder.join("plain/gateway/environment")).unwrap();
    assert!(flags.contains("--plaintext-clients"), "{flags}");
}

#[test]
fn a_cluster_from_before_gateways_gets_their_folder_only_when_that_is_asked_for() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, gateway) = (folder.path(), folder.path().join("c/gateway"));
    braidstream(folder, "init --dir c --hosts a.test,b.test,c.test").unwrap();
    let read = |name| fs::read_to_string(gateway.join(name)).unwrap();
    let settings = || ["environment", "names", "admin-password", "ca.pem"].map(read);
    let from_init = settings();
    fs::remove_dir_all(&gateway).unwrap();

    braidstream(folder, "certs reissue --dir c").unwrap();
    assert!(!gateway.exists());
    braidstream(folder, "certs reissue gateway --dir c").unwrap();
    assert_eq!(settings(), from_init);
    assert!(read("node.pem").contains("CERTIFICATE"));
}

#[tokio::test]
async fn a_node_added_later_is_trusted_by_the_founders() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    braidstream(folder, "init --dir c --hosts a.test,b.test").unwrap();
    let advice = braidstream(folder, "init --dir c --add --hosts b.test").unwrap();
    assert!(advice.contains("--add b.test:7001"), "{advice}");
    assert!(advice.contains("--password-file c/admin-password --ca c/ca.pem"), "{advice}");
    let (founder, added) = (config(folder, 0), config(folder, 2));
    assert_eq!((&added.members, added.join.is_some()), (&founder.members, true));

    let listener = listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (founder, added) = (Transport::new(&founder).unwrap(), Transport::new(&added).unwrap());
    let accept = async { founder.accept(listener.accept().await?.0).await };
    tokio::try_join!(added.dial(&address), accept).unwrap();
}

#[test]
fn a_rack_that_could_not_be_lost_is_named() {
    for (racks, named) in [("a,a,b", "a"), ("a,a,a,b,b,b", "ab"), ("a,b,c,a,b", "")] {
        let folder = tempfile::tempdir().unwrap();
        let hosts = racks.replace(char::is_alphabetic, "a.test");
        let mut init = Command::new(program());
        init.current_dir(&folder).args(["init", "--hosts", &hosts, "--racks", racks]);
        let warnings = String::from_utf8(init.output().unwrap().stderr).unwrap();
        let losing =
            warnings.lines().map(|line| line.strip_prefix("warning: losing rack ").unwrap());
        assert_eq!(String::from_iter(losing.map(|rest| &rest[..1])), named);
    }
}

#[test]
fn a_node_that_joins_racks_must_name_its_own() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    braidstream(folder, "init --dir c --hosts a.test,b.test,c.test --racks x,y,z").unwrap();
    let refusal = braidstream(folder, "init --dir c --add --hosts d.test").unwrap_err();
    assert!(refusal.contains("give --racks") && !folder.join("c/node3").exists(), "{refusal}");
    braidstream(folder, "init --dir c --add --hosts d.test --racks x").unwrap();
    assert_eq!(config(folder, 3).me().rack.as_deref(), Some("x"));
}

#[test]
fn bad_input_is_named_and_changes_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    braidstream(folder, "init --dir c --hosts a.test").unwrap();
    let before = config(folder, 0);
    for (line, cause) in [
        ("init --dir c --hosts b.test", "already holds a cluster"),
        ("init --dir c --add --hosts a.test:7200", "share a port with node 0"),
        ("init --dir c --add", "--hosts"),
        ("init --dir d --add --hosts a.test", "holds no cluster"),
        ("init --dir d --hosts a.test,b.test --racks x", "2 hosts but 1 racks"),
        ("init --dir d --hosts a/b", "not a host"),
        ("init --dir d --hosts 0.0.0.0", "nobody can dial"),
        ("init --dir d --hosts a.test --partitions 20000", "`partitions`"),
        ("dev --dir d --nodes 0", "1 to 200 nodes"),
        ("dev --dir d --base-port 65000", "out of range"),
        ("node --config missing.toml", "cannot read missing.toml"),
        ("status --node nowhere", "host:port"),
    ] {
        let message = braidstream(folder, line).unwrap_err();
        assert!(message.contains(cause), "{line}: {message}");
    }
    assert_eq!(config(folder, 0), before);
    assert!(!folder.join("d").exists() && !folder.join("c/node1").exists());
}

#[test]
fn init_and_certs_write_nowhere_but_in_their_folder() {
    let folder = tempfile::tempdir().unwrap();
    for line in [
        "init --dir c --hosts a.test",
        "init --dir c --add --hosts b.test",
        "certs new-ca --dir c",
        "certs reissue --dir c",
        "certs drop-old-ca --dir c",
    ] {
        let mut command = Command::new(program());
        // Not even root can make a file under a path that is no folder.
        command.env("TMPDIR", "/dev/null").env("HOME", "/dev/null");
        let output = command.current_dir(&folder).args(line.split(' ')).output().unwrap();
        assert!(output.status.success(), "{line}: {output:?}");
    }
    braidstream(folder.path(), "node --check --config c/node1/config.toml").unwrap();
}

#[test]
fn the_version_is_the_newest_in_the_changelog() {
    let version = braidstream(Path::new("."), "--version").unwrap();
    let mut headings =
        include_str!("../CHANGELOG.md").lines().filter_map(|it| it.strip_prefix("## "));
    let newest = headings.find(|&heading| heading != "Unreleased");
    assert_eq!(version.split_whitespace().nth(1), newest.unwrap().split(' ').next());
}

#[test]
fn a_host_may_end_in_a_dot() {
    let folder = tempfile::tempdir().unwrap();
    braidstream(folder.path(), "init --dir c --hosts a.test.").unwrap();
    braidstream(folder.path(), "node --check --config c/node0/config.toml").unwrap();
}

#[test]
fn the_address_of_a_removed_founder_can_be_used_again() {
    let folder = tempfile::tempdir().unwrap();
    braidstream(folder.path(), "init --dir c --hosts a.test,b.test,c.test,d.test").unwrap();
    fs::remove_dir_all(folder.path().join("c/node0")).unwrap();
    braidstream(folder.path(), "init --dir c --add --hosts a.test:7000").unwrap();
    braidstream(folder.path(), "node --check --config c/node4/config.toml").unwrap();
    let refusal = braidstream(folder.path(), "init --dir c --add --hosts b.test:7000").unwrap_err();
    assert!(refusal.contains("share a port with node 1"), "{refusal}");
}

#[test]
fn a_ca_may_repeat_an_attribute_in_its_name() {
    use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, KeyPair};

    let init_with = |attributes: &[DnType]| {
        let (folder, key) = (tempfile::tempdir().unwrap(), KeyPair::generate().unwrap());
        let mut ca = CertificateParams::default();
        ca.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        attributes.iter().for_each(|it| ca.distinguished_name.push(it.clone(), "tickets"));
        fs::write(folder.path().join("ca.pem"), ca.self_signed(&key).unwrap().pem()).unwrap();
        fs::write(folder.path().join("ca.key"), key.serialize_pem()).unwrap();
        braidstream(folder.path(), "init --dir . --hosts a.test")
    };
    // The same attribute twice: by its name, and by its number.
    let units = [DnType::OrganizationalUnitName, DnType::CustomDnType(vec![2, 5, 4, 11])];
    init_with(&units[..1]).unwrap();
    init_with(&units).unwrap();
}

#[test]
fn a_part_of_a_cas_name_may_have_several_values() {
    use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, KeyPair};

    // rcgen cannot write `CN=a+OU=b`, so that replaces a name of the same length in DER.
    const ONE_VALUE: &[u8] = b"\x30\x12\x06\x03\x55\x04\x03\x0c\x0bplaceholder";
    const TWO_VALUES: &[u8] = b"\x30\x08\x06\x03\x55\x04\x03\x0c\x01a\
                                \x30\x08\x06\x03\x55\x04\x0b\x0c\x01b";
    let (folder, key) = (tempfile::tempdir().unwrap(), KeyPair::generate().unwrap());
    let mut ca = CertificateParams::default();
    ca.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    ca.distinguished_name.push(DnType::CommonName, "placeholder");
    let mut der = ca.self_signed(&key).unwrap().der().to_vec();
    let subject = memchr::memmem::rfind(&der, ONE_VALUE).unwrap();
    der[subject..][..ONE_VALUE.len()].copy_from_slice(TWO_VALUES);
    fs::write(folder.path().join("ca.pem"), pem::Pem::new("CERTIFICATE", der).to_string()).unwrap();
    fs::write(folder.path().join("ca.key"), key.serialize_pem()).unwrap();
    braidstream(folder.path(), "init --dir . --hosts a.test").unwrap();
    braidstream(folder.path(), "node --check --config node0/config.toml").unwrap();
}
