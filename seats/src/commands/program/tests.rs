//! Whatever the port can encode, every reader of programs understands.

use std::ops::ControlFlow;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::strategy::Union;
use strum::IntoEnumIterator;

use super::{Opcode, for_each_key};
use crate::commands::{
    COMMANDS, Executor, Keys, Script, ScriptSource, Spec, Transaction, encode, summarise,
};
use crate::resp::{ArgsBuf, Protocol, parse_reply};
use crate::table::{Scratch, Table};

const SCRIPT: &str = "return #KEYS";

type Words = Vec<String>;

#[derive(Clone, Debug)]
enum Request {
    Command(&'static Spec, Words),
    Attempt(&'static Spec, Words),
    UnknownScript,
    Ping,
    Time,
    Count,
    Flush,
    Census,
    Scan(Words),
    Watch(Words),
    Exec(Vec<Request>),
}

/// A new opcode does not compile until it has a case here, and the test checks that the case has it.
fn requests_with(opcode: Opcode) -> BoxedStrategy<Request> {
    let after = |start: Words, rest: Words| [start, rest].concat();
    match opcode {
        Opcode::Time => Just(Request::Time).boxed(),
        Opcode::Reply => Just(Request::UnknownScript).boxed(),
        Opcode::Flush => Just(Request::Flush).boxed(),
        Opcode::Census => Just(Request::Census).boxed(),
        Opcode::Count => Just(Request::Count).boxed(),
        Opcode::Scan => (any::<u64>(), vec(word(), 0..4))
            .prop_map(move |(at, rest)| {
                Request::Scan(after(vec!["SCAN".into(), at.to_string()], rest))
            })
            .boxed(),
        Opcode::Watch => vec(word(), 1..4)
            .prop_map(move |keys| Request::Watch(after(vec!["WATCH".into()], keys)))
            .boxed(),
        Opcode::Attempt => {
            Union::new(COMMANDS.iter().filter(|spec| spec.blocking.is_some()).map(command))
                .prop_map(|request| match request {
                    Request::Command(spec, words) => Request::Attempt(spec, words),
                    other => other,
                })
                .boxed()
        }
        Opcode::Exec => {
            let queued = prop_oneof![
                3 => Union::new(COMMANDS.iter().map(command)),
                1 => Just(Request::Ping),
                1 => Just(Request::Time),
            ];
            vec(queued, 0..8).prop_map(Request::Exec).boxed()
        }
    }
}

/// They all have one slot, so any of them can be a key.
fn word() -> impl Strategy<Value = String> {
    (0..1_000u16).prop_map(|number| format!("{{s}}{number}"))
}

/// A call of this command that the port accepts.
fn command(spec: &'static Spec) -> impl Strategy<Value = Request> {
    (vec(word(), 16), 1..3usize, 0..3usize).prop_map(move |(mut words, key_count, extra)| {
        let mut length = usize::from(spec.info.arity.unsigned_abs());
        let counted = match spec.info.keys {
            Keys::Counted { at, step } => Some((at, step)),
            Keys::Listed { at } => Some((at, 1)),
            Keys::OneAndListed => Some((2, 1)),
            _ => None,
        };
        if let Some((at, step)) = counted {
            words[usize::from(at)] = key_count.to_string();
            length = length.max(usize::from(at) + 1 + key_count * usize::from(step));
        }
        words.truncate(if spec.info.arity < 0 { length + extra } else { length });
        if spec.info.keys == Keys::Streams {
            words[1] = "STREAMS".into();
        }
        words[0] = spec.info.name.to_uppercase();
        match spec.script {
            Some(ScriptSource::Body) => words[1] = SCRIPT.into(),
            Some(ScriptSource::Sha) => words[1] = super::Sha::of(SCRIPT.as_bytes()).to_string(),
            Some(ScriptSource::Function) | None => {}
        }
        Request::Command(spec, words)
    })
}

fn unknown_script() -> (&'static Spec, ArgsBuf) {
    let words = ["EVALSHA", &"0".repeat(40), "1", "{s}"];
    (crate::commands::lookup(b"evalsha").unwrap(), words.into_iter().collect())
}

/// The script as the port finds it for this command.
fn named(script: &Script, spec: &Spec, words: &Words) -> Script {
    match spec.script {
        Some(ScriptSource::Function) => script.calling(&words[1], spec.writes),
        _ => script.clone(),
    }
}

impl Request {
    fn encode(&self, script: &Script) -> Vec<u8> {
        let mut program = Vec::new();
        let (out, args) = (&mut program, |words: &Words| ArgsBuf::from_iter(words));
        match self {
            Self::Command(spec, words) => {
                encode::command(spec, args(words).args(), Some(&named(script, spec, words)), out)
                    .unwrap();
            }
            Self::Attempt(spec, words) => {
                encode::attempt((u64::MAX, crate::Database::ZERO), spec, args(words).args(), out)
                    .unwrap();
            }
            Self::UnknownScript => {
                let (spec, words) = unknown_script();
                encode::command(spec, words.args(), None, out).unwrap();
            }
            Self::Ping => encode::reply(b"+PONG\r\n", out),
            Self::Time => encode::time(out),
            Self::Flush => encode::flush(super::Extent::Partition, 0, out),
            Self::Census => {
                let question = (super::Question::Subscribers, crate::pubsub::Kind::Channel);
                encode::census(question, None, ArgsBuf::from_iter(["news"]).args(), out);
            }
            Self::Count => encode::key_count(super::Extent::Database, out),
            Self::Scan(words) => encode::scan(words[1].parse().unwrap(), args(words).args(), out),
            Self::Watch(words) => _ = encode::watch(args(words).args(), out).unwrap(),
            Self::Exec(requests) => {
                let mut transaction = Transaction::default();
                requests.iter().for_each(|request| request.queue(&mut transaction, script));
                transaction.finish(out).unwrap();
            }
        }
        program
    }

    fn queue(&self, transaction: &mut Transaction, script: &Script) {
        let queued = match self {
            Self::Command(spec, words) => transaction.queue(
                spec,
                ArgsBuf::from_iter(words).args(),
                Some(&named(script, spec, words)),
            ),
            Self::UnknownScript => {
                let (spec, words) = unknown_script();
                transaction.queue(spec, words.args(), None)
            }
            Self::Ping => transaction.queue_reply(b"+PONG\r\n"),
            Self::Time => transaction.queue_time(),
            _ => unreachable!("the port does not queue {self:?}"),
        };
        queued.unwrap();
    }

    fn summary(&self) -> Words {
        match self {
            Self::Command(_, words)
            | Self::Attempt(_, words)
            | Self::Scan(words)
            | Self::Watch(words) => words.clone(),
            Self::UnknownScript | Self::Ping => Vec::new(),
            Self::Time => vec!["TIME".into()],
            Self::Flush => vec!["FLUSHALL".into()],
            Self::Census => vec!["PUBSUB".into(), "news".into()],
            Self::Count => vec!["DBSIZE".into()],
            Self::Exec(requests) => {
                let lines = requests.iter().map(|request| request.summary().join(" "));
                ["EXEC".into()].into_iter().chain(lines.filter(|line| !line.is_empty())).collect()
            }
        }
    }

    fn keys(&self) -> Vec<Vec<u8>> {
        match self {
            Self::Command(spec, words) | Self::Attempt(spec, words) => {
                spec.info.keys(ArgsBuf::from_iter(words).args()).unwrap().map(Vec::from).collect()
            }
            Self::Exec(requests) => requests.iter().flat_map(Self::keys).collect(),
            _ => Vec::new(),
        }
    }
}

/// Gives the request's program to every reader, and returns its first byte.
fn check(request: &Request, script: &Script, executor: &mut Executor) -> u8 {
    let program = request.encode(script);

    let summary = summarise(&program).into_iter().map(|word| String::from_utf8(word).unwrap());
    assert_eq!(Vec::from_iter(summary), request.summary());

    let mut keys = Vec::new();
    for_each_key(&program, |key| {
        keys.push(key);
        ControlFlow::Continue(())
    });
    assert_eq!(keys, request.keys(), "{request:?}");

    let (table, mut scratch, mut reply) = (Table::default(), Scratch::default(), Vec::new());
    executor.execute(&program, &mut table.begin(1, &mut scratch), Protocol::Resp2, &mut reply);
    assert!(!String::from_utf8_lossy(&reply).contains("internal error"), "{request:?}");
    let (parsed, length) = parse_reply(&reply).unwrap().unwrap();
    assert_eq!(length, reply.len(), "{request:?}");
    if let (Request::Exec(requests), Some(replies)) = (request, parsed.as_array()) {
        assert_eq!(replies.len(), requests.len());
    }
    program[0]
}

proptest! {
    #[test]
    fn every_opcode_is_summarised_prefetched_and_evaluated(
        requests in Vec::from_iter(Opcode::iter().map(requests_with)),
    ) {
        let (script, mut executor) = (Script::new(SCRIPT.as_bytes()).unwrap(), Executor::default());
        for (request, opcode) in requests.iter().zip(Opcode::iter()) {
            assert_eq!(check(request, &script, &mut executor), opcode as u8);
        }
    }

    #[test]
    fn every_command_is_summarised_prefetched_and_evaluated(
        requests in Vec::from_iter(COMMANDS.iter().map(command)),
    ) {
        let (script, mut executor) = (Script::new(SCRIPT.as_bytes()).unwrap(), Executor::default());
        for request in &requests {
            assert!(Opcode::from_repr(check(request, &script, &mut executor)).is_none());
        }
    }
}
