//! Compiles the preloaded shim, which the crate embeds so that `chaos` needs no second file.

use std::env::var;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=shim");
    let variable = |name| var(name).expect("cargo sets it");
    let mut rustc = Command::new(variable("RUSTC"));
    rustc.args(["shim/lib.rs", "--crate-type=cdylib", "--edition=2024", "-Copt-level=2"]);
    rustc.args(["-Cpanic=abort", "-Cstrip=symbols", "-Clto", "--target", &variable("TARGET")]);
    rustc.args(var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")));
    rustc.arg("-o").arg(variable("OUT_DIR") + "/shim.so");
    assert!(rustc.status().expect("rustc runs").success(), "the shim did not compile");
}
