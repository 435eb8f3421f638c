//! The keys, values and commands of the on-sale.

use std::ops::Deref;

use braidstream_seats::resp::write::{array, bulk, request};

use super::Hold;
use super::venue::hash_tag;
use crate::workload::text::{mix, put_digits, put_noise, run_name};

const MIN_VALUE_BYTES: usize = 50;
const MAX_VALUE_BYTES: usize = 250;

pub(super) const HOLD_SCRIPT: &str = include_str!("../../../hold.lua");

/// What a seat's key holds.
pub(super) struct Ticket {
    bytes: [u8; MAX_VALUE_BYTES],
    len: usize,
}

impl Deref for Ticket {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..self.len]
    }
}

type Key = [u8; 26];

pub(super) struct Tickets {
    blank_key: Key,
    /// Differs by seed and thread.
    pub salt: u64,
    /// Set if holds are made by [`HOLD_SCRIPT`].
    pub script_sha: Option<String>,
}

impl Tickets {
    pub fn new(seed: u64, thread: usize, by_script: bool) -> Self {
        let mut blank_key = *b"{e00:s000}:rrrrrr:ttssssss";
        blank_key[11..17].copy_from_slice(&run_name(seed));
        put_digits(&mut blank_key[18..20], thread as u64);
        let script_sha = by_script.then(|| sha1_smol::Sha1::from(HOLD_SCRIPT).digest().to_string());
        Self { blank_key, salt: mix(mix(seed) ^ thread as u64), script_sha }
    }

    pub fn key(&self, section: u16, seat: u32) -> Key {
        let mut key = self.blank_key;
        key[..10].copy_from_slice(&hash_tag(section));
        put_digits(&mut key[20..], seat.into());
        key
    }

    pub fn held(&self, serial: u32) -> Ticket {
        self.ticket(serial, b"held:")
    }

    pub fn sold(&self, serial: u32) -> Ticket {
        self.ticket(serial, b"sold:")
    }

    fn ticket(&self, serial: u32, state: &[u8; 5]) -> Ticket {
        let id = mix(self.salt ^ u64::from(serial));
        let len = MIN_VALUE_BYTES + id as usize % (MAX_VALUE_BYTES - MIN_VALUE_BYTES + 1);
        let mut bytes = [0; MAX_VALUE_BYTES];
        bytes[..5].copy_from_slice(state);
        put_noise(&mut bytes[5..len], id ^ u64::from(state[0]));
        Ticket { bytes, len }
    }

    pub fn write_hold(&self, hold: &Hold, lifetime_ms: u32, out: &mut Vec<u8>) {
        let (value, count) = (self.held(hold.serial), hold.seats().len());
        let mut digits = itoa::Buffer::new();
        let lifetime = digits.format(lifetime_ms).as_bytes();
        if let Some(sha) = &self.script_sha {
            array(out, 5 + count);
            bulk(out, "EVALSHA");
            bulk(out, sha);
            bulk(out, [b'0' + hold.count]);
            self.keys(hold).for_each(|key| bulk(out, key));
            bulk(out, &*value);
        } else if count == 1 {
            let key = self.key(hold.section, hold.seats[0]);
            return request(out, &[b"SET".as_slice(), &key, &value, b"NX", b"PX", lifetime]);
        } else {
            array(out, 5 + 2 * count);
            bulk(out, "MSETEX");
            bulk(out, [b'0' + hold.count]);
            for key in self.keys(hold) {
                bulk(out, key);
                bulk(out, &*value);
            }
            bulk(out, "NX");
            bulk(out, "PX");
        }
        bulk(out, lifetime);
    }

    /// A hold without an expiry.
    pub fn write_msetnx(&self, hold: &Hold, out: &mut Vec<u8>) {
        let value = self.held(hold.serial);
        array(out, 1 + 2 * hold.seats().len());
        bulk(out, "MSETNX");
        for key in self.keys(hold) {
            bulk(out, key);
            bulk(out, &*value);
        }
    }

    /// Returns the number of commands.
    pub fn write_hold_in_steps(&self, hold: &Hold, lifetime_ms: u32, out: &mut Vec<u8>) -> u8 {
        request(out, &["MULTI"]);
        self.write_msetnx(hold, out);
        self.keys(hold).for_each(|key| write_pexpire(out, &key, lifetime_ms));
        request(out, &["EXEC"]);
        hold.count + 3
    }

    /// Returns the number of commands.
    pub fn write_extension(&self, hold: &Hold, lifetime_ms: u32, out: &mut Vec<u8>) -> u8 {
        self.for_all_seats(hold, out, |out, key| write_pexpire(out, key, lifetime_ms))
    }

    /// Sells each seat under its own number as the serial.
    pub fn write_sales(&self, section: u16, seats: &[u32], out: &mut Vec<u8>) {
        array(out, 1 + 2 * seats.len());
        bulk(out, "MSET");
        for &seat in seats {
            bulk(out, self.key(section, seat));
            bulk(out, &*self.sold(seat));
        }
    }

    /// Returns the number of commands.
    pub fn write_confirm(&self, hold: &Hold, out: &mut Vec<u8>) -> u8 {
        let (held, sold) = (self.held(hold.serial), self.sold(hold.serial));
        self.for_all_seats(hold, out, |out, key| {
            request(out, &[b"SET".as_slice(), key, &sold, b"IFEQ", &held]);
        })
    }

    /// Returns the number of commands.
    pub fn write_release(&self, hold: &Hold, out: &mut Vec<u8>) -> u8 {
        let held = self.held(hold.serial);
        self.for_all_seats(hold, out, |out, key| request(out, &[b"DELIFEQ".as_slice(), key, &held]))
    }

    pub fn write_read(&self, section: u16, seats: &[u32], out: &mut Vec<u8>) {
        array(out, 1 + seats.len());
        bulk(out, if seats.len() == 1 { "GET" } else { "MGET" });
        seats.iter().for_each(|&seat| bulk(out, self.key(section, seat)));
    }

    fn for_all_seats(
        &self,
        hold: &Hold,
        out: &mut Vec<u8>,
        each: impl Fn(&mut Vec<u8>, &Key),
    ) -> u8 {
        if hold.count == 1 {
            each(out, &self.key(hold.section, hold.seats[0]));
            return 1;
        }
        request(out, &["MULTI"]);
        self.keys(hold).for_each(|key| each(out, &key));
        request(out, &["EXEC"]);
        hold.count + 2
    }

    fn keys(&self, hold: &Hold) -> impl Iterator<Item = Key> {
        hold.seats().iter().map(|&seat| self.key(hold.section, seat))
    }
}

fn write_pexpire(out: &mut Vec<u8>, key: &Key, lifetime_ms: u32) {
    request(out, &[b"PEXPIRE".as_slice(), key, itoa::Buffer::new().format(lifetime_ms).as_bytes()]);
}
