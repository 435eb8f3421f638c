//! Issuing, checking and reloading certificates.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use braidstream_config::ClientTls;
use braidstream_net::{NODE_NAME, certificates};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateSigningRequestParams, CertifiedIssuer, DnType,
    GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose, NameConstraints,
};
use rustix::process::Signal;
use time::{Duration, OffsetDateTime};

use crate::site::{RELOAD_TIME, Site, assert_refused, say, within};

const CHECK: &str = "node --check --config node0/config.toml";

/// Has the cluster's CA sign a certificate with these names, and puts it in `folder`.
pub fn sign(site: &Site, folder: &str, names: &[&str], days_left: i64) {
    let key = KeyPair::from_pem(&site.read("ca.key")).unwrap();
    let issuer = Issuer::from_ca_cert_pem(&site.read("ca.pem"), key).unwrap();
    let mut params =
        CertificateParams::new(Vec::from_iter(names.iter().map(|it| it.to_string()))).unwrap();
    params.not_after = OffsetDateTime::now_utc() + Duration::days(days_left);
    params.extended_key_usages = vec![ServerAuth, ClientAuth];
    let key = KeyPair::generate().unwrap();
    fs::create_dir_all(site.path(folder)).unwrap();
    site.write(&format!("{folder}/ca.pem"), &site.read("ca.pem"));
    site.write(&format!("{folder}/node.key"), &key.serialize_pem());
    site.write(&format!("{folder}/node.pem"), &params.signed_by(&key, &issuer).unwrap().pem());
}

fn company_ca(name: &str, above: Option<&Issuer<KeyPair>>) -> CertifiedIssuer<'static, KeyPair> {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params.distinguished_name.push(DnType::OrganizationName, "Tickets Ltd");
    params.distinguished_name.push(DnType::CommonName, name);
    let key = KeyPair::generate_for(&rcgen::PKCS_RSA_SHA256).unwrap();
    match above {
        Some(above) => CertifiedIssuer::signed_by(params, key, above).unwrap(),
        None => CertifiedIssuer::self_signed(params, key).unwrap(),
    }
}

fn days_left_in_metrics(site: &Site) -> i64 {
    let (mut probe, mut page) =
        (TcpStream::connect(site.config(0).listen.http.unwrap()).unwrap(), String::new());
    probe.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    probe.read_to_string(&mut page).unwrap();
    let line = page.lines().find(|line| line.starts_with("braidstream_certificate_expiry_"));
    let end: i64 = line.unwrap().rsplit(' ').next().unwrap().parse().unwrap();
    (end - OffsetDateTime::now_utc().unix_timestamp() + 3600) / 86_400
}

#[test]
fn check_refuses_a_certificate_that_is_expired_misnamed_or_from_another_ca() {
    let site = Site::new(1);
    assert!(!site.run(CHECK).unwrap().contains("warning"));
    for (names, days_left, cause) in [
        (&[NODE_NAME, "localhost"][..], -1, "it expired on"),
        (&["localhost"], 100, "lacks node.braidstream.internal"),
        (&[NODE_NAME, "elsewhere.test"], 100, "clients expect localhost"),
        (&[NODE_NAME, "node1.braidstream.internal", "localhost"], 100, "node 1, not of node 0"),
        (&["observer.braidstream.internal", "localhost"], 100, "an observer, not of node 0"),
    ] {
        sign(&site, "node0", names, days_left);
        assert_refused(site.run(CHECK), cause);
    }
    site.run("certs reissue 0 --dir .").unwrap();
    site.run(CHECK).unwrap();
    site.write("node0/ca.pem", &company_ca("Another", None).pem());
    assert_refused(site.run(CHECK), "does not chain");
    assert_refused(site.run("certs reissue 7 --dir ."), "nor a node");
}

/// Gives node 0's client port a certificate from an intermediate CA, after `edit` has had both.
fn issue_client_chain(site: &Site, edit: fn(&mut CertificateParams, &mut CertificateParams)) {
    let (mut own, mut issuing) =
        (CertificateParams::new(["localhost".into()]).unwrap(), CertificateParams::default());
    issuing.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    issuing.distinguished_name.push(DnType::CommonName, "Issuing");
    edit(&mut own, &mut issuing);
    let root_key = KeyPair::from_pem(&site.read("ca.key")).unwrap();
    let root = Issuer::from_ca_cert_pem(&site.read("ca.pem"), root_key).unwrap();
    let issuing = CertifiedIssuer::signed_by(issuing, KeyPair::generate().unwrap(), &root).unwrap();
    let key = KeyPair::generate().unwrap();
    site.write("node0/port.key", &key.serialize_pem());
    site.write("node0/port.pem", &(own.signed_by(&key, &issuing).unwrap().pem() + &issuing.pem()));
}

#[test]
fn the_client_ports_whole_chain_is_checked_and_counts_for_its_expiry() {
    type Edit = fn(&mut CertificateParams, &mut CertificateParams);
    let mut site = Site::new(1);
    site.edit_configs(|config| {
        config.client_tls = Some(ClientTls { cert: "port.pem".into(), key: "port.key".into() });
    });
    let flaws: [(Edit, &str); 7] = [
        (
            |_, ca| ca.not_after = OffsetDateTime::now_utc() - Duration::DAY,
            "Issuing\" is unfit: it exp",
        ),
        (|own, _| own.extended_key_usages = vec![ClientAuth], "lacks serverAuth"),
        (|_, ca| ca.extended_key_usages = vec![ClientAuth], "lacks serverAuth"),
        (|own, _| own.key_usages = vec![KeyUsagePurpose::CrlSign], "lacks digitalSignature"),
        (|_, ca| ca.key_usages = vec![KeyUsagePurpose::CrlSign], "lacks keyCertSign"),
        (|_, ca| ca.is_ca = IsCa::ExplicitNoCa, "it is no CA"),
        (
            |_, ca| {
                let permitted_subtrees = vec![GeneralSubtree::DnsName("elsewhere.test".into())];
                let excluded_subtrees = Vec::new();
                ca.name_constraints =
                    Some(NameConstraints { permitted_subtrees, excluded_subtrees });
            },
            "NameConstraintViolation",
        ),
    ];
    for (flaw, cause) in flaws {
        issue_client_chain(&site, flaw);
        assert_refused(site.run(CHECK), cause);
    }
    site.write("node0/port.key", &site.read("node0/node.key"));
    site.write(
        "node0/port.pem",
        &[site.read("node0/node.pem"), site.read("node0/port.pem")].join("\n"),
    );
    assert_refused(site.run(CHECK), "no other certificate in the file signed the first");

    issue_client_chain(&site, |_, ca| {
        ca.not_after = OffsetDateTime::now_utc() + Duration::hours(228)
    });
    assert!(site.run(CHECK).unwrap().contains("expires in 9 days"));
    site.start();
    assert_eq!(days_left_in_metrics(&site), 9);
    issue_client_chain(&site, flaws[0].0);
    let status = || site.admin("password", "status").unwrap();
    within(RELOAD_TIME, "status reports the chain", || status().contains(flaws[0].1));
}

#[test]
fn a_node_that_moves_to_another_host_is_told_to_reissue_its_certificate() {
    let mut site = Site::new(1);
    site.edit_configs(|config| config.members[0].client.host = "127.0.0.2".into());
    assert_refused(site.run(CHECK), "`braidstream certs reissue`");
    site.run("certs reissue 0 --dir .").unwrap();
    site.run(CHECK).unwrap();
}

#[test]
fn a_node_survives_sighup_reloads_good_files_and_reports_bad_and_ending_ones() {
    let mut site = Site::running(1);
    assert_eq!(days_left_in_metrics(&site), 730);
    site.run("certs reissue --days 30 --dir .").unwrap();
    let pid = rustix::process::Pid::from_raw(site.cluster.pid(0).unwrap() as i32).unwrap();
    rustix::process::kill_process(pid, Signal::HUP).unwrap();
    let status = || site.admin("password", "status").unwrap();
    within(RELOAD_TIME, "status warns", || {
        status().contains("a certificate that expires in 29 days")
    });
    assert_eq!(days_left_in_metrics(&site), 30);

    let good = certificates(&site.files("node0").cert).unwrap();
    site.write("node0/node.pem", "half a file");
    within(RELOAD_TIME, "status reports the file", || status().contains("node.pem as a PEM"));
    sign(&site, "node0", &[NODE_NAME, "localhost"], -1);
    within(RELOAD_TIME, "status reports the expiry", || status().contains("it expired on"));
    let mut client = site.log_in(0, &site.read("password")).unwrap();
    assert_eq!(say(&mut client, "SET seat ada"), "OK");
    assert_eq!(client.stream().conn.peer_certificates(), Some(&good[..]));

    site.run("certs reissue --dir .").unwrap();
    within(RELOAD_TIME, "the warnings end", || !status().contains("warning"));
    site.cluster.check_running().unwrap();
}

#[test]
fn the_operators_own_ca_signs_founders_and_added_nodes_with_or_without_its_key() {
    let root = company_ca("Root", None);
    let issuing = company_ca("Issuing", Some(&root));
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("ca.pem"), root.pem() + &issuing.pem()).unwrap();
    fs::write(folder.path().join("ca.key"), issuing.key().serialize_pem()).unwrap();
    let site = Site::in_folder(folder, 3);
    let check = |id| {
        site.write(&format!("node{id}/ca.pem"), &root.pem());
        site.run(&format!("node --check --config node{id}/config.toml")).unwrap();
    };
    check(0);
    site.run("init --dir . --add --hosts d.test").unwrap();
    check(3);

    fs::remove_dir_all(site.path("node3")).unwrap();
    fs::remove_file(site.path("ca.key")).unwrap();
    assert!(site.run("init --dir . --add --hosts e.test").unwrap().contains("node4/node.csr"));
    let request = CertificateSigningRequestParams::from_pem(&site.read("node4/node.csr")).unwrap();
    site.write("node4/node.pem", &request.signed_by(&root).unwrap().pem());
    check(4);

    site.write("ca.key", &KeyPair::generate().unwrap().serialize_pem());
    assert_refused(
        site.run("init --dir . --add --hosts f.test"),
        "is not the key of a certificate",
    );
    assert!(!site.path("node5").exists());
}
