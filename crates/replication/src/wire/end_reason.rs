//! Why a stream ended.

use strum::{Display, FromRepr, VariantArray};

use crate::Malformed;

/// The reason in an end or close message. A consumer whose copy still belongs on its node opens a
/// new stream after any of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Display, FromRepr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum EndReason {
    /// The consumer asked for it.
    Closed = 1,
    /// Refused: the node has not finished loading.
    Loading,
    /// Refused: the node is not the partition's active in that epoch, or does not know it yet.
    NotActive,
    /// The map gives the consumer no copy of the partition.
    NotAHolder,
    /// Refused: the consumer must first drop its records after the seqno in the message.
    Rollback,
    /// The sender has promised a newer epoch.
    EpochChanged,
    /// The consumer opened another stream for the same partition.
    Superseded,
    /// A snapshot or the answer to an open took too long.
    Stalled,
    /// The link died. This reason is delivered locally, and never sent.
    LinkLost,
    /// A message, record or chunk did not decode.
    Undecodable,
    /// A gap, a duplicate, or a message that the stream's state does not allow.
    OutOfOrder,
    CommitWithoutPrepare,
    AbortWithoutPrepare,
    /// Data arrived with no credit left on its stream.
    CreditOverspent,
    /// The consumer acknowledged a record that it was never sent.
    AckBeyondSent,
    /// A reason that this version does not know.
    Unknown,
}

impl EndReason {
    /// Every reason, in the order of their codes.
    pub const ALL: &[Self] = Self::VARIANTS;

    pub fn from_code(code: u64) -> Self {
        usize::try_from(code).ok().and_then(Self::from_repr).unwrap_or(Self::Unknown)
    }

    /// Whether the next stream may go on with a snapshot that this has cut short.
    pub(crate) fn may_resume(self) -> bool {
        matches!(self, Self::LinkLost | Self::EpochChanged | Self::NotActive | Self::Superseded)
    }

    /// Whether one side broke the protocol.
    pub fn is_violation(self) -> bool {
        self >= Self::Undecodable
    }
}

impl From<Malformed> for EndReason {
    fn from(_: Malformed) -> Self {
        Self::Undecodable
    }
}
