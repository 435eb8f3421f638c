//! The alert rules and the dashboard, against what real nodes export, and the Kubernetes manifest.

use std::collections::BTreeSet;
use std::process::Command;

use braidstream_rig::{Rig, Series, attempt_in, stdout_of, until};
use serde_json::{Value, json};

use crate::support::{repeat, three_nodes};

const ALERTS: &str = include_str!("../../deploy/alerts.yml");
const ALERT_TESTS: &str = include_str!("../../deploy/alerts.test.yml");
const DASHBOARD: &str = include_str!("../../deploy/dashboard.json");
const MANIFEST: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/deploy/kubernetes/manifest");
const MANUAL: &str = include_str!("../../docs/configuration.md");

fn words_starting<'a>(start: &str, text: &'a str) -> BTreeSet<&'a str> {
    let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    words.filter(|word| word.starts_with(start) && *word != start).collect()
}

/// Every node's series, after some writes.
fn scrape_all(rig: &Rig) -> Series {
    let mut client = rig.connect(rig.active_of("k"));
    repeat(&mut client, 100, &["INCR", "k"]);
    (0..3).flat_map(|node| rig.scrape(node)).collect()
}

#[test]
fn every_metric_that_is_named_exists_on_a_node() {
    let text = three_nodes().metrics_text(0);
    let samples = text.lines().filter_map(|line| Some(line.split_once('{')?.0));
    let exported = BTreeSet::from_iter(samples);
    let (manual, _) = MANUAL.split_once("### A gateway's metrics").unwrap();
    for file in [ALERTS, DASHBOARD, manual] {
        let named = words_starting("braidstream_", file);
        assert!(named.len() > 5);
        assert_eq!(Vec::from_iter(named.difference(&exported)), [] as [&&str; 0]);
    }
}

#[test]
fn each_pod_mounts_only_its_own_nodes_secret_and_runs_in_the_zone_of_its_rack() {
    let folder = braidstream_folders::in_memory();
    let hosts = |nodes: std::ops::Range<u32>| {
        let host = |node| format!("node{node}-0.braidstream.seats.svc.cluster.local");
        Vec::from_iter(nodes.map(host)).join(",")
    };
    for line in [
        format!("init --dir c --racks a,b,c --hosts {}", hosts(0..3)),
        format!("init --dir c --add --racks c,a --hosts {}", hosts(3..5)),
    ] {
        attempt_in(folder.path(), &line).unwrap();
    }
    let mut command = Command::new(MANIFEST);
    command.current_dir(&folder).args(["c", "image", "c=west"]);
    let refused = command.output().unwrap();
    assert!(!refused.status.success() && refused.stdout.is_empty(), "its data would not be kept");
    for node in 0..5 {
        let path = folder.path().join(format!("c/node{node}/config.toml"));
        let config = std::fs::read_to_string(&path).unwrap();
        std::fs::write(path, config.replace("\"data\"", "\"/var/lib/braidstream/data\"")).unwrap();
    }

    let manifest = stdout_of(&mut command);
    assert!(manifest.contains("minAvailable: 4\n") && !manifest.contains("ca.key"));
    let sets =
        Vec::from_iter(manifest.split("---\n").filter(|it| it.contains("kind: StatefulSet")));
    assert_eq!(sets.len(), 5);
    for (node, (set, zone)) in sets.into_iter().zip(["a", "b", "west", "west", "a"]).enumerate() {
        assert_eq!(set.matches("secretName").count(), 1);
        let (secret, zone) = (format!("secretName: node{node}}}"), format!("zone: \"{zone}\""));
        for line in [&secret, &zone, "replicas: 1\n", "type: OnDelete"] {
            assert!(set.contains(line), "node {node} lacks {line}");
        }
    }
}

#[test]
fn every_alert_is_seen_to_fire() {
    assert_eq!(words_starting("Braidstream", ALERTS), words_starting("Braidstream", ALERT_TESTS));
}

/// A rule file and a test for `promtool`, which reads JSON as YAML. Each query is recorded, and
/// must give a number with the labels that its legend uses.
fn rules_and_checks(dashboard: &Value) -> (Vec<Value>, Vec<Value>) {
    let known = [("Nodes down", 0), ("Partitions without an active", 0), ("Keys", 1)];
    let (mut rules, mut checks) = (Vec::new(), Vec::new());
    for panel in dashboard["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().into_iter().flatten() {
            let name = format!("panel{}_{}", panel["id"], target["refId"].as_str().unwrap());
            let query = target["expr"].as_str().unwrap().replace("$__rate_interval", "2m");
            let query = query.replace("$job", "braidstream").replace("$node", ".*");
            rules.push(json!({"record": name, "expr": query}));
            let legend = target["legendFormat"].as_str().unwrap_or_default();
            let labels = legend.split("{{").filter_map(|part| part.split_once("}}"));
            let labels = String::from_iter(labels.map(|(label, _)| format!("{label}!='',")));
            let test = match known.iter().find(|(title, _)| panel["title"] == *title) {
                Some((_, value)) => format!("== {value}"),
                None => "> -Inf".into(),
            };
            checks.push(json!({
                "expr": format!("group({name}{{{labels}}} {test})"),
                "eval_time": "1m",
                "exp_samples": [{"labels": "{}", "value": 1}],
            }));
        }
    }
    (rules, checks)
}

#[test]
#[ignore = "needs promtool"]
fn promtool_gets_data_for_every_panel_from_real_scrapes() {
    let rig = three_nodes();
    let first = scrape_all(&rig);
    let mut second = Series::new();
    until("the key is counted", || {
        second = scrape_all(&rig);
        second.iter().any(|(name, keys)| name.starts_with("braidstream_keys{") && *keys == 1.0)
    });
    let scraped = second.iter().map(|(series, value)| {
        let values = format!("{} {value}", first.get(series).unwrap_or(value));
        json!({"series": series.replace('{', "{job='braidstream',"), "values": values})
    });
    let up = json!({"series": "up{job='braidstream'}", "values": "1 1"});
    let series = Vec::from_iter(scraped.chain([up]));

    let (rules, checks) = rules_and_checks(&serde_json::from_str(DASHBOARD).unwrap());
    assert!(checks.len() > 20);
    let test = json!({"interval": "1m", "input_series": series, "promql_expr_test": checks});
    for (name, content) in [
        ("rules.yml", json!({"groups": [{"name": "dashboard", "rules": rules}]})),
        ("test.yml", json!({"rule_files": ["rules.yml"], "tests": [test]})),
    ] {
        std::fs::write(rig.folder.path().join(name), content.to_string()).unwrap();
    }
    stdout_of(
        Command::new("promtool").current_dir(&rig.folder).args(["test", "rules", "test.yml"]),
    );
}
