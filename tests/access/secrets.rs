//! No slip in a config, or in a file that it names, puts a secret in a message.

use std::fs;

use crate::site::{RELOAD_TIME, Site, within};

const SECRET: &str = "hunter2";

#[test]
fn a_node_that_refuses_its_config_quotes_none_of_it() {
    let site = Site::new(1);
    let good = site.read("node0/config.toml");
    for (slip, line) in [
        ("password = [\n  \"old\",\n  hunter2,\n]", 3),
        ("password =\n  \"hunter2\"", 2),
        ("secret = \"hunter2\"", 1),
        ("hunter2 = true", 1),
        ("client_threads = \"hunter2\"", 1),
        ("client_threads = 1 password = \"hunter2\"", 1),
        ("client_threads = one # the password was hunter2", 1),
    ] {
        site.write("node0/config.toml", &format!("{slip}\n{good}"));
        let message = site.run("node --config node0/config.toml").unwrap_err();
        assert!(!message.contains(SECRET), "{message}");
        assert!(message.contains(&format!("line {line}")), "{message}");
    }
}

#[test]
fn a_private_key_that_is_misplaced_or_mangled_is_in_no_message() {
    let site = Site::running(1);
    let (config, key) = (site.read("node0/config.toml"), site.read("node0/node.key"));
    let part = &key.lines().nth(2).unwrap()[..16];
    let as_numbers = format!("{:?}", part.as_bytes());
    let pasted = config.replace("\"node.key\"", &format!("'''{key}'''"));
    let status = || site.admin("password", "status").unwrap();
    for (file, good, bad) in
        [("node0/config.toml", &config, pasted), ("node0/node.key", &key, key.replace('\n', " "))]
    {
        site.write(file, bad.trim());
        within(RELOAD_TIME, "status reports the file", || status().contains("not reloaded"));
        let refusal = site.run("node --check --config node0/config.toml").unwrap_err();
        let log = fs::read_to_string(site.cluster.folder().log_path(0)).unwrap();
        for text in [refusal, status(), log] {
            assert!(!text.contains(part), "{text}");
            assert!(!text.contains(as_numbers.trim_matches(['[', ']'])), "{text}");
        }
        site.write(file, good);
        within(RELOAD_TIME, "the report ends", || !status().contains("warning"));
    }
}
