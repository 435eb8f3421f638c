//! A reload lowers no guard, and claims only what it took up.

use std::fs;

use braidstream_config::Config;

use crate::site::{RELOAD_TIME, Site, assert_refused, say, within};

fn log(site: &Site) -> String {
    fs::read_to_string(site.cluster.folder().log_path(0)).unwrap()
}

#[track_caller]
fn wait_for_warning(site: &Site, words: &str) {
    within(RELOAD_TIME, &format!("the log says {words:?}"), || log(site).contains(words));
}

fn restart(site: &mut Site) {
    site.cluster.kill(0).unwrap();
    site.start();
}

#[test]
fn a_password_that_is_commented_out_is_required_until_a_restart() {
    let mut site = Site::running(1);
    let good = site.read("node0/config.toml");
    let without = good.replace("\npassword =", "\n# password =");
    // The rest of the file still counts, and so does going back to the first one.
    site.write("node0/config.toml", &without.replace(&site.read("admin-password"), "sesame"));
    within(RELOAD_TIME, "the new admin password works", || site.log_in(0, "sesame").is_ok());
    assert!(say(&mut site.connect(0), "SET seat eve").starts_with("-NOAUTH"));
    wait_for_warning(&site, "removing `password` takes a restart");
    let status = |site: &Site| site.admin("password", "status").unwrap();
    assert!(status(&site).contains("removing `password`"));

    site.write("node0/config.toml", &good);
    within(RELOAD_TIME, "the warning ends", || !status(&site).contains("warning"));
    assert!(site.log_in(0, "sesame").is_err());

    site.write("node0/config.toml", &without);
    restart(&mut site);
    assert_eq!(say(&mut site.connect(0), "SET seat eve"), "OK");
}

#[test]
fn removing_the_only_admin_password_does_not_make_everyone_an_admin() {
    let mut site = Site::new(1);
    site.edit_configs(|config| config.password = None);
    site.start();
    site.edit_configs(|config| config.admin_password = None);
    wait_for_warning(&site, "removing `admin_password` takes a restart");
    let cancel =
        format!("rebalance --cancel --ca ca.pem --node {}", site.cluster.client_address(0));
    assert_refused(site.run(&cancel), "needs the admin password");
}

#[test]
fn turning_tls_on_or_off_is_reported_as_waiting_and_not_as_reloaded() {
    let mut site = Site::new(1);
    let secure = site.cluster.config(0).clone();
    let set_tls = |site: &mut Site, from: &Config| {
        site.edit_configs(|config| {
            (config.tls, config.client_tls) = (from.tls.clone(), from.client_tls.clone());
        });
    };
    let plain = Config { tls: None, client_tls: None, ..secure.clone() };
    for (running, wanted, change) in [(&plain, &secure, "adding"), (&secure, &plain, "removing")] {
        site.cluster.kill_all().unwrap();
        set_tls(&mut site, running);
        site.start();
        set_tls(&mut site, wanted);
        for table in ["[tls]", "[client_tls]"] {
            wait_for_warning(&site, &format!("{change} {table} takes a restart"));
        }
        assert!(!log(&site).contains("reloaded"));
    }
    assert!(site.admin("password", "status").unwrap().contains("removing [client_tls]"));
}

#[test]
fn a_certificate_that_only_peers_would_take_is_not_logged_as_reloaded_for_clients() {
    let site = Site::running(1);
    let names = [braidstream_net::NODE_NAME, "node0.braidstream.internal"];
    crate::certificates::sign(&site, "node0", &names, 100);
    wait_for_warning(&site, "clients expect localhost");
    wait_for_warning(&site, "reloaded [tls]");
    assert!(!log(&site).contains("reloaded [client_tls]"));
}
