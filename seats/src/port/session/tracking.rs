//! Client-side caching, for libraries that will not connect without it.
//!
//! No keys are tracked. A reply that the client asked to cache is invalidated right behind it.

use crate::resp::{Args, Protocol, write};

use super::{Failure, Session};
use crate::port::output::Output;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Tracking {
    #[default]
    Off,
    OptIn,
    /// This command was `CLIENT CACHING YES`.
    Asked,
    /// The client will cache the reply to this command, or to its transaction.
    Caching,
}

impl Session {
    /// `CLIENT TRACKING`
    pub(super) fn set_tracking(&mut self, options: Args) -> Result<(), Failure> {
        let are = |words: &[&str]| {
            options.iter().map(<[u8]>::to_ascii_lowercase).eq(words.iter().map(|it| it.as_bytes()))
        };
        self.tracking = match self.protocol {
            _ if are(&["off"]) => Tracking::Off,
            Protocol::Resp3 if are(&["on", "optin"]) => Tracking::OptIn,
            _ => return Err("ERR only CLIENT TRACKING ON OPTIN is supported, in RESP3".into()),
        };
        Ok(())
    }

    /// `CLIENT CACHING`
    pub(super) fn ask_to_cache(&mut self, answer: &[u8]) -> Result<(), Failure> {
        if self.tracking == Tracking::Off || !answer.eq_ignore_ascii_case(b"yes") {
            return Err("ERR only CLIENT CACHING YES is supported, with tracking on".into());
        }
        self.tracking = Tracking::Asked;
        Ok(())
    }

    /// Follows each command while tracking is on.
    #[cold]
    pub(super) fn invalidate_if_cached(&mut self, output: &mut Output) {
        match self.tracking {
            _ if self.protocol == Protocol::Resp2 => self.tracking = Tracking::Off,
            Tracking::Asked => self.tracking = Tracking::Caching,
            Tracking::Caching if !self.is_queueing => {
                self.tracking = Tracking::OptIn;
                output.push_with(|out| {
                    write::push(out, Protocol::Resp3, 2);
                    write::bulk(out, "invalidate");
                    // Null stands for every key.
                    write::null(out, Protocol::Resp3);
                });
            }
            _ => {}
        }
    }
}
