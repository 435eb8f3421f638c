//! The errors with which the node's refusals reach a client.

use braidstream_node::Refusal;

use crate::port::shared::Shared;
use crate::resp::write;

pub(crate) fn encode(refusal: Refusal, slot: u16, shared: &Shared) -> Vec<u8> {
    let text = match refusal {
        Refusal::Moved(node) if let Some(member) = shared.view().member(node) => {
            format!("MOVED {slot} {}:{}", member.host, member.port)
        }
        _ => refusal.message().into(),
    };
    let mut reply = Vec::new();
    write::error(&mut reply, text);
    reply
}
