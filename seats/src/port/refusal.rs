//! The errors with which the node's refusals reach a client.

use braidstream_node::{Refusal, Request};

use crate::Tag;
use crate::port::shared::Shared;
use crate::port::topology::Member;
use crate::resp::write;

pub(crate) const CUT_OFF: &str =
    "CLUSTERDOWN this node does not reach most members, so ask another; nothing was applied";

/// Most libraries leave a node only for a `MOVED`. If `needs_moved`, a node that is cut off guesses
/// at one.
pub(crate) fn encode(
    refusal: Refusal,
    request: Request,
    needs_moved: bool,
    shared: &Shared,
) -> Vec<u8> {
    let (view, cut_off_from) = (shared.view(), shared.cut_off_from());
    let text = match refusal {
        Refusal::Moved(node) if let Some(member) = view.member(node) => moved(request, member),
        Refusal::Unavailable if !cut_off_from.is_empty() => {
            let others = cut_off_from.iter().filter_map(|&id| view.member(id));
            let others = Vec::from_iter(others.filter(|it| needs_moved && it.alive));
            // Any of them may be dead, so each try is sent to the next.
            let turn = (request.ticket.sequence as usize).checked_rem(others.len());
            turn.map_or(CUT_OFF.into(), |turn| moved(request, others[turn]))
        }
        // Libraries take `LOADING` for a replica's error, and iovalkey's pipelines hang on it.
        Refusal::Loading if !request.allows_stale => {
            "TRYAGAIN this node is still loading; nothing was applied".into()
        }
        _ => refusal.message().into(),
    };
    let mut reply = Vec::new();
    write::error(&mut reply, text);
    reply
}

fn moved(request: Request, to: &Member) -> String {
    format!("MOVED {} {}:{}", Tag::from(request.tag).slot, to.host, to.port)
}
