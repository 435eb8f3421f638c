//! The errors with which the engine answers in place of a command.

use braidstream_seats::port::{Replies, Ticket};
use braidstream_seats::resp::write;

/// Each means "not applied", except `Ambiguous`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal<'a> {
    Moved { slot: u16, address: &'a str },
    TryAgain,
    Overloaded,
    Loading,
    Ambiguous,
}

impl Refusal<'_> {
    pub fn send(self, replies: &mut Replies, ticket: Ticket) {
        replies.push_with(ticket, |out| match self {
            Self::Moved { slot, address } => {
                // Clients split the address at its last colon, and expect no brackets.
                write::error(out, format!("MOVED {slot} {}", address.replace(['[', ']'], "")));
            }
            Self::TryAgain => {
                write::error(
                    out,
                    "TRYAGAIN the partition has no majority now; nothing was applied",
                );
            }
            Self::Overloaded => {
                write::error(
                    out,
                    "TRYAGAIN too many large replies are waiting; nothing was applied",
                );
            }
            Self::Loading => write::error(out, "LOADING this copy has not caught up yet"),
            Self::Ambiguous => {
                write::error(out, "AMBIGUOUS no majority confirmed the write; it may still apply");
            }
        });
    }
}
