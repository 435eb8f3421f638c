//! `SCRIPT`, and finding the script that `EVAL` or `EVALSHA` names.

use std::sync::Arc;

use crate::commands::{Refusal, Script, ScriptSource, Sha, Spec};
use crate::resp::{Args, write};

use super::{Failure, Session, Subcommand};
use crate::port::dispatch::Dispatch;
use crate::port::scripts::ScriptCache;
use crate::port::shared::Shared;

/// `None` if the command takes no script, or names one that is not cached.
pub(super) fn named_by(
    spec: &Spec,
    args: Args,
    shared: &Shared,
) -> Result<Option<Arc<Script>>, Refusal> {
    let Some(source) = spec.script else { return Ok(None) };
    spec.info.check_arity(args.len())?;
    match source {
        ScriptSource::Body => load(&args[1], shared).map(Some),
        ScriptSource::Sha => Ok(find(&args[1], shared)),
        ScriptSource::Function => {
            let script = shared.functions.loaded().script_of(&args[1]);
            script.map(Some).ok_or(Refusal::Syntax("ERR Function not found"))
        }
    }
}

pub(super) fn script(
    _: &mut Session,
    args: Args,
    dispatch: &mut Dispatch,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    let (subcommand, shared) = (Subcommand::of(args), &dispatch.shared);
    match (subcommand.name(), args.len()) {
        ("load", 3) => write::bulk(out, load(&args[2], shared)?.sha().as_bytes()),
        ("exists", 3..) => {
            write::array(out, args.len() - 2);
            for sha in args.skip(2).iter() {
                write::integer(out, find(sha, shared).is_some().into());
            }
        }
        ("flush", 2 | 3) => {
            let mode = args.get(2).unwrap_or(b"sync");
            if !mode.eq_ignore_ascii_case(b"sync") && !mode.eq_ignore_ascii_case(b"async") {
                return Err("ERR SCRIPT FLUSH only support SYNC|ASYNC option".into());
            }
            *shared.scripts() = ScriptCache::default();
            write::ok(out);
        }
        ("load" | "exists" | "flush", _) => return Err(subcommand.wrong_arity()),
        _ => return Err(subcommand.unknown()),
    }
    Ok(())
}

fn find(sha: &[u8], shared: &Shared) -> Option<Arc<Script>> {
    shared.scripts().get(Sha::parse(sha)?)
}

fn load(body: &[u8], shared: &Shared) -> Result<Arc<Script>, Refusal> {
    Script::check_length(body)?;
    let sha = Sha::of(body);
    if let Some(script) = shared.scripts().get(sha) {
        return Ok(script);
    }
    let script = Arc::new(Script::new(body)?);
    shared.scripts().insert(script.clone());
    Ok(script)
}
