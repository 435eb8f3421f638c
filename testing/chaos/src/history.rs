//! What clients sent and got back, and the file that holds it.
//!
//! The file is `BRAIDHST`, a `u32` version, and blocks. A block is a kind byte, a `u32` length and
//! the postcard encoding of a [`Section`] or a [`Note`]. Numbers are little-endian.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use braidstream_check::replies::Outcome;
use braidstream_check::search::MAX_CALLS;
pub use braidstream_check::seats::Life;
use serde::{Deserialize, Serialize};

const MAGIC: &[u8; 8] = b"BRAIDHST";
/// Each version only appends variants to the one before.
const VERSION: u32 = 6;
const MAX_BLOCK_BYTES: u32 = 16 << 20;
/// The final read is one more.
pub const MAX_OPERATIONS: usize = MAX_CALLS - 1;

/// On the recorder's monotonic clock.
pub type Micros = u64;
/// A node's place in the recorder's list, which starts with the members in id order.
pub type Node = u16;
/// What a seat holds: 1 + the index of the operation that wrote it, or [`FREE`].
pub type Buyer = u8;
pub const FREE: Buyer = 0;

/// The sections from this id on are charts.
pub const FIRST_CHART: u64 = 1 << 40;

/// Two seats and a counter, in one slot, with everything that was ever sent to them. Or a chart:
/// a string, a sorted set, a list, and a key of its own, called a receipt, for each announcement
/// that has committed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Section {
    pub id: u64,
    pub partition: u16,
    /// In the order in which they were sent.
    pub operations: Vec<Operation>,
}

/// What a partition is sent. Replies leave in order, so in mixed traffic a read that rightly waits
/// would hide a write that was acknowledged too early, and a waiting write would hide an old read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Traffic {
    Mixed,
    WritesOnly,
    /// With one write for each new active.
    MostlyReads,
}

impl Traffic {
    pub fn of(partition: usize) -> Self {
        match partition % 13 {
            11 => Self::WritesOnly,
            12 => Self::MostlyReads,
            _ => Self::Mixed,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Operation {
    pub request: Request,
    pub reply: Reply,
    pub node: Node,
    pub connection: u32,
    /// Sent on purpose to some copy, whatever the map says, as a client with an old map would.
    pub is_stray: bool,
    pub sent_at: Micros,
    pub took: Micros,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// `SET NX GET PX`
    Hold {
        seat: u8,
        life: Life,
    },
    /// `MSETEX NX PX`
    HoldBoth {
        life: Life,
    },
    /// `SET IFEQ`
    Confirm {
        seat: u8,
        holder: Buyer,
    },
    /// `DELIFEQ`
    Release {
        seat: u8,
        holder: Buyer,
    },
    /// `INCR`
    Count,
    /// A transaction that sets both seats and counts.
    Assign,
    /// A script that frees both seats and counts.
    Clear,
    /// `MGET`
    Read,
    /// `MGET` after `READONLY STALE`
    StaleRead,
    Chart(ChartRequest),
}

/// All but the last two are the commands of these names. Each writes one byte, its [`Buyer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChartRequest {
    Append,
    SetRange {
        offset: u8,
    },
    SetBit {
        offset: u8,
        bit: bool,
    },
    GetRange {
        first: u8,
        last: u8,
    },
    GetBit {
        offset: u8,
    },
    BitCount,
    BitPos {
        bit: bool,
    },
    /// A script or a transaction that appends, sets its receipt and publishes that key's name.
    /// One that is undone then raises an error.
    Announce {
        is_script: bool,
        is_sharded: bool,
        is_undone: bool,
    },
    Queue(QueueRequest),
}

/// A nil reply is the [number](Reply::Number) -1, and any strings are one [part](Reply::Part).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueueRequest {
    /// `ZADD`
    Join { fan: u8, score: u8 },
    /// `ZRANK`
    Rank { fan: u8 },
    /// `ZPOPMIN`
    Admit,
    /// `RPUSH`
    Push,
    /// `LPOP`
    Pop,
    /// `LRANGE`
    List,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// Who held the seat before.
    Holder(Buyer),
    Applied(bool),
    Counted(u32),
    Contents(Contents),
    Moved,
    /// `TRYAGAIN`, `LOADING` or `CLUSTERDOWN`
    Refused,
    /// There was no connection.
    NotSent,
    Ambiguous,
    /// The connection broke, or the recorder gave it up.
    Unanswered,
    /// Anything that the request may not be answered with.
    Unexpected,
    Number(i32),
    /// The [`digest`] of a part of a chart's string.
    Part(u32),
    /// The error that the request raised on purpose.
    Undone,
    /// A whole chart. The receipts are bits, by the operations' indexes.
    Chart {
        digest: u32,
        receipts: u64,
    },
    /// `UNAVAILABLE`
    Unavailable,
}

/// FNV-1a.
pub fn digest(bytes: &[u8]) -> u32 {
    bytes.iter().fold(0x811c_9dc5, |hash, &byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Contents {
    pub seats: [Buyer; 2],
    pub count: u32,
}

/// Everything in a history but the sections.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note {
    /// What these sections held once the load and the faults had ended.
    FinalReads(Vec<(u64, Reply)>),
    /// The node answered no probe, so it was not running as far as a client can tell.
    Silence(Absence),
    /// The harness had paused the node.
    Pause(Absence),
    Fault {
        at: Micros,
        kind: String,
        during: String,
    },
    Trial(Trial),
    /// Something that the harness or the recorder saw go wrong, such as a node that crashed.
    Failure(String),
    /// The last block. `has_all_faults` says that nothing but the harness broke the cluster.
    End {
        load_time: Micros,
        has_all_faults: bool,
        equal_partitions: usize,
    },
    Death(Death),
    /// A connection that ended, and a time by which it had been made.
    Hangup {
        connection: u32,
        made_by: Micros,
    },
    /// Release 0.2.0 noted the time from a freeze or a leap until it was healed. That excuses nothing.
    Doubt(Range<Micros>),
    /// The witness is one subscriber's connection, or one scan.
    Sightings {
        witness: u32,
        sightings: Vec<Sighting>,
    },
    /// A scan came to its end.
    Scanned {
        witness: u32,
        from: Micros,
    },
    /// Each section's operations were sent in bursts of this many. A burst's requests to one
    /// connection left in one write.
    Bursts(u8),
}

/// Word of the receipt of one of a chart's operations.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sighting {
    pub medium: Medium,
    pub chart: u64,
    pub index: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Medium {
    Message,
    ShardMessage,
    KeyEvent,
    Scan,
}

impl Medium {
    pub const ALL: [Self; 4] = [Self::Message, Self::ShardMessage, Self::KeyEvent, Self::Scan];
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Absence {
    pub node: Node,
    pub from: Micros,
    pub until: Micros,
}

/// Proof that a node's process had ended, from before a new one answered in its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Death {
    pub node: Node,
    /// Every connection made by this time was to a process that was dead by `dead_by`.
    pub connected_by: Micros,
    pub dead_by: Micros,
}

/// A time in which service must go on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trial {
    pub name: String,
    pub from: Micros,
    pub until: Micros,
    /// No partition may go longer without an acknowledged write.
    pub gap_limit: Micros,
    /// For each partition, whether its clients must see no error.
    pub is_spared: Vec<bool>,
}

impl Section {
    pub fn is_chart(&self) -> bool {
        self.id >= FIRST_CHART
    }
}

impl Request {
    pub fn is_write(self) -> bool {
        use ChartRequest::{BitCount, BitPos, GetBit, GetRange};
        match self {
            Self::Chart(ChartRequest::Queue(QueueRequest::Rank { .. } | QueueRequest::List)) => {
                false
            }
            Self::Chart(it) => {
                !matches!(it, GetRange { .. } | GetBit { .. } | BitCount | BitPos { .. })
            }
            _ => !matches!(self, Self::Read | Self::StaleRead),
        }
    }
}

impl Reply {
    pub fn is_answer(self) -> bool {
        matches!(self, Self::Holder(_) | Self::Applied(_) | Self::Counted(_) | Self::Contents(_))
            || matches!(self, Self::Number(_) | Self::Part(_) | Self::Undone | Self::Chart { .. })
    }

    /// Whether it acknowledges a write that changed seats or a counter.
    pub fn is_change(self) -> bool {
        matches!(self, Self::Holder(FREE) | Self::Applied(true) | Self::Counted(_))
    }

    pub fn is_unknown(self) -> bool {
        matches!(self, Self::Ambiguous | Self::Unanswered | Self::Unexpected)
    }

    pub fn outcome(self) -> Outcome {
        match self {
            _ if self.is_answer() => Outcome::Answered,
            Self::Moved | Self::Unavailable => Outcome::Refused,
            Self::Refused => Outcome::ResentSingly,
            Self::Ambiguous => Outcome::Ambiguous,
            Self::NotSent => Outcome::NotSent,
            _ => Outcome::Lost,
        }
    }
}

impl Operation {
    pub fn ended_at(&self) -> Micros {
        self.sent_at.saturating_add(self.took)
    }
}

#[derive(Clone, Copy)]
pub(crate) enum BlockKind {
    Section,
    Note,
}

/// Writes a history from any thread, and keeps its clock.
pub struct Writer {
    file: Mutex<BufWriter<File>>,
    started: Instant,
}

impl Writer {
    /// Refuses to replace a file.
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create_new(path);
        let file = file.with_context(|| format!("cannot create {}", path.display()))?;
        let mut file = BufWriter::with_capacity(1 << 20, file);
        file.write_all(MAGIC)?;
        file.write_all(&VERSION.to_le_bytes())?;
        Ok(Self { file: Mutex::new(file), started: Instant::now() })
    }

    pub fn now(&self) -> Micros {
        self.started.elapsed().as_micros() as Micros
    }

    pub fn section(&self, section: &Section) -> Result<()> {
        self.block(BlockKind::Section, section)
    }

    pub fn note(&self, note: &Note) -> Result<()> {
        self.block(BlockKind::Note, note)?;
        self.file.lock().expect("no writer panics").flush().context("cannot write the history")
    }

    fn block(&self, kind: BlockKind, body: &impl Serialize) -> Result<()> {
        let mut block = postcard::to_extend(body, vec![kind as u8, 0, 0, 0, 0])?;
        let length = block.len() as u32 - 5;
        block[1..5].copy_from_slice(&length.to_le_bytes());
        let mut file = self.file.lock().expect("no writer panics");
        file.write_all(&block).context("cannot write the history")
    }
}

/// The bodies of a history's blocks of one kind.
pub(crate) fn blocks(
    path: &Path,
    kind: BlockKind,
) -> Result<impl Iterator<Item = Result<Vec<u8>>> + use<>> {
    let mut file = BufReader::with_capacity(1 << 20, File::open(path)?);
    ensure!(read_array(&mut file).is_ok_and(|it| it == *MAGIC), "it is not a history file");
    let version = u32::from_le_bytes(read_array(&mut file)?);
    ensure!(
        (1..=VERSION).contains(&version),
        "it has format {version}, and this program reads up to {VERSION}"
    );
    Ok(std::iter::from_fn(move || next_block(&mut file, kind).transpose()))
}

fn next_block(file: &mut BufReader<File>, wanted: BlockKind) -> Result<Option<Vec<u8>>> {
    while !file.fill_buf()?.is_empty() {
        let [kind, length @ ..] = read_array::<5>(file)?;
        let length = u32::from_le_bytes(length);
        ensure!(kind <= BlockKind::Note as u8 && length <= MAX_BLOCK_BYTES, "it is damaged");
        if kind == wanted as u8 {
            let mut body = vec![0; length as usize];
            file.read_exact(&mut body).context("it is cut short")?;
            return Ok(Some(body));
        }
        file.seek_relative(length.into())?;
    }
    Ok(None)
}

fn read_array<const N: usize>(file: &mut impl Read) -> Result<[u8; N]> {
    let mut bytes = [0; N];
    file.read_exact(&mut bytes).context("it is cut short")?;
    Ok(bytes)
}
