//! How a test's set-up gets a request through, although a busy machine can start an election.
//!
//! A request whose refusal would be a bug must be sent once, with [`Rig::call`] or the like.

use braidstream_seats::resp::{OwnedReply, Value};

use crate::{Rig, eventually, show};

const NOT_APPLIED: [&str; 4] = ["TRYAGAIN", "UNAVAILABLE", "LOADING", "CLUSTERDOWN"];

/// What happens if a request is applied twice.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Twice {
    Harms,
    IsHarmless,
}

impl Twice {
    /// It knows only the plain writes that set-ups mostly use.
    pub fn of(words: &[&str]) -> Self {
        match (words[0].to_ascii_uppercase().as_str(), words.len()) {
            ("SET", 3) | ("MSET" | "HSET" | "PEXPIREAT", _) => Self::IsHarmless,
            _ => Self::Harms,
        }
    }
}

/// Sends a request until it is not refused for the moment, and returns that reply.
/// `AMBIGUOUS` means "once or never", so it is final where a second time would do harm.
#[track_caller]
pub fn resend(twice: Twice, mut send: impl FnMut() -> OwnedReply) -> OwnedReply {
    let mut last = None;
    eventually("the request is served", || {
        let reply = send();
        let Value::Error(error) = &reply else { return Some(reply) };
        let says = |word: &str| error.starts_with(word.as_bytes());
        if !(NOT_APPLIED.into_iter().any(says) || twice == Twice::IsHarmless && says("AMBIGUOUS")) {
            return Some(reply);
        }
        if last.as_ref() != Some(&reply) {
            eprintln!("resending after {}", show(&reply));
        }
        last = Some(reply);
        None
    })
}

impl Rig {
    /// [`Self::say`] with [`resend`], for a write that sets a test up. An error is a panic.
    #[track_caller]
    pub fn prepare(&self, line: &str) -> String {
        let words = Vec::from_iter(line.split(' '));
        let reply = resend(Twice::of(&words), || self.call(&words));
        assert!(!matches!(reply, Value::Error(_)), "{line:.80}: {}", show(&reply));
        show(&reply)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The reply that `resend` returns, if the node gives these errors and then 1.
    fn after(line: &str, errors: &[&str]) -> String {
        let mut errors = errors.iter().map(|error| Value::Error(error.as_bytes().into()));
        let twice = Twice::of(&Vec::from_iter(line.split(' ')));
        show(&resend(twice, || errors.next().unwrap_or(Value::Integer(1))))
    }

    #[test]
    fn a_request_is_sent_again_only_if_that_can_do_no_harm() {
        assert_eq!(after("INCR sold", &["TRYAGAIN soon", "UNAVAILABLE now"]), "1");
        assert_eq!(after("INCR sold", &["TRYAGAIN soon", "AMBIGUOUS"]), "-AMBIGUOUS");
        assert_eq!(after("SET seat ada NX", &["AMBIGUOUS"]), "-AMBIGUOUS");
        assert_eq!(after("set seat ada", &["AMBIGUOUS"]), "1");
        assert_eq!(after("SET seat ada", &["OOM full"]), "-OOM full");
    }
}
