//! Runs `scripts/sale` in miniature. Its figures are judged in benchmarks, and not here.

use std::process::Command;

use braidstream_local::PortBlock;

const PROGRAM: &str = env!("CARGO_BIN_EXE_braidstream");

/// Returns whether the script passed, and the figures that it printed last.
fn small_sale(flags: &[&str]) -> (bool, String) {
    let mut ports = PortBlock::find(4).unwrap();
    let output = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/scripts/sale"))
        .args([PROGRAM, "--load", PROGRAM, "--shape", "small"])
        .args(["--base-port", &ports.hand_over().to_string()])
        .args(flags)
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    let Some((_, figures)) = said.split_once("\n== small") else {
        panic!("no figures:\n{said}{}", String::from_utf8_lossy(&output.stderr));
    };
    (output.status.success(), figures.to_owned())
}

#[track_caller]
fn figure(figures: &str, name: &str) -> f64 {
    let value = figures.split_whitespace().find_map(|it| it.strip_prefix(name)?.strip_prefix('='));
    value.and_then(|it| it.parse().ok()).unwrap_or_else(|| panic!("no {name} in {figures}"))
}

#[test]
fn the_varied_sale_goes_through_its_faults_and_is_measured() {
    let (passed, figures) = small_sale(&["--varied"]);
    assert!(passed && figures.len() < 1_500, "{figures}");
    assert_eq!(figure(&figures, "wrong_answers"), 0.0);
    assert!(figure(&figures, "read_back") > 50_000.0, "{figures}");
    // These would be 0 if a metric had been renamed.
    for name in ["writes_per_s", "cpu_us", "expiries", "syncs", "links", "log", "node_memory"] {
        assert!(figure(&figures, name) > 0.0, "{name}: {figures}");
    }
    let by_step = ["calm", "moves", "kill", "return", "drain"].map(|it| figure(&figures, it));
    assert!((by_step.iter().sum::<f64>() - figure(&figures, "lost_seconds")).abs() < 0.01);
}

#[test]
fn a_sale_whose_checks_fail_prints_its_figures_and_fails() {
    let (passed, figures) = small_sale(&["--duration=1", "--bench=--finish-within 0"]);
    assert!(!passed && figures.contains("FAILED: "), "{figures}");
    assert!(figures.contains("did not answer the whole read-back"), "{figures}");
}
