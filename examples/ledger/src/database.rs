//! The node's redb file: tables for each partition, and the seqnos at which they stand.

use std::fs::File;
use std::io;

use braidstream_config::Config;
use braidstream_replication::{PartitionId, Seqno};
use redb::{Durability, Key, ReadOnlyTable, ReadableDatabase, TableDefinition, TableError, Value};

const CACHE_BYTES: usize = 8 << 20;
/// Where each partition stands, and where it last installed a snapshot.
pub const SEQNOS: TableDefinition<PartitionId, (Seqno, Seqno)> = TableDefinition::new("seqnos");

pub type Bytes = &'static [u8];

pub struct Database {
    redb: redb::Database,
    file: File,
}

impl Database {
    pub fn open(config: &Config) -> io::Result<Self> {
        // Seqnos mean nothing in another cluster, so its file must never be taken for this one's.
        let folder = config.data_dir.join("ledger");
        let path = folder.join(format!("{}.redb", config.cluster_id));
        let open = || -> Result<Self, redb::Error> {
            braidstream_durable::create_folder(&folder)?;
            let redb = redb::Builder::new().set_cache_size(CACHE_BYTES).create(&path)?;
            braidstream_durable::sync_path(&path)?;
            Ok(Self { redb, file: File::open(&path)? })
        };
        open().map_err(|error| io::Error::other(format!("cannot open {}: {error}", path.display())))
    }

    /// The table as it is now. Later writes do not show in it.
    pub fn read<K: Key, V: Value>(
        &self,
        table: TableDefinition<K, V>,
    ) -> io::Result<Option<ReadOnlyTable<K, V>>> {
        match self.redb.begin_read().map_err(io::Error::other)?.open_table(table) {
            Err(TableError::TableDoesNotExist(_)) => Ok(None),
            opened => opened.map(Some).map_err(io::Error::other),
        }
    }

    /// One transaction. A crash undoes all those since the last durable one.
    pub fn write<R>(
        &self,
        durability: Durability,
        change: impl FnOnce(&redb::WriteTransaction) -> Result<R, redb::Error>,
    ) -> io::Result<R> {
        // Partitions share redb's write lock, so most of the waiting for the disk is done outside it.
        if matches!(durability, Durability::Immediate) {
            self.file.sync_data()?;
        }
        let write = || -> Result<R, redb::Error> {
            let mut transaction = self.redb.begin_write()?;
            transaction.set_durability(durability)?;
            let result = change(&transaction)?;
            transaction.commit()?;
            Ok(result)
        };
        write().map_err(io::Error::other)
    }
}
