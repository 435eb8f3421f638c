//! The errors with which the node's refusals reach a client.

use braidstream_node::{Code, Refusal, Request};
use braidstream_replication::NodeId;

use crate::Tag;
use crate::port::shared::Shared;
use crate::port::view::View;
use crate::resp::write;

pub(crate) const CUT_OFF: &str =
    "CLUSTERDOWN this node does not reach most members, so ask another; nothing was applied";

const GUESS_TURN_MILLIS: u128 = 250;

/// How a node that is cut off, or fenced, makes a library look for another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Dismissal {
    /// Most fetch the map after a lost connection.
    Close,
    /// node-redis fetches it only after a `MOVED`, and ignores the address.
    MovedToSelf,
    /// valkey-glide learns only the address in a `MOVED`. It reorders batches whenever a node is
    /// dead, so a wrong guess adds no new kind of harm.
    MovedByGuess,
}

impl Dismissal {
    /// `None` for a client that has named no library.
    pub fn of(library: &str) -> Option<Self> {
        match library {
            "" => None,
            _ if library.starts_with("node-redis") => Some(Self::MovedToSelf),
            _ if library.starts_with("Glide") => Some(Self::MovedByGuess),
            _ => Some(Self::Close),
        }
    }

    fn target(self, view: &View, shared: &Shared) -> Option<NodeId> {
        match self {
            Self::Close => None,
            Self::MovedToSelf => Some(view.topology.myself),
            Self::MovedByGuess => {
                let others = Vec::from_iter(
                    shared.cut_off_from().iter().copied().filter(|&id| view.is_alive(id)),
                );
                // Any of them may be dead. They take turns by time, so that a batch goes to one.
                let turn = (shared.started.elapsed().as_millis() / GUESS_TURN_MILLIS) as usize;
                turn.checked_rem(others.len()).map(|turn| others[turn])
            }
        }
    }
}

/// `dismissal` is for a client that is to be sent away.
pub(crate) fn encode(
    refusal: Refusal,
    request: Request,
    dismissal: Option<Dismissal>,
    shared: &Shared,
) -> Vec<u8> {
    let view = shared.view();
    let target = match refusal {
        Refusal::Moved(node) => Some(node),
        _ => dismissal.and_then(|it| it.target(&view, shared)),
    };
    let text = match refusal {
        _ if let Some(member) = target.and_then(|node| view.member(node)) => {
            format!("MOVED {} {}:{}", Tag::from(request.tag).slot, member.host, member.port)
        }
        _ if is_for_cut(refusal, shared) => CUT_OFF.into(),
        // Libraries take `LOADING` for a replica's error, and iovalkey's pipelines hang on it.
        Refusal::Loading if !request.allows_stale => {
            "TRYAGAIN this node is still loading; nothing was applied".into()
        }
        Refusal::Standby => shared.closure(),
        // A gateway cannot tell a partition that has stopped from its own link that is cut.
        Refusal::Unavailable if shared.is_gateway() => {
            "TRYAGAIN the gateway reaches no node that can serve this now; nothing was applied"
                .into()
        }
        Refusal::Ambiguous if shared.is_gateway() => {
            "AMBIGUOUS the gateway has not learned what became of the write; it may still apply"
                .into()
        }
        _ => refusal.message(),
    };
    let mut reply = Vec::new();
    write::error(&mut reply, text);
    reply
}

/// Whether libraries send the request again by themselves after this reply.
pub(crate) fn is_resent(reply: &[u8]) -> bool {
    Code::split(reply).is_some_and(|(code, _)| code.is_resent())
}

/// Whether the node refuses because it is cut off, so that another may serve the request.
pub(crate) fn is_for_cut(refusal: Refusal, shared: &Shared) -> bool {
    refusal == Refusal::Unavailable && !shared.cut_off_from().is_empty()
}
