//! Reads one collection of the source in pages, and turns them into elements.

use braidstream_seats::resp::{ArgsBuf, OwnedReply};
use braidstream_seats::table::stream::Id;
use braidstream_seats::table::{Kind, list, packed_size, sorted_set};

use crate::valkey::{Server, page_in, time_in};

/// A collection is read until this much of it is held, which is then passed on.
pub const MAX_HELD_BYTES: usize = 8 << 20;

pub struct Collection<'k> {
    pub key: &'k [u8],
    pub kind: Kind,
    /// The most that the server buffers while one part of it is read.
    pub weight: usize,
    /// How many elements to ask for at a time.
    pub step: usize,
    /// Names and values in turn, which have been read and not yet passed on.
    words: ArgsBuf,
    /// Their packed size.
    pub bytes: usize,
    /// What is left to ask for. The last comes next.
    pub pages: Vec<Page>,
}

pub enum Page {
    /// A command such as `HSCAN`, and its cursor.
    Scan(&'static [u8], String),
    /// A list's elements from this index on.
    List(usize),
    /// A stream's ids, groups and consumers.
    Outline,
    /// Its entries from this id on.
    Entries(Id),
    /// A group's pending entries from this id on.
    Pending(Vec<u8>, Id),
    /// The source's time, for a page of those, which says only how long ago each was delivered.
    /// It is asked afterwards, so that no entry can be claimed early.
    Time(Vec<u8>, OwnedReply),
}

pub fn length_command(kind: Kind) -> &'static [u8] {
    match kind {
        Kind::SortedSet => b"ZCARD",
        Kind::Stream => b"XLEN",
        Kind::List => b"LLEN",
        Kind::Set => b"SCARD",
        _ => b"HLEN",
    }
}

impl<'k> Collection<'k> {
    pub fn unread(key: &'k [u8], kind: Kind, step: usize, weight: usize) -> Self {
        let first = match kind {
            Kind::SortedSet => Page::Scan(b"ZSCAN", "0".into()),
            Kind::Set => Page::Scan(b"SSCAN", "0".into()),
            Kind::List => Page::List(0),
            Kind::Stream => Page::Outline,
            _ => Page::Scan(b"HSCAN", "0".into()),
        };
        Self { key, kind, weight, step, words: ArgsBuf::default(), bytes: 0, pages: vec![first] }
    }

    pub fn is_read(&self) -> bool {
        self.pages.is_empty()
    }

    /// Whether there is more to read, and room to hold it.
    pub fn wants_more(&self) -> bool {
        !self.is_read() && self.bytes < MAX_HELD_BYTES
    }

    /// Queues the request for the next page.
    pub fn ask(&self, server: &mut Server) {
        let (key, step) = (self.key, self.step.to_string());
        match self.pages.last().expect("it wants more") {
            Page::List(start) => {
                let [first, last] = [*start, start + self.step - 1].map(|it| it.to_string());
                server.queue(&[b"LRANGE", key, first.as_bytes(), last.as_bytes()]);
            }
            Page::Outline => server.queue(&[b"XINFO", b"STREAM", key, b"FULL", b"COUNT", b"1"]),
            Page::Entries(start) => {
                let start = start.to_string();
                server.queue(&[b"XRANGE", key, start.as_bytes(), b"+", b"COUNT", step.as_bytes()]);
            }
            Page::Pending(group, start) => {
                let start = start.to_string();
                server.queue(&[b"XPENDING", key, group, start.as_bytes(), b"+", step.as_bytes()]);
            }
            Page::Time(..) => server.queue(&[b"TIME"]),
            Page::Scan(command, cursor) => {
                server.queue(&[command, key, cursor.as_bytes(), b"COUNT", step.as_bytes()]);
            }
        }
    }

    /// Takes the reply to [`Self::ask`]. `None` if it is malformed.
    pub fn take(&mut self, reply: OwnedReply) -> Option<()> {
        match self.pages.pop()? {
            Page::List(start) => {
                let elements = reply.as_array()?;
                self.pages
                    .extend((elements.len() == self.step).then_some(Page::List(start + self.step)));
                for (index, element) in (start..).zip(elements) {
                    self.hold(&list::position_of(index), element.as_bytes()?);
                }
            }
            Page::Outline => self.take_outline(&reply)?,
            Page::Entries(_) => self.take_entries(reply.as_array()?)?,
            Page::Pending(group, _) => self.pages.push(Page::Time(group, reply)),
            Page::Time(group, rows) => {
                self.take_pending(rows.as_array()?, group, time_in(&reply)?)?
            }
            Page::Scan(command, _) => {
                let (cursor, words) = page_in(reply)?;
                self.pages.extend(cursor.map(|cursor| Page::Scan(command, cursor)));
                self.take_scanned(&words)?;
            }
        }
        Some(())
    }

    fn take_scanned(&mut self, words: &[Vec<u8>]) -> Option<()> {
        let mut words = words.iter();
        while let Some(name) = words.next() {
            match self.kind {
                Kind::SortedSet => {
                    let score = str::from_utf8(words.next()?).ok()?.parse().ok()?;
                    self.hold(name, &sorted_set::score_bytes(score));
                }
                Kind::Set => self.hold(name, &[]),
                _ => self.hold(name, words.next()?),
            }
        }
        Some(())
    }

    pub fn hold(&mut self, name: &[u8], value: &[u8]) {
        self.words.push(name);
        self.words.push(value);
        self.bytes += packed_size((name, value));
    }

    /// Those that are held.
    pub fn elements(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut words = self.words.args().iter();
        std::iter::from_fn(move || words.next().zip(words.next()))
    }

    pub fn clear(&mut self) {
        self.words.clear();
        self.bytes = 0;
    }
}
