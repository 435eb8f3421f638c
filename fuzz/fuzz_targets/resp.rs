//! Any bytes from a client, through the parser and the executor to a table.
//!
//! Nothing may panic. The requests are the same however the bytes are split, each gets exactly one
//! reply, and a replica accepts each change.

#![no_main]

use braidstream_seats::commands::{
    Executor, Extent, Script, ScriptSource, Transaction, encode, lookup,
};
use braidstream_replication::State;
use braidstream_seats::resp::{Args, ArgsBuf, Protocol, RequestError, RequestParser, parse_reply};
use braidstream_seats::table::{Scratch, Table};

type Words = Vec<Vec<u8>>;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = parse_reply(input);
    let parsed = parse(input, input.len());
    assert_eq!(parsed, parse(input, 1 + input.len() % 7));
    let mut server = Server::default();
    for words in parsed.0.iter().filter(|words| !words.is_empty()) {
        let mut args = ArgsBuf::default();
        words.iter().for_each(|word| args.push(word));
        if let Some(program) = server.compile(args.args()) {
            server.run(&program);
        }
    }
});

/// Parses `input` as it arrives, `piece` bytes at a time.
fn parse(input: &[u8], piece: usize) -> (Vec<Words>, Option<RequestError>) {
    let (mut parser, mut requests, mut start, mut end) = (RequestParser::default(), vec![], 0, 0);
    loop {
        match parser.parse(&input[start..end]) {
            Ok(Some(request)) => {
                requests.push(request.args.iter().map(<[u8]>::to_vec).collect());
                start += request.consumed;
            }
            Ok(None) if end < input.len() => end = input.len().min(end + piece),
            outcome => return (requests, outcome.err()),
        }
    }
}

#[derive(Default)]
struct Server {
    table: Table,
    scratch: Scratch,
    executor: Executor,
    transaction: Option<Transaction>,
    /// Serves as the seqno, and in seconds as the clock.
    programs_run: u64,
}

impl Server {
    fn compile(&mut self, args: Args) -> Option<Vec<u8>> {
        let mut program = Vec::new();
        match &args[0].to_ascii_lowercase()[..] {
            b"multi" => self.transaction = Some(Transaction::default()),
            b"exec" => drop(self.transaction.take()?.finish(&mut program).ok()?),
            b"watch" => drop(encode::watch(args, &mut program).ok()?),
            b"scan" => {
                encode::scan(str::from_utf8(args.get(1)?).ok()?.parse().ok()?, args, &mut program)
            }
            b"dbsize" => encode::key_count(Extent::Database, &mut program),
            name => {
                let spec = lookup(name)?;
                let body = args.get(1).filter(|_| spec.script == Some(ScriptSource::Body));
                let script = body.map(Script::new).transpose().ok()?;
                match &mut self.transaction {
                    Some(transaction) => transaction.queue(spec, args, script.as_ref()).ok()?,
                    None => drop(encode::command(spec, args, script.as_ref(), &mut program).ok()?),
                }
            }
        }
        (!program.is_empty()).then_some(program)
    }

    fn run(&mut self, program: &[u8]) {
        self.programs_run += 1;
        let seqno = self.programs_run;
        let protocol = if seqno.is_multiple_of(2) { Protocol::Resp2 } else { Protocol::Resp3 };
        let (mut txn, mut reply) = (self.table.begin(seqno * 1_000, &mut self.scratch), Vec::new());
        self.executor.execute(program, &mut txn, protocol, &mut reply);
        let change = txn.finish().expect("the executor undoes a change that is too large");
        let length = parse_reply(&reply).map(|parsed| parsed.map(|(_, length)| length));
        assert_eq!(length, Ok(Some(reply.len())), "{}", reply.escape_ascii());
        if !change.is_empty() {
            assert!(Table::is_valid_change(change));
            self.table.stage(seqno, change);
            self.table.apply(seqno, change);
        }
    }
}
