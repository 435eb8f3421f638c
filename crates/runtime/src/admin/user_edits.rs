//! A gateway's edits of the users, which go through any member that answers.

use std::io;
use std::time::Duration;

use anyhow::{Context, Result};
use braidstream_control::RequestError;

use crate::admin::{Admin, OutcomeUnknown, Request};
use crate::user_edits::{EditOrder, EditTurn, Leader, UserEditor};

/// Short enough to try another member within the edit's time.
const TIMEOUT: Duration = Duration::from_secs(3);

struct ThroughMembers<F> {
    admin: Admin,
    members: F,
    /// It keeps to one member, until that fails.
    failures: usize,
    /// The member that gave it the last turn.
    address: String,
}

impl Admin {
    /// `members` gives the present client addresses of the cluster whose users it edits.
    pub fn user_editor(
        &self,
        members: impl Fn() -> Vec<String> + Send + 'static,
    ) -> io::Result<UserEditor> {
        let (admin, address) = (self.clone(), String::new());
        UserEditor::start(ThroughMembers { admin, members, failures: 0, address })
    }
}

impl<F: Fn() -> Vec<String> + Send + 'static> Leader for ThroughMembers<F> {
    fn take_turn(&mut self) -> Result<EditTurn> {
        let members = (self.members)();
        let index = self.failures.checked_rem(members.len()).context("no node is up")?;
        self.address.clone_from(&members[index]);
        let turn = self.admin.call(&self.address, &Request::EditTurn, TIMEOUT);
        turn.inspect_err(|_| self.failures += 1).context("nothing was changed")
    }

    fn order(&mut self, order: EditOrder) -> Result<(), RequestError> {
        let answer = self.admin.call(&self.address, &Request::EditUsers(order), TIMEOUT);
        answer.unwrap_or_else(|error| {
            self.failures += 1;
            let is_unknown = error.is::<OutcomeUnknown>();
            Err(if is_unknown { RequestError::NoAnswer } else { RequestError::Late })
        })
    }
}
