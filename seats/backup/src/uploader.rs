//! Writes segments side by side, and after them the file that counts them.

use std::thread::{Scope, ScopedJoinHandle};

use anyhow::{Result, anyhow};
use crossbeam_channel::Sender;

use crate::place::Replacer;
use crate::segment::Name;
use crate::{Place, envelope};

/// This bounds the memory, and beyond it the cluster holds its changes back.
const MAX_IN_FLIGHT: usize = 16;

pub struct Uploader<'scope, 'env> {
    scope: &'scope Scope<'scope, 'env>,
    place: &'env Place,
    steps: Option<Sender<Step<'scope>>>,
    /// It takes the steps in order, and returns how many bytes of segments were stored.
    committer: Option<ScopedJoinHandle<'scope, Result<u64>>>,
}

enum Step<'scope> {
    Await(ScopedJoinHandle<'scope, Result<u64>>),
    Replace(Vec<u8>),
}

impl<'scope, 'env> Uploader<'scope, 'env> {
    pub fn new(
        scope: &'scope Scope<'scope, 'env>,
        place: &'env Place,
        mut replace: Replacer<'env>,
    ) -> Self {
        let (steps, queue) = crossbeam_channel::bounded(MAX_IN_FLIGHT);
        let committer = scope.spawn(move || {
            queue.iter().try_fold(0, |bytes, step| match step {
                Step::Await(upload) => Ok(bytes + upload.join().expect("it does not panic")?),
                Step::Replace(file) => replace(&file).map(|()| bytes),
            })
        });
        Self { scope, place, steps: Some(steps), committer: Some(committer) }
    }

    pub fn put(&mut self, name: Name, content: Vec<u8>) -> Result<()> {
        let place = self.place;
        self.send(Step::Await(self.scope.spawn(move || {
            let file = envelope::seal(&content)?;
            place.put(&name.to_string(), &file).map(|()| file.len() as u64)
        })))
    }

    pub fn commit(&mut self, index: &impl serde::Serialize) -> Result<()> {
        self.send(Step::Replace(envelope::seal_json(index)?))
    }

    /// Returns, once all is durable, how many bytes of segments were stored.
    pub fn finish(&mut self) -> Result<u64> {
        self.steps = None;
        let committer = self.committer.take().ok_or(anyhow!("the upload has already failed"))?;
        committer.join().expect("it does not panic")
    }

    fn send(&mut self, step: Step<'scope>) -> Result<()> {
        match self.steps.as_ref().map(|steps| steps.send(step)) {
            Some(Ok(())) => Ok(()),
            _ => self.finish().map(drop),
        }
    }
}
