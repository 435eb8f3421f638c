//! One sector can hold a run's keys, their index, the footer and its duplicate. So each layer ends
//! with the XOR of its other sectors, from which a start works out any one of them (rule D5).
//!
//! A disk need not say which sector is bad. So the sector before the parity ends with two sums of the
//! earlier ones' checksums: a plain one, and one that is weighted by their places.

use std::io;

use crc_fast::crc32_iscsi as crc32c;

use crate::frame::{Blocks, Scanner};
use crate::layer::Layer;
use crate::{File, Options};

const SUMS_BYTES: usize = 16;

/// A sector's offset in its file, and what was written there.
pub(crate) type Sector = (u64, Vec<u8>);

impl Layer {
    /// Of one with a run. Before format 5, only padding followed its records.
    pub fn has_parity(&self, options: &Options) -> bool {
        self.length - self.records.unwrap_or_default().end >= options.block_bytes as u64
    }
}

/// Of a layer's first sectors.
pub(crate) struct Parity {
    xor: Vec<u8>,
    sums: [u64; 2],
    count: u64,
}

impl Parity {
    pub fn new(options: &Options) -> Self {
        // Not zeros, which the padding of a layer from before format 5 would match.
        Self { xor: vec![0; options.block_bytes], sums: [u64::MAX; 2], count: 0 }
    }

    /// Takes the next whole sectors.
    pub fn add(&mut self, sectors: &[u8]) {
        for sector in sectors.chunks(self.xor.len()) {
            let (checksum, [plain, weighted]) = (u64::from(crc32c(sector)), self.sums);
            self.sums =
                [plain.wrapping_add(checksum), weighted.wrapping_add(checksum * self.count)];
            self.count += 1;
            xor(&mut self.xor, sector);
        }
    }

    /// Ends the layer. What has not been added of it is in `out`, from `start` on.
    pub fn put(mut self, out: &mut Blocks, start: usize) {
        let end = (out.bytes().len() + SUMS_BYTES).next_multiple_of(self.xor.len());
        let last = end - self.xor.len();
        out.resize(end - SUMS_BYTES);
        self.add(&out.bytes()[start..last]);
        out.extend(self.sums.map(u64::to_le_bytes).as_flattened());
        self.add(&out.bytes()[last..]);
        out.extend(&self.xor);
    }

    /// By how much its sums exceed those that this sector ends with.
    fn excess_over(&self, sector: &[u8]) -> [u64; 2] {
        let stored = sector[sector.len() - SUMS_BYTES..].as_chunks().0;
        [0, 1].map(|at| self.sums[at].wrapping_sub(u64::from_le_bytes(stored[at])))
    }
}

/// Reads the whole layer, and works out its bad sector. `None` if it has no parity, or several bad sectors.
/// Only the records' own checksums prove the result.
pub(crate) fn restore(
    file: &dyn File,
    layer: Layer,
    options: &Options,
) -> io::Result<Option<Sector>> {
    let size = options.block_bytes as u64;
    let Some(last) = (layer.length / size).checked_sub(2) else { return Ok(None) };
    let (mut parity, mut scanner) = (Parity::new(options), Scanner::new(options));
    let offset = |index| layer.offset + index * size;
    let read = |scanner: &mut Scanner, index| {
        let sector = scanner.read(file, offset(index)..offset(last + 2), options.block_bytes)?;
        io::Result::Ok(sector.expect("it lies within the layer").to_vec())
    };
    scanner.seek(layer.offset);
    for index in 0..last {
        parity.add(&read(&mut scanner, index)?);
    }
    let with_sums = read(&mut scanner, last)?;
    xor(&mut parity.xor, &with_sums);
    xor(&mut parity.xor, &read(&mut scanner, last + 1)?);

    let [plain, weighted] = parity.excess_over(&with_sums);
    let bad =
        (0..last).find(|&it| plain != 0 && plain.wrapping_mul(it) == weighted).unwrap_or(last);
    scanner.seek(offset(bad));
    let mut sector = read(&mut scanner, bad)?;
    xor(&mut sector, &parity.xor);
    Ok((bad < last || parity.excess_over(&sector) == [0, 0]).then_some((offset(bad), sector)))
}

fn xor(sum: &mut [u8], sector: &[u8]) {
    sum.iter_mut().zip(sector).for_each(|(sum, byte)| *sum ^= byte);
}

/// A file whose restored sectors are read from memory. A bad sector may take no write either.
pub(crate) struct Patched {
    pub file: Box<dyn File>,
    /// In order.
    pub sectors: Vec<Sector>,
}

impl File for Patched {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let (wanted, mut filled) = (offset..offset + buffer.len() as u64, 0);
        let read = |part: &mut [u8], filled| match part {
            [] => Ok(0),
            _ => self.file.read_at(part, offset + filled as u64),
        };
        for (at, sector) in self.sectors.iter().filter(|(at, _)| wanted.contains(at)) {
            let start = (at - offset) as usize;
            filled += read(&mut buffer[filled..start], filled)?;
            if filled < start {
                return Ok(filled);
            }
            filled += sector.len();
            buffer[start..filled].copy_from_slice(sector);
        }
        Ok(filled + read(&mut buffer[filled..], filled)?)
    }

    fn length(&self) -> io::Result<u64> {
        self.file.length()
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_at(bytes, offset)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.file.truncate(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}
