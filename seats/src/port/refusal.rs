//! The errors with which the node's refusals reach a client.

use braidstream_node::Refusal;

use crate::port::shared::Shared;
use crate::resp::write;

const UNAVAILABLE: &str = "TRYAGAIN the partition has no majority now; nothing was applied";

pub(crate) fn encode(refusal: Refusal, slot: u16, shared: &Shared) -> Vec<u8> {
    let text = match refusal {
        Refusal::Moved(node) => match shared.view().member(node) {
            Some(member) => format!("MOVED {slot} {}:{}", member.host, member.port),
            None => UNAVAILABLE.into(),
        },
        Refusal::Unavailable => UNAVAILABLE.into(),
        Refusal::Overloaded => {
            "TRYAGAIN slow requests or large replies are in the way; nothing was applied".into()
        }
        Refusal::Loading => "LOADING this copy has not caught up yet".into(),
        Refusal::Ambiguous => {
            "AMBIGUOUS no majority confirmed the write; it may still apply".into()
        }
    };
    let mut reply = Vec::new();
    write::error(&mut reply, text);
    reply
}
