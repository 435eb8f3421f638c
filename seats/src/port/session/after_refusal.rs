//! Keeps the input behind a refused command from running as if that command had succeeded.
//!
//! A refused `WATCH` needs nothing here, since it fails its [transaction](super::watches).

use super::{Flow, NO_AUTH, Session};

impl Session {
    /// How the connection goes on once `command` has been answered with `error`.
    #[cold]
    pub(super) fn flow_after_refusal(&mut self, command: &[u8], error: &str) -> Flow {
        let is_any =
            |names: &[&str]| names.iter().any(|it| command.eq_ignore_ascii_case(it.as_bytes()));
        let lacks_rules = self.confirmation.is_failure(error);
        // A certificate logs in with no command, so later input could find the connection logged in.
        if self.awaits_certificate_login()
            && (lacks_rules || error == NO_AUTH && is_any(&["multi", "select", "watch"]))
        {
            return Flow::Close;
        }
        // The commands behind a refused `MULTI` would run one by one, outside their transaction.
        if is_any(&["multi"]) && (lacks_rules || error.starts_with("NOPERM")) {
            return Flow::Close;
        }
        // An open transaction has been aborted, and takes the commands behind this one with it.
        if self.is_queueing || !self.is_authenticated() {
            return Flow::Continue;
        }
        if lacks_rules && is_any(&["auth", "hello"]) {
            return self.log_out();
        }
        // A wrong argument is refused every time, as on Valkey, so a new connection would fare no better.
        let is_denied = is_any(&["select", "readwrite"]) && !error.starts_with("ERR");
        if is_denied { Flow::CloseIfPipelined } else { Flow::Continue }
    }

    fn awaits_certificate_login(&self) -> bool {
        self.certificate.is_some()
            && self.user.as_ref().map_or(!self.is_authenticated(), |user| user.is_unconfirmed)
    }

    /// What was meant for the new login must not run with the old one's rights and watch mode.
    fn log_out(&mut self) -> Flow {
        // These would log in again, or go on receiving with no rules to check.
        if self.certificate.is_some() || self.is_subscriber() || self.is_tracking() {
            return Flow::Close;
        }
        (self.login, self.user) = (None, None);
        Flow::Continue
    }
}
