//! Whether a server has taken a write between two answers to `INFO all`.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use braidstream_seats::commands::lookup;

use crate::valkey::Info;

/// These change no key, and nor do the seat store's own reads. What a script or a transaction runs is
/// counted by itself. Replicas and monitors send some of them.
const HARMLESS: &str = "acl auth bgrewriteaof bgsave client cluster command commandlog config|get \
    config|rewrite config|set dbsize discard echo exec function|list hello hpttl info keys lastsave \
    latency memory multi object ping psubscribe psync publish pubsub punsubscribe quit \
    readonly readwrite replconf role save scan script select slowlog spexpiretime spublish ssubscribe subscribe \
    sunsubscribe sync time unsubscribe unwatch wait watch xinfo";

pub fn ensure_none(before: &Info, after: &Info) -> Result<()> {
    const CHANGES: &str = "rdb_changes_since_last_save";
    const WROTE: &str = "it took writes meanwhile; stop them first";
    let (old, new) = (before.number(CHANGES)?, after.number(CHANGES)?);
    // From Valkey 9.2 on, that count includes the keys and fields that expire.
    let expiries = ["expired_keys", "expired_fields", "expired_subkeys"];
    ensure!(new <= old || expiries.iter().any(|it| before.get(it) != after.get(it)), WROTE);
    let has_saved = before.get("rdb_bgsave_in_progress") != Some("0")
        || before.text("rdb_last_save_time")? != after.text("rdb_last_save_time")?
        || before.get("rdb_saves") != after.get("rdb_saves");
    if new == old && !has_saved {
        return Ok(());
    }
    // A save or an expiry has changed that count, so go by the commands that have run.
    match commands(before, after)?.first_key_value() {
        Some(_) if new > old => bail!(WROTE),
        Some((name, _)) => {
            bail!("it ran {} meanwhile, so it may have taken writes", name.to_uppercase())
        }
        None => Ok(()),
    }
}

/// The commands that have run and may write, and how often each did.
pub fn commands<'a>(before: &'a Info, after: &'a Info) -> Result<BTreeMap<&'a str, u64>> {
    let calls = |info: &Info, name: &str| info.count(&format!("cmdstat_{name}"), "calls");
    ensure!(calls(after, "info") > calls(before, "info"), "it has not counted its commands");
    let names = before.names_after("cmdstat_").chain(after.names_after("cmdstat_"));
    let counts = names.map(|name| (name, calls(after, name).abs_diff(calls(before, name))));
    Ok(counts.filter(|&(name, count)| count > 0 && !is_harmless(name)).collect())
}

/// `name` may be `command|subcommand`.
fn is_harmless(name: &str) -> bool {
    let command = name.split_once('|').map_or(name, |(command, _)| command);
    HARMLESS.split(' ').any(|it| it == name || it == command)
        || lookup(name.as_bytes()).is_some_and(|spec| !spec.writes || spec.script.is_some())
}
