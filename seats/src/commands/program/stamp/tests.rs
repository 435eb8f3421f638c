//! A program that is admitted anew is the one that a port with the new rules would have made.

use braidstream_cluster::{UserRecord, Users};

use super::*;
use crate::commands::{Script, Transaction};
use crate::functions::{Function, Library, record_name};

/// The user `shop` with these rules, and a function `f` with this reply and these flags.
fn rules(user: &str, reply: u32, flags: &[&str]) -> TableRules {
    let code = format!("#!lua name=l\nredis.register_function('f', function() return {reply} end)");
    let mut library = Library::new(code.as_bytes()).unwrap();
    let flags = flags.iter().map(|&it| it.into()).collect();
    library.functions.push(Function { name: "f".into(), description: None, flags });
    let record = |rules| UserRecord { created: 1, rules };
    let user = record(user.split(' ').map(String::from).collect());
    let by_name = [("shop".into(), user), (record_name("l"), record(library.record()))].into();
    TableRules::new(Arc::new(Users { revision: 1, by_name }))
}

/// Several requests make a transaction.
fn admit(requests: &[&str], rules: &mut TableRules) -> Vec<u8> {
    let (mut transaction, mut program) = (Transaction::default(), Vec::new());
    for request in requests {
        let args = ArgsBuf::from_iter(request.split(' '));
        let (args, grant) = (args.args(), rules.grant("shop", 1).unwrap());
        let spec = lookup(&args[0]).unwrap();
        let script = match spec.calls_function() {
            true => rules.functions().script_of(&args[1]),
            false => spec.script.map(|_| Arc::new(Script::unchecked(&args[1]))),
        };
        let script = script.map(|it| it.called_by(grant, ([10, 0, 0, 1], 7).into()));
        match requests {
            [_] => drop(encode::command(spec, args, script.as_ref(), &mut program).unwrap()),
            _ => transaction.queue(spec, args, script.as_ref()).unwrap(),
        }
    }
    if program.is_empty() {
        transaction.finish(&mut program).unwrap();
    }
    program
}

fn readmit(program: &[u8], created: u64, rules: &mut TableRules) -> Vec<u8> {
    let mut stamped = program.to_vec();
    Stamp { rules: 2, user: b"shop", created, requires_watch: false }.put(&mut stamped);
    let step = super::super::split_header(&stamped).1;
    Stamp::of(&stamped).unwrap().readmit(step, Database::ZERO, rules)
}

/// Each command, with its script and its caller's permissions. A seed differs each time.
fn meaning(program: &[u8]) -> Vec<Vec<u8>> {
    let describe = |step| match step {
        Ok(Step::Command(Command { spec, key_count, script, words, .. })) => {
            let mut parts = vec![vec![spec.id(), key_count as u8]];
            if let Some(it) = script {
                let (name, permissions) = it.caller.unwrap();
                let place = format!("{} {}", it.slot, it.client_address());
                let head = [it.sha.as_bytes(), it.body, name, permissions.0, place.as_bytes()];
                parts.extend(head.map(Vec::from));
            }
            parts.into_iter().chain(words.iter().map(Vec::from)).collect::<Vec<_>>()
        }
        _ => panic!("{}", program.escape_ascii()),
    };
    match Step::decode(program) {
        Ok(Step::Exec { steps, .. }) => steps.iter().flat_map(describe).collect(),
        step => describe(step),
    }
}

#[test]
fn what_is_still_allowed_gets_the_new_code_and_permissions() {
    let all = ["set a 1", "fcall f 1 a x", "eval return 1 a y", "fcall F 0"];
    for requests in all.chunks(1).chain([&all[..]]) {
        let old = admit(requests, &mut rules("on ~* +@all", 1, &[]));
        for flags in [&[][..], &["no-writes"]] {
            let mut new = rules("on ~a +@all -del", 2, flags);
            assert_eq!(meaning(&readmit(&old, 1, &mut new)), meaning(&admit(requests, &mut new)));
        }
    }
}

#[test]
fn what_is_no_longer_allowed_becomes_its_error() {
    for (requests, created, user, error) in [
        (&["set a 1"][..], 1, "on ~b +@all", "-NOPERM No permissions to access a key"),
        (&["set a 1"], 7, "on ~* +@all", "-NOPERM User shop has been deleted"),
        (&["eval return 1 a"], 1, "on ~b +@all", "-NOPERM"),
        (&["fcall f 1 a"], 1, "on ~* +@all -@scripting", "-NOPERM"),
        (&["fcall f 1 a"], 1, "on ~* +@all", "-ERR the function has just been replaced"),
        (&["set a 1"], 1, "on ~* +@all watch=required", "-ERR the user has just"),
        (&["eval return 1 a"], 1, "on ~* +@all watch=required", "-ERR the user has just"),
        (&["get a", "del a"], 1, "on ~* +@all watch=required", "-EXECABORT"),
        (&["get a", "del a"], 1, "on ~* +@all -del", "-EXECABORT"),
    ] {
        let old = admit(requests, &mut rules("on ~* +@all", 1, &["no-writes"]));
        let new = readmit(&old, created, &mut rules(user, 2, &[]));
        let Ok(Step::Reply(reply)) = Step::decode(&new) else { panic!("{requests:?} would run") };
        assert!(reply.starts_with(error.as_bytes()), "{}", reply.escape_ascii());
    }
}

#[test]
fn celery_may_still_watch_its_taken_jobs_where_watches_are_refused() {
    let is_admitted = |key| {
        let mut old = Vec::new();
        encode::watch(ArgsBuf::from_iter(["watch", key]).args(), &mut old).unwrap();
        let new = readmit(&old, 1, &mut rules("on ~* +@all", 2, &[]));
        matches!(Step::decode(&new), Ok(Step::Watch(_)))
    };
    assert_eq!(["unacked", "seat"].map(is_admitted), [true, false]);
}
