//! One partition behind one client connection, without a network.

use std::collections::VecDeque;

use braidstream_node::{PinBudget, Pins, Reads, Settings};
use braidstream_replication::{Seqno, State};
use braidstream_seats::Database;
use braidstream_seats::commands::{
    Executor, Refusal, Route, Script, ScriptSource, Transaction, encode, lookup,
};
use braidstream_seats::resp::{Args, ArgsBuf, Protocol, parse_reply};
use braidstream_seats::table::{Scratch, Table, UnixMillis};

#[derive(Default)]
pub struct Session {
    pub executor: Executor,
    pub table: Table,
    pub now: UnixMillis,
    pub protocol: Protocol,
    pub database: Database,
    /// How many changes there have been.
    pub seqno: Seqno,
    /// Set it to collect keyspace events, each as its key and its name.
    pub events: Option<Vec<(String, String)>>,
    /// Set it to collect the changes.
    pub changes: Option<Vec<Vec<u8>>>,
    /// How many of the latest changes stay staged.
    pub in_flight: usize,
    pub disk_reads: usize,
    /// How many evaluations have lacked a block.
    pub dropped_attempts: usize,
    /// What those of the last request replied.
    pub dropped_replies: Vec<u8>,
    staged: VecDeque<(Seqno, Vec<u8>)>,
    pub last_program: Vec<u8>,
    pub scratch: Scratch,
    transaction: Transaction,
    in_multi: bool,
}

impl Session {
    /// For scripts that take milliseconds. Their CPU time includes page faults, which a busy
    /// virtual machine can make many times slower.
    pub fn untimed() -> Self {
        let mut session = Self::default();
        session.executor.lift_time_limit();
        session
    }

    /// The reply to a request, as it would be sent.
    pub fn send<W: AsRef<[u8]>>(&mut self, words: impl IntoIterator<Item = W>) -> Vec<u8> {
        let words: ArgsBuf = words.into_iter().collect();
        self.dispatch(words.args()).unwrap_or_else(|refusal| {
            let mut reply = Vec::new();
            refusal.write(&mut reply);
            reply
        })
    }

    /// Evaluates a program and commits its change.
    pub fn execute(&mut self, program: &[u8]) -> Vec<u8> {
        program.clone_into(&mut self.last_program);
        self.executor.set_database(self.database);
        let (mut reply, _pins) = (Vec::new(), self.read_blocks_for(program));
        let mut txn = self.table.begin(self.now, &mut self.scratch);
        txn.events = self.events.as_ref().map(|_| Default::default());
        self.executor.execute(program, &mut txn, self.protocol, &mut reply);
        if let Some((all, new)) = self.events.as_mut().zip(txn.events.take()) {
            all.extend(new.iter().map(key_and_name));
            assert!(
                txn.change_bytes() > 0 || new.iter().count() == 0,
                "events leave with a change"
            );
        }
        let change = txn.finish().expect("the executor keeps changes within the limit").to_vec();
        self.commit(change);
        assert_well_formed(&reply);
        reply
    }

    /// Lets the search for what is overdue run to its end.
    pub fn sweep(&mut self) {
        let mut more = true;
        while more {
            let pins = Pins::new(&PinBudget::new(&Settings::default()));
            self.table.reads().map(Reads::release);
            let (change, events) = loop {
                self.table.reads().map(Reads::defer);
                let step = self.table.expire_due(self.now, 256, &mut self.scratch);
                more = step.more;
                match self.table.reads().and_then(Reads::resume) {
                    Some(lack) => pins.extend(0, *lack).into_iter().for_each(|read| _ = read.run()),
                    None => break (step.change.to_vec(), step.events),
                }
            };
            if let Some((all, new)) = self.events.as_mut().zip(events) {
                all.extend(new.iter().map(key_and_name));
            }
            self.commit(change);
        }
    }

    /// Stages a change, unless it is empty, and applies those that are no longer in flight.
    pub fn commit(&mut self, change: Vec<u8>) {
        if !change.is_empty() {
            self.changes.iter_mut().for_each(|all| all.push(change.clone()));
            self.seqno += 1;
            self.table.stage(self.seqno, &change);
            self.staged.push_back((self.seqno, change));
        }
        for (seqno, change) in self.staged.drain(..self.staged.len().saturating_sub(self.in_flight))
        {
            self.table.apply(seqno, &change);
        }
    }

    /// Evaluates a program and drops the result, as a node does, until it lacks no block.
    fn read_blocks_for(&mut self, program: &[u8]) -> Option<Pins> {
        self.table.reads()?.release();
        let pins = Pins::new(&PinBudget::new(&Settings::default()));
        self.dropped_replies.clear();
        loop {
            let mut reply = Vec::new();
            self.table.reads()?.defer();
            let mut txn = self.table.begin(self.now, &mut self.scratch);
            self.executor.execute(program, &mut txn, self.protocol, &mut reply);
            let Some(lack) = self.table.reads()?.resume() else { return Some(pins) };
            self.dropped_attempts += 1;
            self.dropped_replies.extend(reply);
            for read in pins.extend(0, *lack) {
                read.run();
                self.disk_reads += 1;
            }
        }
    }

    fn dispatch(&mut self, args: Args) -> Result<Vec<u8>, Refusal> {
        let mut program = Vec::new();
        match &args[0] {
            b"MULTI" => (self.in_multi, self.transaction.database) = (true, self.database),
            b"DISCARD" | b"UNWATCH" => (self.transaction, self.in_multi) = Default::default(),
            b"WATCH" => {
                let Route { slot, .. } = encode::watch_in(self.database, args, &mut program)?;
                let reply = self.execute(&program);
                let conditions = parse_reply(&reply).unwrap().unwrap().0;
                self.transaction.watch(slot.unwrap(), conditions.as_bytes().unwrap())?;
            }
            b"EXEC" => {
                self.in_multi = false;
                self.transaction.finish(&mut program)?;
                return Ok(self.execute(&program));
            }
            _ => return self.command(args),
        }
        Ok(b"+OK\r\n".into())
    }

    fn command(&mut self, args: Args) -> Result<Vec<u8>, Refusal> {
        let spec = lookup(&args[0]).expect("tests send known commands");
        let body = args.get(1).filter(|_| spec.script == Some(ScriptSource::Body));
        let script = body.map(Script::new).transpose()?;
        if self.in_multi {
            self.transaction.queue(spec, args, script.as_ref())?;
            return Ok(b"+QUEUED\r\n".into());
        }
        let mut program = Vec::new();
        encode::command_in(self.database, spec, args, script.as_ref(), &mut program)?;
        Ok(self.execute(&program))
    }
}

pub fn assert_well_formed(reply: &[u8]) {
    let length = parse_reply(reply).map(|parsed| parsed.map(|(_, length)| length));
    assert!(
        length == Ok(Some(reply.len())),
        "not one reply: {:.500}",
        reply.escape_ascii().to_string()
    );
}

fn key_and_name((name, key): (&str, &[u8])) -> (String, String) {
    (Database::name_of(key).escape_ascii().to_string(), name.into())
}
