//! A partition's keys and values, as the node wants them.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use braidstream_node::{Application, Call, Table};
use braidstream_replication::{PartitionId, Seqno};
use braidstream_runtime::admin::framing::{parse_request, put_error, put_string};
use redb::{Durability, ReadableTable, ReadableTableMetadata, TableDefinition, WriteTransaction};

use crate::command::Command;
use crate::contents::{Contents, Pair, Unread, pairs, put_pair};
use crate::database::{Bytes, Database, SEQNOS};

pub struct Ledger(pub Arc<Database>);

pub struct Books {
    database: Arc<Database>,
    partition: PartitionId,
    /// Of its three redb tables.
    names: [String; 3],
    opened_at: Seqno,
    installed_at: Seqno,
    key_count: u64,
    /// Of a successor: its snapshot holds only what has changed.
    is_partial: bool,
    /// The keys that uncommitted changes set, each with the last such change's seqno.
    staged: HashMap<Vec<u8>, (Seqno, Vec<u8>)>,
}

impl Application for Ledger {
    type Table = Books;
    const NAME: &str = "ledger";

    fn open(&self, partition: PartitionId) -> io::Result<Books> {
        let mut books = Books::new(&self.0, partition);
        if let Some(seqnos) = self.0.read(SEQNOS)?
            && let Some(seqnos) = seqnos.get(partition).map_err(io::Error::other)?
        {
            (books.opened_at, books.installed_at) = seqnos.value();
        }
        if let Some(values) = self.0.read(books.values())? {
            books.key_count = values.len().map_err(io::Error::other)?;
        }
        Ok(books)
    }
}

impl Books {
    fn new(database: &Arc<Database>, partition: PartitionId) -> Self {
        let names = ["values", "changed", "arriving"].map(|kind| format!("{partition} {kind}"));
        let (opened_at, installed_at, key_count, is_partial, staged) = Default::default();
        let database = Arc::clone(database);
        Self { database, partition, names, opened_at, installed_at, key_count, is_partial, staged }
    }

    fn values(&self) -> TableDefinition<'_, Bytes, Bytes> {
        TableDefinition::new(&self.names[0])
    }

    /// The keys that have changed since `installed_at`, each with its last change's seqno.
    fn changed(&self) -> TableDefinition<'_, Bytes, Seqno> {
        TableDefinition::new(&self.names[1])
    }

    /// The values of the snapshot that a successor is absorbing.
    fn arriving(&self) -> TableDefinition<'_, Bytes, Bytes> {
        TableDefinition::new(&self.names[2])
    }

    fn get(&self, key: &[u8], sees_staged: bool) -> io::Result<Option<Vec<u8>>> {
        if sees_staged && let Some((_, value)) = self.staged.get(key) {
            return Ok(Some(value.clone()));
        }
        let Some(values) = self.database.read(self.values())? else { return Ok(None) };
        Ok(values.get(key).map_err(io::Error::other)?.map(|value| value.value().to_vec()))
    }

    /// Writes the seqno in the same transaction as `change`, so that a crash keeps both or neither.
    fn advance(
        &mut self,
        seqno: Seqno,
        durability: Durability,
        change: impl FnOnce(&Self, &WriteTransaction) -> Result<(), redb::Error>,
    ) -> io::Result<()> {
        self.key_count = self.database.write(durability, |transaction| {
            change(self, transaction)?;
            transaction.open_table(SEQNOS)?.insert(self.partition, (seqno, self.installed_at))?;
            Ok(transaction.open_table(self.values())?.len()?)
        })?;
        Ok(())
    }
}

impl Table for Books {
    type Snapshot = Contents;
    /// Holds the change.
    type Workspace = Vec<u8>;
    const IS_DURABLE: bool = true;

    fn is_valid_change(change: &[u8]) -> bool {
        pairs(change).is_ok()
    }

    fn evaluate<'w>(
        &self,
        call: Call,
        change: &'w mut Vec<u8>,
        reply: &mut Vec<u8>,
    ) -> io::Result<&'w [u8]> {
        let (words, _) = parse_request(call.body, usize::MAX).expect("the port parsed it");
        let command = Command::parse(&words).expect("it was routed");
        change.clear();
        let get = |key: &[u8]| self.get(key, !call.is_stale_read);
        match command.run(get, |key, value| put_pair(change, (key, value)))? {
            Ok(string) => put_string(reply, &string),
            Err(text) => put_error(reply, text),
        }
        Ok(change)
    }

    fn stage(&mut self, seqno: Seqno, change: &[u8]) -> io::Result<()> {
        let entry = |(key, value): Pair| (key.to_vec(), (seqno, value.to_vec()));
        self.staged.extend(pairs(change)?.into_iter().map(entry));
        Ok(())
    }

    fn discard_staged(&mut self) {
        self.staged.clear();
    }

    fn apply(&mut self, seqno: Seqno, change: &[u8]) -> io::Result<()> {
        let pairs = pairs(change)?;
        for &(key, _) in &pairs {
            if self.staged.get(key).is_some_and(|(staged_at, _)| *staged_at <= seqno) {
                self.staged.remove(key);
            }
        }
        self.advance(seqno, Durability::None, |books, transaction| {
            let mut values = transaction.open_table(books.values())?;
            let mut changed = transaction.open_table(books.changed())?;
            for (key, value) in pairs {
                values.insert(key, value)?;
                changed.insert(key, seqno)?;
            }
            Ok(())
        })
    }

    fn snapshot(&self, since: Seqno) -> io::Result<Contents> {
        let since = if since < self.installed_at { 0 } else { since };
        let (values, changed) =
            (self.database.read(self.values())?, self.database.read(self.changed())?);
        let unread = match (values, changed) {
            (Some(values), _) if since == 0 => values.range_owned(..).map(Unread::All),
            (Some(values), Some(keys)) => {
                keys.range_owned(..).map(|it| Unread::Changed(it, values))
            }
            _ => Ok(Unread::Nothing),
        };
        Ok(Contents { since, unread: unread.map_err(io::Error::other)? })
    }

    /// It copies nothing, and first deletes what an unfinished one left behind.
    fn successor(&self, is_partial: bool) -> io::Result<Self> {
        self.database.write(Durability::None, |it| Ok(it.delete_table(self.arriving())?))?;
        Ok(Self { is_partial, ..Self::new(&self.database, self.partition) })
    }

    fn absorb(&mut self, chunk: &[u8]) -> io::Result<()> {
        let pairs = pairs(chunk)?;
        self.database.write(Durability::None, |transaction| {
            let mut arriving = transaction.open_table(self.arriving())?;
            Ok(pairs.iter().try_for_each(|(key, value)| arriving.insert(key, value).map(drop))?)
        })
    }

    fn install(&mut self, seqno: Seqno) -> io::Result<()> {
        self.installed_at = seqno;
        self.advance(seqno, Durability::Immediate, |books, transaction| {
            transaction.delete_table(books.changed())?;
            let arrived = transaction.open_table(books.arriving())?;
            if !books.is_partial {
                transaction.delete_table(books.values())?;
                return Ok(transaction.rename_table(arrived, books.values())?);
            }
            let mut values = transaction.open_table(books.values())?;
            for entry in arrived.iter()? {
                let (key, value) = entry?;
                values.insert(key.value(), value.value())?;
            }
            Ok(transaction.delete_table(arrived).map(drop)?)
        })
    }

    fn opened_at(&self) -> Seqno {
        self.opened_at
    }

    fn sync(&mut self, seqno: Seqno) -> io::Result<()> {
        self.advance(seqno, Durability::Immediate, |_, _| Ok(()))
    }

    fn key_count(&self) -> u64 {
        self.key_count
    }
}
