use std::fs;
use std::os::unix::fs::PermissionsExt;

use braidstream_config::{Address, ByteSize, Config};

const MEMBERS: &str = r#"
[[members]]
id = 0
client = "127.0.0.1:7000"
link = "127.0.0.1:7200"
control = "127.0.0.1:7400"

[[members]]
id = 1
client = "DB1.example:7000"
link = "db1.example:7200"
control = "[::1]:7400"
rack = "b"
"#;

fn text(node_id: u32, settings: &str) -> String {
    format!("cluster_id = \"00Ff\"\nnode_id = {node_id}\n{settings}\n{MEMBERS}")
}

fn load(text: &str) -> Result<Config, String> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("node.toml");
    fs::write(&path, text).unwrap();
    Config::load(&path).map_err(|error| error.to_string())
}

#[test]
fn a_minimal_file_listens_on_loopback_and_keeps_data_beside_itself() {
    let config = load(&text(0, "")).unwrap();
    assert_eq!((config.cluster_id.0, config.partitions), (255, 4096));
    assert_eq!(config.link_listen().to_string(), "127.0.0.1:7200");
    assert!(config.data_dir.is_absolute() && config.data_dir.ends_with("data"));
    assert_eq!(config.members[1].client, Address::new("db1.example", 7000));
    assert!(config.memory_limit() > 1 << 20);
}

#[test]
fn a_file_saved_on_windows_reads_the_same() {
    let windows = format!("\u{feff}{}", text(0, "").replace('\n', "\r\n"));
    assert_eq!(load(&windows).unwrap().members, load(&text(0, "")).unwrap().members);
}

#[test]
fn errors_name_the_file_the_key_and_the_fix() {
    let tls = "[tls]\nca = 'a'\ncert = 'b'\nkey = 'c'";
    let exposed = "[listen]\nlink = '0.0.0.0:7200'";
    let in_clear = format!("password = 'x'\n{tls}\n[listen]\nclient = '0.0.0.0:7000'");
    load(&text(0, &format!("plaintext_clients = true\n{in_clear}"))).unwrap();
    for (node_id, settings, key, fix) in [
        (0, &*in_clear, "`listen.client`", "[client_tls]"),
        (0, "partitons = 8", "line 3: `partitons`", "`partitions`"),
        (0, "password = 1234", "line 3: `password`", "in quotes"),
        (0, "rebuild_delay = 'soon'", "line 3: `rebuild_delay`", "a duration"),
        (0, "rebuild_delay = '10M'", "line 3: `rebuild_delay`", "\"10m\""),
        (0, "[tls]", "line 3", "`ca` is missing"),
        (0, "copies = 4", "`copies`", "3 or 5"),
        (0, "copies = 5", "`copies`", "more nodes"),
        (0, "partitions = 100", "`partitions`", "power of two"),
        (0, "memory_limit = 16", "`memory_limit`", "give a unit"),
        (0, "[[routes]]\nnode = 1\nlink = 'host'", "line 5: `routes.link`", "expected host:port"),
        (5, "", "`node_id`", "[join]"),
        (1, "", "`listen.client`", "0.0.0.0:7000"),
        (0, exposed, "`listen.link`", "braidstream init"),
        (0, &format!("password = 'x'\n{exposed}"), "`listen.link`", "[tls]"),
        (0, &format!("{tls}\n{exposed}"), "`listen.link`", "`password`"),
    ] {
        let message = load(&text(node_id, settings)).unwrap_err();
        for part in ["node.toml", key, fix] {
            assert!(message.contains(part), "{part:?} is missing from {message:?}");
        }
    }
    load(&text(0, &format!("password = 'x'\n{tls}\n{exposed}"))).unwrap();
}

#[test]
fn a_joining_node_describes_itself_and_routes_override_addresses() {
    let settings = "[join]\nid = 9\nclient = 'localhost:1'\nlink = 'localhost:2'\n\
                    control = 'localhost:3'\n[[routes]]\nnode = 1\nlink = 'proxy:9'";
    let config = load(&text(9, settings)).unwrap();
    assert_eq!(config.control_listen().port(), 3);
    assert_eq!(config.link_route(1, "db1.example:7200"), "proxy:9");
    assert_eq!(config.control_route(1, "db1.example:7400"), "db1.example:7400");
}

#[test]
fn a_saved_file_is_private_and_loads_unchanged() {
    let mut config = load(&text(0, "")).unwrap();
    config.password = Some("hunter2".into());
    config.memory_limit = Some(ByteSize::gib(3));
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("node.toml");
    config.save(&path).unwrap();
    assert_eq!(Config::load(&path).unwrap(), config);
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(!format!("{config:?}").contains("hunter2"));
}

#[test]
fn a_mistyped_password_line_is_not_quoted() {
    for line in [
        "password = 7654321",
        "password = 'a7654321",
        "Password = '7654321'",
        "admin_password = “7654321”",
        "password = [\n  'old'\n  '7654321',\n]",
    ] {
        let message = load(&text(0, line)).unwrap_err();
        assert!(message.contains("line") && !message.contains("7654321"), "{message}");
    }
}

#[test]
fn no_key_quotes_a_value_of_any_shape_that_it_refuses() {
    let keys = "version cluster_id node_id partitions data_dir pid_file password admin_password \
                plaintext_clients memory_limit rebuild_delay client_threads max_connections \
                log_format listen listen.http tls tls.key client_tls join join.client members \
                routes s3cret";
    let too_long = "{ s3cret = 9999999999999999999999999999999999999999999 }";
    let values = [
        "s3cret",
        "'s3cret'",
        "'s3cret, expected s3cret'",
        "\"s3cret\\nin `s3cret`\"",
        "[['s3cret']]",
        "[\ns3cret,\n]",
        "{ s3cret = 1 }",
        "{ text = { s3cret = 1 } }",
        "{ s3cret = 1, s3cret = 2 }",
        too_long,
        "-7654321",
        "7654321.5",
    ];
    for key in keys.split(' ') {
        for value in values {
            let message = load(&format!("{key} = {value}")).unwrap_err();
            assert!(!message.contains("s3cret") && !message.contains("7654321"), "{message}");
        }
    }
}

#[test]
fn a_slip_is_named_by_its_cause() {
    let good = text(0, "");
    let appended = format!("{good}admin_password = 'x'");
    let slips = [
        (appended, "`admin_password` is in the wrong place; it belongs at the top"),
        (text(0, "Memory-Limit = '1 GiB'"), "`Memory-Limit` is not a key; did you mean `memory_l"),
        (text(0, "[listen]\npasword = 'x'"), "`password`, which belongs at the top"),
        (text(0, "[lisen]"), "`lisen` is not a key; did you mean `listen`?"),
        (text(0, "ca = 'ca.pem'"), "`ca` is in the wrong place; it belongs under [tls]"),
        (text(0, "node_id = 1"), "line 3: `node_id` is set twice"),
        (text(0, "[listen]\n[listen]"), "line 4: `listen` has two headers"),
        (good.replace("[[members]]", "[members]"), "header as [[members]]"),
        (text(0, "[routes]\nnode = 1"), "header as [[routes]]"),
        (text(0, "[listen"), "write a header as [name]"),
        (text(0, "[listen]\nhttp = 'localhost:7600'"), "no host name"),
        (text(0, "memory_limit = '16 gigs'"), "such as \"16 GiB\""),
        (text(0, "partitions = '64'"), "a whole number from 0 up, without quotes"),
        (text(0, "data_dir = \"c:\\data\""), "backslash in single quotes"),
        (text(0, "password = “x”"), "straight quotes"),
        (text(0, "; a note"), "start a comment with #"),
        (good.replace("node_id = 0", ""), "is malformed: `node_id` is missing"),
    ];
    for (text, cause) in slips {
        let message = load(&text).unwrap_err();
        assert!(message.contains(cause), "{cause:?} is missing from {message:?}");
    }
    for secret in ["password1", "opensesame", "'pass word'"] {
        let message = load(&text(0, &format!("{secret} = 1"))).unwrap_err();
        assert!(message.contains("line 3: the key is unknown here"), "{message}");
    }
}
