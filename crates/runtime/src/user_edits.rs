//! Changes the users in the map. An edit builds on the users as they are, so one that another has
//! overtaken is worked out again.

use std::time::Duration;

use braidstream_cluster::{CommandError, Map, UserChanges};
use braidstream_control::{Control, RequestError};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::UserEdit;

const RETRY_PAUSE: Duration = Duration::from_millis(10);
const EDIT_TIMEOUT: Duration = Duration::from_secs(10);

pub struct UserEditor {
    /// Locked for a whole edit, so that this node's edits do not overtake each other.
    control: Mutex<Control>,
}

impl UserEditor {
    pub fn new(control: Control) -> Self {
        Self { control: Mutex::new(control) }
    }

    /// Returns a map that has the change.
    pub async fn commit(&self, edit: &mut dyn UserEdit) -> Result<Map, String> {
        let deadline = Instant::now() + EDIT_TIMEOUT;
        let control = self.control.lock().await;
        let mut maps = control.maps();
        while Instant::now() < deadline {
            let map = maps.borrow().clone();
            // An edit's error holds only if these users are current, which an empty change shows.
            let nothing = UserChanges { revision: map.users().revision, rules: <_>::default() };
            let changes = edit.changes(map.users());
            match control.set_users(changes.clone().unwrap_or(nothing)).await {
                Ok(()) => {
                    changes?;
                    let changed = maps.wait_for(|new| new.users().revision != map.users().revision);
                    let changed = timeout(EDIT_TIMEOUT, changed).await.ok().and_then(Result::ok);
                    let late = "the users were changed, but this node has yet to learn of it";
                    return changed.map(|map| map.clone()).ok_or(late.into());
                }
                Err(RequestError::Late | RequestError::Refused(CommandError::Stale)) => {
                    sleep(RETRY_PAUSE).await;
                }
                Err(error @ RequestError::NoAnswer) => {
                    return Err(format!("{error}; send the command again to settle it"));
                }
                Err(error) => return Err(error.to_string()),
            }
        }
        Err("other changes kept coming first, so nothing was changed; try again".into())
    }
}
