//! A Raft file in memory that can go back to any of its earlier states.

use std::io;
use std::sync::Arc;

use braidstream_control::Error;
use braidstream_control::host::Disk;
use parking_lot::Mutex;

/// Clones share their contents.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Contents>>);

#[derive(Clone, Default)]
struct Contents {
    /// Every frame ever written, and whether it began a file.
    frames: Vec<(Vec<u8>, bool)>,
    is_given_up: bool,
}

impl MemoryDisk {
    pub fn copy(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    /// A copy from an earlier time, often a recent one.
    pub fn old_copy(&self) -> Self {
        let mut contents = self.0.lock().clone();
        let written = contents.frames.len();
        let lost = rand::random_range(0..=crate::dice::pick(&[3, 10, written]));
        contents.frames.truncate(written.saturating_sub(lost));
        Self(Arc::new(Mutex::new(contents)))
    }
}

fn given_up() -> Error {
    Error::GivenUp("given-up".into())
}

impl Disk for MemoryDisk {
    fn read(&mut self) -> Result<Vec<Vec<u8>>, Error> {
        let Contents { frames, is_given_up } = &*self.0.lock();
        let start = frames.iter().rposition(|&(_, is_first)| is_first).unwrap_or(0);
        let file = frames[start..].iter().map(|(frame, _)| frame.clone());
        if *is_given_up { Err(given_up()) } else { Ok(file.collect()) }
    }

    fn replace(&mut self, frame: &[u8]) -> io::Result<()> {
        self.0.lock().frames.push((frame.into(), true));
        Ok(())
    }

    fn append(&mut self, frame: &[u8]) -> io::Result<()> {
        self.0.lock().frames.push((frame.into(), false));
        Ok(())
    }

    fn check(&self) -> io::Result<()> {
        Ok(())
    }

    fn mark_given_up(&mut self) -> Error {
        self.0.lock().is_given_up = true;
        given_up()
    }
}
