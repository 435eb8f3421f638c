//! Lets further threads sort and encode the images that wait for a round, which is most of its work.
//! They do so only while writers are slowed for it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use braidstream_replication::journal::Image;
use parking_lot::Mutex;

use crate::store::State;

/// No budget counts what is read ahead. So it stops at this many bytes of an image...
const MAX_BYTES: usize = 2 << 20;
/// ...and this many images.
const MAX_IMAGES: usize = 4;

/// Stands for an image in the round's queue. It is not ready while a thread reads ahead in it.
#[derive(Clone)]
pub(crate) struct ReadAhead(Arc<Shared>);

struct Shared {
    buffered: Mutex<Buffered>,
    /// The round asks for this under the store's lock, and so must not wait.
    has_failed: AtomicBool,
}

struct Buffered {
    /// They come before the rest of the image.
    entries: VecDeque<Vec<u8>>,
    image: Box<dyn Image>,
    has_more: bool,
}

impl ReadAhead {
    fn new(image: Box<dyn Image>) -> Self {
        let has_failed = image.has_failed().into();
        let buffered = Mutex::new(Buffered { entries: VecDeque::new(), image, has_more: true });
        Self(Arc::new(Shared { buffered, has_failed }))
    }

    /// Takes the place of the next image that is ready.
    pub fn claim(state: &mut State) -> Option<Self> {
        if state.supplied.iter().filter(|it| it.is_read_ahead).count() >= MAX_IMAGES {
            return None;
        }
        state.supplied.iter_mut().filter(|it| !it.is_read_ahead).find_map(|supplied| {
            let ahead = Self::new(supplied.image.take_if(|image| image.is_ready())?);
            supplied.image = Some(Box::new(ahead.clone()));
            supplied.is_read_ahead = true;
            Some(ahead)
        })
    }

    pub fn fill(&self) {
        let (buffered, mut bytes) = (&mut *self.0.buffered.lock(), 0);
        while buffered.has_more && bytes < MAX_BYTES {
            let mut entry = Vec::new();
            buffered.has_more = buffered.image.next_entry(&mut entry);
            bytes += size_of_val(&entry) + entry.capacity();
            buffered.entries.push_back(entry);
        }
    }
}

impl Image for ReadAhead {
    fn is_ready(&mut self) -> bool {
        !self.0.buffered.is_locked()
    }

    fn is_delta(&self) -> bool {
        self.0.buffered.lock().image.is_delta()
    }

    fn whole_bytes(&self) -> Option<u64> {
        self.0.buffered.lock().image.whole_bytes()
    }

    fn has_failed(&self) -> bool {
        self.0.has_failed.load(SeqCst)
    }

    fn next_entry(&mut self, out: &mut Vec<u8>) -> bool {
        let buffered = &mut *self.0.buffered.lock();
        match buffered.entries.pop_front() {
            Some(entry) => out.extend_from_slice(&entry),
            None => buffered.has_more = buffered.image.next_entry(out),
        }
        self.0.has_failed.fetch_or(buffered.image.has_failed(), SeqCst);
        buffered.has_more || !buffered.entries.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Entries that are filled with their numbers. It fails with the last.
    struct Numbers(std::ops::Range<u8>);

    impl Image for Numbers {
        fn has_failed(&self) -> bool {
            self.0.is_empty()
        }

        fn next_entry(&mut self, out: &mut Vec<u8>) -> bool {
            out.resize(out.len() + MAX_BYTES / 4, self.0.next().unwrap());
            !self.0.is_empty()
        }
    }

    #[test]
    fn an_image_is_the_same_whenever_it_is_read_ahead() {
        for (count, filled_at) in [(1, 0), (3, 0), (9, 0), (9, 2), (9, 8), (9, 9)] {
            let mut ahead = ReadAhead::new(Box::new(Numbers(0..count)));
            for number in 0..=count {
                if number == filled_at {
                    ahead.fill();
                    assert!(ahead.0.buffered.lock().entries.len() <= 4);
                }
                if number < count {
                    let mut entry = Vec::new();
                    assert_eq!(ahead.next_entry(&mut entry), number + 1 < count);
                    assert!(entry == vec![number; MAX_BYTES / 4]);
                }
            }
            assert!(ahead.has_failed());
        }
    }
}
