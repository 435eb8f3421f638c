//! Publish/subscribe, for a process that is one node.
//!
//! A request's [`messages`] ride in front of its reply, which leaves the node only once the request
//! has committed. [`key_events`] wait beside its change, until this node has applied that. Both
//! go to the [`courier`], which finds their subscribers on the [`board`] and fills each one's
//! [`mailbox`]. Until somebody subscribes, there is no courier and nothing is copied.
//!
//! Wherever a message or an event may be lost, those who could have heard it are disconnected.

pub(crate) mod board;
pub(crate) mod courier;
pub(crate) mod handovers;
pub(crate) mod key_events;
pub(crate) mod lister;
pub(crate) mod mailbox;
pub(crate) mod messages;
pub(crate) mod stamps;
pub(crate) mod unanswered;
pub(crate) mod unconfirmed;
pub(crate) mod untold;

/// What a subscription names.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Channel,
    Pattern,
    /// A channel that belongs to a slot, and so to one node.
    Shard,
}

impl Kind {
    pub const ALL: [Self; 3] = [Self::Channel, Self::Pattern, Self::Shard];

    /// What starts the names of its commands and of its messages.
    pub fn prefix(self) -> &'static str {
        ["", "p", "s"][self as usize]
    }
}
