//! What a file held when it last made sense, so that a long run outlasts one that is half copied.

use std::sync::{Arc, Mutex};

use anyhow::Result;

/// Clones share it.
#[derive(Clone, Debug)]
pub(super) struct LastGood<T>(Arc<Mutex<(T, String)>>);

impl<T: Clone> LastGood<T> {
    pub fn new(value: T) -> Self {
        Self(Arc::new(Mutex::new((value, String::new()))))
    }

    /// Takes what has just been read, if anything was. It warns once of each reason for a failure.
    pub fn after(&self, read: Option<Result<T>>) -> T {
        let (value, failure) = &mut *self.0.lock().expect("no holder panics");
        match read.map(|it| it.map_err(|error| format!("{error:#}"))) {
            Some(Ok(new)) => (*value, *failure) = (new, String::new()),
            Some(Err(reason)) if reason != *failure => {
                tracing::warn!(reason, "going on with what a file held before");
                *failure = reason;
            }
            _ => {}
        }
        value.clone()
    }
}
