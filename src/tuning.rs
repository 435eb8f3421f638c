//! The two measures that suit some machines and not others, and their switches.

use anyhow::{Context, Result};

/// Call it once, before any thread is started.
///
/// Turn the first off where a node needs every core, and the second where memory that is mapped in
/// advance would be missed. journal/slow-requests.md has what each gains.
pub fn apply(memory_limit: u64) -> Result<()> {
    if is_on("BRAIDSTREAM_AVOID_INTERRUPT_CORE")? {
        crate::interrupts::avoid_their_core();
    }
    if is_on("BRAIDSTREAM_PREFAULT")? {
        braidstream_runtime::memory::keep_headroom_ready(memory_limit)?;
    }
    Ok(())
}

/// These are in the environment, so that they reach the nodes that `dev` or `demo` starts.
fn is_on(variable: &str) -> Result<bool> {
    let Some(value) = std::env::var_os(variable) else { return Ok(true) };
    let parsed = value.to_string_lossy().parse();
    parsed.ok().with_context(|| format!("{variable} is {value:?}; use true or false"))
}
