//! Issuing, checking and reloading certificates.

use std::fs;

use braidstream_config::ClientTls;
use braidstream_net::{NODE_NAME, certificates};
use braidstream_rig::{Rig, assert_refused, within};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateSigningRequestParams, CertifiedIssuer, DnType,
    GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose, NameConstraints,
};
use rustix::process::Signal;
use time::{Duration, OffsetDateTime};

use crate::secured::{
    RELOAD_TIME, log_in, run_as_given, run_with_password, say, secured, tls_files,
};

const CHECK: &str = "node --check --config node0/config.toml";

/// Has the cluster's CA sign a certificate with these names, and puts it in `folder`.
pub fn sign(rig: &Rig, folder: &str, names: &[&str], days_left: i64) {
    let key = KeyPair::from_pem(&rig.read("ca.key")).unwrap();
    let issuer = Issuer::from_ca_cert_pem(&rig.read("ca.pem"), key).unwrap();
    let mut params =
        CertificateParams::new(Vec::from_iter(names.iter().map(|it| it.to_string()))).unwrap();
    params.not_after = OffsetDateTime::now_utc() + Duration::days(days_left);
    params.extended_key_usages = vec![ServerAuth, ClientAuth];
    let key = KeyPair::generate().unwrap();
    fs::create_dir_all(rig.path(folder)).unwrap();
    rig.write(&format!("{folder}/ca.pem"), &rig.read("ca.pem"));
    rig.write(&format!("{folder}/node.key"), &key.serialize_pem());
    rig.write(&format!("{folder}/node.pem"), &params.signed_by(&key, &issuer).unwrap().pem());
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

fn days_left_in_metrics(rig: &Rig) -> i64 {
    let page = rig.metrics_text(0);
    let line = page.lines().find(|line| line.starts_with("braidstream_certificate_expiry_"));
    let end: i64 = line.unwrap().rsplit(' ').next().unwrap().parse().unwrap();
    (end - OffsetDateTime::now_utc().unix_timestamp() + 3600) / 86_400
}

#[test]
fn check_refuses_a_certificate_that_is_expired_misnamed_or_from_another_ca() {
    let rig = secured(1).open();
    assert!(!run_as_given(&rig, CHECK).unwrap().contains("warning"));
    for (names, days_left, cause) in [
        (&[NODE_NAME, "localhost"][..], -1, "it expired on"),
        (&["localhost"], 100, "lacks node.braidstream.internal"),
        (&[NODE_NAME, "elsewhere.test"], 100, "clients expect localhost"),
        (&[NODE_NAME, "node1.braidstream.internal", "localhost"], 100, "node 1, not of node 0"),
        (&["observer.braidstream.internal", "localhost"], 100, "an observer, not of node 0"),
    ] {
        sign(&rig, "node0", names, days_left);
        assert_refused(run_as_given(&rig, CHECK), cause);
    }
    run_as_given(&rig, "certs reissue 0 --dir .").unwrap();
    run_as_given(&rig, CHECK).unwrap();
    rig.write("node0/ca.pem", &company_ca("Another", None).pem());
    assert_refused(run_as_given(&rig, CHECK), "does not chain");
    assert_refused(run_as_given(&rig, "certs reissue 7 --dir ."), "nor a node");
}

/// Gives node 0's client port a certificate from an intermediate CA, after `edit` has had both.
fn issue_client_chain(rig: &Rig, edit: fn(&mut CertificateParams, &mut CertificateParams)) {
    let (mut own, mut issuing) =
        (CertificateParams::new(["localhost".into()]).unwrap(), CertificateParams::default());
    issuing.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    issuing.distinguished_name.push(DnType::CommonName, "Issuing");
    edit(&mut own, &mut issuing);
    let root_key = KeyPair::from_pem(&rig.read("ca.key")).unwrap();
    let root = Issuer::from_ca_cert_pem(&rig.read("ca.pem"), root_key).unwrap();
    let issuing = CertifiedIssuer::signed_by(issuing, KeyPair::generate().unwrap(), &root).unwrap();
    let key = KeyPair::generate().unwrap();
    rig.write("node0/port.key", &key.serialize_pem());
    rig.write("node0/port.pem", &(own.signed_by(&key, &issuing).unwrap().pem() + &issuing.pem()));
}

#[test]
fn the_client_ports_whole_chain_is_checked_and_counts_for_its_expiry() {
    type Edit = fn(&mut CertificateParams, &mut CertificateParams);
    let mut rig = secured(1).open();
    rig.edit_configs(|config| {
        config.client_tls =
            Some(ClientTls { cert: "port.pem".into(), key: "port.key".into(), client_ca: None });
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
        issue_client_chain(&rig, flaw);
        assert_refused(run_as_given(&rig, CHECK), cause);
    }
    rig.write("node0/port.key", &rig.read("node0/node.key"));
    rig.write(
        "node0/port.pem",
        &[rig.read("node0/node.pem"), rig.read("node0/port.pem")].join("\n"),
    );
    assert_refused(run_as_given(&rig, CHECK), "no other certificate in the file signed the first");

    issue_client_chain(&rig, |_, ca| {
        ca.not_after = OffsetDateTime::now_utc() + Duration::hours(228)
    });
    assert!(run_as_given(&rig, CHECK).unwrap().contains("expires in 9 days"));
    rig.start_all();
    assert_eq!(days_left_in_metrics(&rig), 9);
    issue_client_chain(&rig, flaws[0].0);
    let status = || run_with_password(&rig, "password", "status").unwrap();
    within(RELOAD_TIME, "status reports the chain", || status().contains(flaws[0].1));
}

#[test]
fn a_node_that_moves_to_another_host_is_told_to_reissue_its_certificate() {
    let mut rig = secured(1).open();
    rig.edit_configs(|config| config.members[0].client.host = "127.0.0.2".into());
    assert_refused(run_as_given(&rig, CHECK), "`braidstream certs reissue`");
    run_as_given(&rig, "certs reissue 0 --dir .").unwrap();
    run_as_given(&rig, CHECK).unwrap();
}

#[test]
fn a_node_survives_sighup_reloads_good_files_and_reports_bad_and_ending_ones() {
    let mut rig = secured(1).start();
    assert_eq!(days_left_in_metrics(&rig), 730);
    run_as_given(&rig, "certs reissue --days 30 --dir .").unwrap();
    let pid = rustix::process::Pid::from_raw(rig.cluster.pid(0).unwrap() as i32).unwrap();
    rustix::process::kill_process(pid, Signal::HUP).unwrap();
    let status = || run_with_password(&rig, "password", "status").unwrap();
    within(RELOAD_TIME, "status warns", || {
        status().contains("a certificate that expires in 29 days")
    });
    assert_eq!(days_left_in_metrics(&rig), 30);

    let good = certificates(&tls_files(&rig, "node0").cert).unwrap();
    rig.write("node0/node.pem", "half a file");
    within(RELOAD_TIME, "status reports the file", || status().contains("node.pem as a PEM"));
    sign(&rig, "node0", &[NODE_NAME, "localhost"], -1);
    within(RELOAD_TIME, "status reports the expiry", || status().contains("it expired on"));
    let mut client = log_in(&rig, 0, &rig.read("password")).unwrap();
    assert_eq!(say(&mut client, "SET seat ada"), "OK");
    assert_eq!(client.stream().conn.peer_certificates(), Some(&good[..]));

    run_as_given(&rig, "certs reissue --dir .").unwrap();
    within(RELOAD_TIME, "the warnings end", || !status().contains("warning"));
    rig.cluster.check_running().unwrap();
}

#[test]
fn the_operators_own_ca_signs_founders_and_added_nodes_with_or_without_its_key() {
    let root = company_ca("Root", None);
    let issuing = company_ca("Issuing", Some(&root));
    let folder = braidstream_folders::in_memory();
    fs::write(folder.path().join("ca.pem"), root.pem() + &issuing.pem()).unwrap();
    fs::write(folder.path().join("ca.key"), issuing.key().serialize_pem()).unwrap();
    let rig = secured(3).folder(folder).open();
    let check = |id| {
        rig.write(&format!("node{id}/ca.pem"), &root.pem());
        run_as_given(&rig, &format!("node --check --config node{id}/config.toml")).unwrap();
    };
    check(0);
    run_as_given(&rig, "init --dir . --add --hosts d.test").unwrap();
    check(3);

    fs::remove_dir_all(rig.path("node3")).unwrap();
    fs::remove_file(rig.path("ca.key")).unwrap();
    assert!(
        run_as_given(&rig, "init --dir . --add --hosts e.test").unwrap().contains("node4/node.csr")
    );
    let request = CertificateSigningRequestParams::from_pem(&rig.read("node4/node.csr")).unwrap();
    rig.write("node4/node.pem", &request.signed_by(&root).unwrap().pem());
    check(4);

    rig.write("ca.key", &KeyPair::generate().unwrap().serialize_pem());
    assert_refused(
        run_as_given(&rig, "init --dir . --add --hosts f.test"),
        "is not the key of a certificate",
    );
    assert!(!rig.path("node5").exists());
}
