//! `PUBLISH` and `SPUBLISH`. Their messages leave with the reply, so only if the request commits.

use crate::commands::call::{Call, Failure, Outcome};
use crate::commands::{MAX_KEY_BYTES, glob};
use crate::pubsub::messages::{MAX_PUBLISHED_BYTES, Message};
use crate::pubsub::{board, key_events};
use crate::resp::Args;

pub fn publish(call: &mut Call, args: Args) -> Outcome {
    if key_events::is_reserved(&args[0]) {
        return Err(Failure::text("ERR this channel is reserved for keyspace events"));
    }
    send(call, Message { is_sharded: false, channel: &args[0], payload: &args[1], stamp: None })
}

pub fn spublish(call: &mut Call, args: Args) -> Outcome {
    send(call, Message { is_sharded: true, channel: &args[0], payload: &args[1], stamp: None })
}

/// Replies with the number of its subscribers on this node.
fn send(call: &mut Call, message: Message) -> Outcome {
    message.put(&mut call.limits.messages);
    if call.limits.messages.len() > MAX_PUBLISHED_BYTES || message.channel.len() > MAX_KEY_BYTES {
        let limits = format!("{MAX_PUBLISHED_BYTES} bytes, on channels of up to {MAX_KEY_BYTES}");
        return Err(Failure::Program(format!("ERR a request may publish {limits}").into()));
    }
    let (mut topics, mut outcome) = (Vec::new(), Ok(false));
    board::find(message, &mut topics, |pattern| {
        if outcome.is_ok() {
            outcome = glob::matches(pattern, message.channel, call.limits);
        }
        matches!(outcome, Ok(true))
    });
    outcome?;
    call.reply_count(topics.iter().map(|topic| topic.clients()).sum())
}
