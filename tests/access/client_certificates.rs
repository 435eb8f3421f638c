//! A client port that asks for certificates, and the users that they name.

use std::io;
use std::net::TcpStream;

use braidstream_rig::{PATIENCE, Rig, assert_refused, assert_says, within};
use braidstream_seats::resp::Connection;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::{ClientConnection, StreamOwned};
use time::{Duration, OffsetDateTime};

use crate::gateway::Gateway;
use crate::secured::{
    Client, RELOAD_TIME, connect_with_ca, log_in, run_with_password, say, secured,
};

type Authority = CertifiedIssuer<'static, KeyPair>;

fn authority() -> Authority {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
}

/// Writes `FILE.pem` and `FILE.key`.
fn issue(rig: &Rig, ca: &Authority, (file, name): (&str, &str), days_left: i64) {
    let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_after = OffsetDateTime::now_utc() + Duration::days(days_left);
    rig.write(&format!("{file}.pem"), &params.signed_by(&key, ca).unwrap().pem());
    rig.write(&format!("{file}.key"), &key.serialize_pem());
}

fn connect_as(rig: &Rig, file: &str) -> Client {
    connect_to(rig, &rig.address(0), file)
}

fn connect_to(rig: &Rig, address: &str, file: &str) -> Client {
    let [cert, key] = ["pem", "key"].map(|it| rig.path(&format!("{file}.{it}")));
    let tls = braidstream_net::presenting(&rig.path("ca.pem"), &cert, &key).unwrap();
    let session = ClientConnection::new(tls, "localhost".try_into().unwrap()).unwrap();
    let socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    Connection::new(StreamOwned::new(session, socket))
}

/// Returns the CA, and an admin's connection from before it was needed.
fn require_certificates(rig: &mut Rig) -> (Authority, Client) {
    let (ca, admin) = (authority(), log_in(rig, 0, &rig.read("admin-password")).unwrap());
    rig.write("node0/clients.pem", &ca.pem());
    rig.edit_configs(|it| it.client_tls.as_mut().unwrap().client_ca = Some("clients.pem".into()));
    within(RELOAD_TIME, "it asks for certificates", || without_certificate(rig).is_err());
    (ca, admin)
}

fn without_certificate(rig: &Rig) -> io::Result<Client> {
    log_in(rig, 0, &rig.read("password"))
}

#[test]
fn only_the_ca_s_current_certificates_get_in() {
    let mut rig = secured(1).start();
    let (ca, _) = require_certificates(&mut rig);
    rig.wait_for_log(0, "cause=\"peer sent no certificates\"");
    issue(&rig, &ca, ("good", "Ada\nFORGED"), 1);
    issue(&rig, &ca, ("expired", "ada"), -1);
    issue(&rig, &authority(), ("foreign", "ada"), 1);
    let answer = |rig: &Rig, file| say(&mut connect_as(rig, file), "PING");
    assert_says(&answer(&rig, "good"), "-NOAUTH");
    for bad in ["expired", "foreign"] {
        assert!(!answer(&rig, bad).contains("NOAUTH"), "{bad}");
    }
    rig.wait_for_log(0, "certificate expired");

    assert_refused(run_with_password(&rig, "admin-password", "status"), "no answer");
    let flush = "flush --yes --client-cert good.pem --client-key good.key";
    run_with_password(&rig, "admin-password", flush).unwrap();
    rig.wait_for_log(0, r#"certificate="Ada\nFORGED" action="BULKFLUSH"#);

    rig.edit_configs(|it| it.client_tls.as_mut().unwrap().client_ca = None);
    rig.wait_for_log(0, "removing `client_ca` takes a restart");
    assert!(without_certificate(&rig).is_err());
    rig.write("node0/clients.pem", &authority().pem());
    within(RELOAD_TIME, "the old CA is out", || !answer(&rig, "good").contains("NOAUTH"));
}

#[test]
fn a_certificate_logs_in_only_as_a_user_that_takes_it() {
    let mut rig = secured(1).start();
    let (ca, mut admin) = require_certificates(&mut rig);
    ["shop", "default"].into_iter().for_each(|name| issue(&rig, &ca, (name, name), 1));
    let name_of = |file| say(&mut connect_as(&rig, file), "ACL WHOAMI");
    assert_says(&name_of("default"), "-NOAUTH");
    for (rules, name) in
        [("on +@all ~shop:*", "-NOAUTH"), ("off certificate=on", "-NOAUTH"), ("on", "shop")]
    {
        assert_eq!(say(&mut admin, &format!("ACL SETUSER shop {rules}")), "OK");
        assert_says(&name_of("shop"), name);
    }
    let mut shop = connect_as(&rig, "shop");
    assert_eq!(say(&mut shop, &format!("SET shop:1 {}", "v".repeat(100_000))), "OK");
    assert_eq!(say(&mut shop, "RESET"), "RESET");
    assert_says(&say(&mut shop, "GET theirs"), "-NOPERM");
    assert_says(&say(&mut connect_as(&rig, "default"), "AUTH shop any"), "-WRONGPASS");

    assert_eq!(say(&mut admin, "ACL SETUSER shop certificate=off"), "OK");
    assert_says(&name_of("shop"), "-NOAUTH");
}

#[test]
fn a_gateway_shows_its_certificate_and_asks_for_its_clients() {
    let mut rig = secured(1).start();
    let (ca, mut admin) = require_certificates(&mut rig);
    ["shop", "own"].into_iter().for_each(|name| issue(&rig, &ca, (name, name), 1));
    assert_eq!(say(&mut admin, "ACL SETUSER shop on certificate=on +@all ~shop:*"), "OK");
    let mut command = rig.command(
        "gateway --listen 127.0.0.1:0 --client-cert own.pem --client-key own.key \
         --tls-cert gateway/node.pem --tls-key gateway/node.key --tls-client-ca node0/clients.pem",
    );
    command.current_dir(rig.folder.path());
    let gateway = Gateway::start_by(command);
    let mut shop = connect_to(&rig, &gateway.address, "shop");
    assert_eq!(say(&mut shop, "SET shop:1 1"), "OK");
    assert_says(&say(&mut shop, "GET theirs"), "-NOPERM");
    let mut stranger = connect_with_ca(&gateway.address, &rig.path("ca.pem")).unwrap();
    assert!(stranger.authenticate(None, &rig.read("password")).is_err());
}

#[test]
fn a_refusal_before_a_certificate_has_logged_in_ends_the_connection() {
    let mut rig = secured(3).start();
    let (ca, mut admin) = require_certificates(&mut rig);
    issue(&rig, &ca, ("shop", "shop"), 1);
    let assert_ends = |mut client: Client, request: &str, error: &str| {
        assert_says(&say(&mut client, request), error);
        assert!(client.call(&["PING"]).is_err(), "what follows {request} would run without it");
    };
    assert_ends(connect_as(&rig, "shop"), "MULTI", "-NOAUTH");
    assert_eq!(say(&mut admin, "ACL SETUSER shop on certificate=on +@all ~*"), "OK");
    [1, 2].into_iter().for_each(|node| rig.cluster.kill(node).unwrap());
    for request in ["MULTI", "SELECT 0", "SET seat ada"] {
        assert_ends(connect_as(&rig, "shop"), request, "-");
    }
}
