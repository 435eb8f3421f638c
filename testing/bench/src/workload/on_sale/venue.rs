//! What one thread knows of its seats, in four bytes each.

use braidstream_seats::resp::key_slot;
use foldhash::HashMap;

pub(super) const EVENTS: usize = 100;
pub(super) const SECTIONS_PER_EVENT: usize = 200;
/// A section gets new seats in rows of this many, whenever it has none free.
pub(super) const ROW_SEATS: u32 = 16;
/// Rows are allocated in pages, so that growing never copies.
const PAGE_ROWS: usize = 4096;
pub(super) const NUMBER_BITS: u32 = 29;
const NO_SEAT: u32 = (1 << NUMBER_BITS) - 1;

/// Holds are named by their serial numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Seat {
    /// Nothing can be said of it, and it is not sold again.
    Unchecked,
    Free {
        next_free: u32,
    },
    /// Belongs to a [`Hold`](super::Hold) that is still being followed.
    Taken,
    Sold {
        serial: u32,
    },
    /// Empty, or held or sold by this hold. It is not sold again.
    Unsure {
        serial: u32,
    },
}

impl Seat {
    fn pack(self) -> u32 {
        let (tag, number) = match self {
            Self::Unchecked => (0, 0),
            Self::Free { next_free } => (1, next_free),
            Self::Taken => (2, 0),
            Self::Sold { serial } => (3, serial),
            Self::Unsure { serial } => (4, serial),
        };
        tag << NUMBER_BITS | number
    }

    fn unpack(word: u32) -> Self {
        let number = word & NO_SEAT;
        match word >> NUMBER_BITS {
            1 => Self::Free { next_free: number },
            2 => Self::Taken,
            3 => Self::Sold { serial: number },
            4 => Self::Unsure { serial: number },
            _ => Self::Unchecked,
        }
    }
}

struct Row {
    section: u16,
    seats: [u32; ROW_SEATS as usize],
}

struct Section {
    slot: u16,
    /// The seat freed last is sold first, which gives a double hold its best chance.
    first_free: u32,
    /// The next seat never used, or a multiple of `ROW_SEATS` if a new row is needed.
    fresh: u32,
}

pub(super) struct Venue {
    sections: Vec<Section>,
    pages: Vec<Vec<Row>>,
    rows: u32,
    /// Seats that a rival's request may yet take, with the number of such requests.
    contested: HashMap<u32, u32>,
}

impl Venue {
    pub fn new() -> Self {
        let section = |index| Section {
            slot: key_slot(&hash_tag(index as u16)),
            first_free: NO_SEAT,
            fresh: 0,
        };
        let sections = (0..EVENTS * SECTIONS_PER_EVENT).map(section).collect();
        Self { sections, pages: Vec::new(), rows: 0, contested: HashMap::default() }
    }

    pub fn slot(&self, section: u16) -> u16 {
        self.sections[usize::from(section)].slot
    }

    pub fn section_near(&self, slot: u16) -> u16 {
        let sections = 0..self.sections.len() as u16;
        sections.min_by_key(|&it| self.slot(it).abs_diff(slot)).expect("there are sections")
    }

    pub fn rows(&self) -> u32 {
        self.rows
    }

    pub fn section_of_row(&self, row: u32) -> u16 {
        self.row(row).section
    }

    pub fn get(&self, seat: u32) -> Seat {
        Seat::unpack(self.row(seat / ROW_SEATS).seats[(seat % ROW_SEATS) as usize])
    }

    pub fn set(&mut self, seat: u32, state: Seat) {
        let row = (seat / ROW_SEATS) as usize;
        self.pages[row / PAGE_ROWS][row % PAGE_ROWS].seats[(seat % ROW_SEATS) as usize] =
            state.pack();
    }

    /// Takes a seat that is certainly free.
    pub fn take(&mut self, section: u16) -> u32 {
        let mut seat = self.sections[usize::from(section)].first_free;
        if seat == NO_SEAT {
            seat = self.fresh_seat(section);
        } else if let Seat::Free { next_free } = self.get(seat) {
            self.sections[usize::from(section)].first_free = next_free;
        }
        self.set(seat, Seat::Taken);
        seat
    }

    /// Takes a whole new row, and returns its number.
    pub fn take_row(&mut self, section: u16) -> u32 {
        assert!(self.rows < NO_SEAT / ROW_SEATS, "one thread has used {NO_SEAT} seats");
        let page = self.rows as usize / PAGE_ROWS;
        self.pages.resize_with(page + 1, || Vec::with_capacity(PAGE_ROWS));
        self.pages[page].push(Row { section, seats: [Seat::Unchecked.pack(); _] });
        self.rows += 1;
        self.rows - 1
    }

    /// Puts a seat back on sale, unless a rival's request may still take it.
    pub fn free(&mut self, section: u16, seat: u32) {
        if self.is_contested(seat) {
            return self.set(seat, Seat::Unchecked);
        }
        let next_free =
            std::mem::replace(&mut self.sections[usize::from(section)].first_free, seat);
        self.set(seat, Seat::Free { next_free });
    }

    pub fn is_contested(&self, seat: u32) -> bool {
        self.contested.contains_key(&seat)
    }

    pub fn begin_contest(&mut self, seat: u32) {
        *self.contested.entry(seat).or_default() += 1;
    }

    pub fn end_contest(&mut self, seat: u32) {
        if let Some(count @ 2..) = self.contested.remove(&seat) {
            self.contested.insert(seat, count - 1);
        }
    }

    fn fresh_seat(&mut self, section: u16) -> u32 {
        let mut seat = self.sections[usize::from(section)].fresh;
        if seat.is_multiple_of(ROW_SEATS) {
            seat = self.take_row(section) * ROW_SEATS;
        }
        self.sections[usize::from(section)].fresh = seat + 1;
        seat
    }

    fn row(&self, row: u32) -> &Row {
        &self.pages[row as usize / PAGE_ROWS][row as usize % PAGE_ROWS]
    }
}

/// `{e12:s034}`. It is the same in every run, so all runs load the nodes alike.
pub(super) fn hash_tag(section: u16) -> [u8; 10] {
    let (event, part) = (section / SECTIONS_PER_EVENT as u16, section % SECTIONS_PER_EVENT as u16);
    let digit = |number: u16| b'0' + (number % 10) as u8;
    let mut tag = *b"{e00:s000}";
    (tag[2], tag[3]) = (digit(event / 10), digit(event));
    (tag[6], tag[7], tag[8]) = (digit(part / 100), digit(part / 10), digit(part));
    tag
}
