//! Why a request is not served, what its client is told, and what that does to the requests behind it.

use braidstream_replication::NodeId;

use crate::Request;

/// Why a request has no reply of the application's. Each means "not applied", except `Ambiguous`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// This other node is the active.
    Moved(NodeId),
    /// The partition cannot commit now, or most members do not answer.
    Unavailable,
    /// It depends on the time, and the members that answer disagree about that.
    TimeInDoubt,
    /// The request's turn did not come in time, or there was no memory for its reply.
    Overloaded,
    /// This copy has not caught up.
    Loading,
    /// The node has been fenced, or is in the middle of a recovery.
    Fenced,
    /// Its change is over [`MAX_CHANGE_BYTES`](braidstream_replication::MAX_CHANGE_BYTES).
    TooLarge,
    /// It needs more blocks from disk than one request may keep in memory.
    ReadsTooMuch,
    /// The application panicked while it evaluated the request or staged its change.
    Panicked,
    /// A panic has left this copy's table unfit for use, and no other copy has taken over.
    CopyFailed,
    /// This cluster does not sell.
    Standby,
    /// The partition is between two states of its source's.
    Torn,
    /// It would take memory, and a node that has the partition is full.
    Full,
    /// It would wait, and its client has sent too much behind it.
    Backlogged,
    /// No majority confirmed the write in time. It may still apply. An unconfirmed read gets this
    /// too, if such a write of its connection is behind it.
    Ambiguous,
}

/// Which of the requests behind a refused one are refused with it (rule W9).
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reach {
    /// Nobody sends this one again, so the others cannot pass it.
    Itself,
    /// It may last for long, and reads must go on meanwhile.
    Writes,
    All,
}

impl Refusal {
    /// All that depends on the kind of a refusal follows from this.
    fn meaning(self) -> (Code, Reach, &'static str) {
        use {Code::*, Reach::*};
        match self {
            Self::Moved(_) | Self::Unavailable => {
                (TryAgain, All, "the partition has no majority now; nothing was applied")
            }
            Self::TimeInDoubt => {
                (TryAgain, All, "the clocks of the nodes that answer disagree; nothing was applied")
            }
            Self::Overloaded => (
                TryAgain,
                All,
                "slow requests or large replies are in the way; nothing was applied",
            ),
            Self::CopyFailed => {
                (TryAgain, All, "this copy of the partition has failed; nothing was applied")
            }
            Self::Backlogged => (
                TryAgain,
                All,
                "too many requests wait behind this blocking command; nothing was applied",
            ),
            Self::Loading => (Loading, All, "this copy has not caught up yet"),
            Self::Torn => (Loading, All, "this partition is taking a snapshot from its source"),
            Self::Fenced => {
                (ClusterDown, All, "this node is fenced or being recovered; nothing was applied")
            }
            Self::Standby => (Standby, All, "this cluster has stopped selling"),
            Self::Full => (Oom, Writes, "command not allowed when used memory > 'maxmemory'."),
            Self::TooLarge => {
                (Error, Itself, "a request may change at most 16 MiB; nothing was applied")
            }
            Self::ReadsTooMuch => (
                Error,
                Itself,
                "a request may read at most 128 MiB from disk, plus a 32nd of memory_limit; nothing was applied",
            ),
            Self::Panicked => {
                (Error, Itself, "internal error, see the node's log; nothing was applied")
            }
            Self::Ambiguous => {
                (Ambiguous, Itself, "no majority confirmed the write; it may still apply")
            }
        }
    }

    /// Whether the same request may succeed later or elsewhere, and is known not to have applied.
    pub fn invites_resend(self) -> bool {
        self.meaning().1 != Reach::Itself
    }

    /// Whether a request that has arrived behind the refused one gets this too.
    pub fn covers(self, behind: Request) -> bool {
        match self.meaning().1 {
            Reach::Itself => false,
            Reach::Writes => behind.may_write,
            Reach::All => true,
        }
    }

    pub(crate) fn covers_reads(self) -> bool {
        self.meaning().1 == Reach::All
    }

    /// Whether it takes an operator to end it, so that a wait is of no use.
    pub fn is_lasting(self) -> bool {
        matches!(self.meaning().0, Code::Standby | Code::Oom)
    }

    /// A code and a reason, for a client. `Moved` gets this only if the active's address is unknown.
    pub fn message(self) -> String {
        let (code, _, reason) = self.meaning();
        format!("{} {reason}", code.word())
    }
}

/// The first word of a refusal. It is all that client libraries go by, whoever wrote the error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    Moved,
    TryAgain,
    Loading,
    ClusterDown,
    /// No library knows it, so each passes it to the application.
    Unavailable,
    Standby,
    Oom,
    Ambiguous,
    /// A command's own errors have it too.
    Error,
}

impl Code {
    const WORDS: [(Self, &str); 9] = [
        (Self::Moved, "MOVED"),
        (Self::TryAgain, "TRYAGAIN"),
        (Self::Loading, "LOADING"),
        (Self::ClusterDown, "CLUSTERDOWN"),
        (Self::Unavailable, "UNAVAILABLE"),
        (Self::Standby, "STANDBY"),
        (Self::Oom, "OOM"),
        (Self::Ambiguous, "AMBIGUOUS"),
        (Self::Error, "ERR"),
    ];

    pub fn word(self) -> &'static str {
        Self::WORDS.iter().find(|it| it.0 == self).expect("each code has a word").1
    }

    /// The code of an error reply, and what follows it.
    #[inline]
    pub fn split(reply: &[u8]) -> Option<(Self, &[u8])> {
        let error = reply.strip_prefix(b"-")?;
        Self::WORDS.iter().find_map(|&(code, word)| {
            Some((code, error.strip_prefix(word.as_bytes())?.strip_prefix(b" ")?))
        })
    }

    /// Whether libraries send the request again by themselves.
    pub fn is_resent(self) -> bool {
        match self {
            Self::Moved | Self::TryAgain | Self::Loading | Self::ClusterDown => true,
            Self::Unavailable | Self::Standby | Self::Oom | Self::Ambiguous | Self::Error => false,
        }
    }
}
