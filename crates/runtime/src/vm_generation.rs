//! Asks the hypervisor whether it has restored this machine from a snapshot (rule F10).
//!
//! Linux keeps the VM generation id to itself. It does show the page of the VMClock device, whose
//! generation counter changes with each restore, before the machine runs again.

use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

/// The environment variable that names the VMClock device, if that is not at its usual place.
pub const VMCLOCK_VARIABLE: &str = "BRAIDSTREAM_VMCLOCK";
const DEVICE: &str = "/dev/vmclock0";
// These are from `struct vmclock_abi`, whose numbers are little-endian.
const MAGIC: &[u8] = b"VCLK";
const FLAGS_AT: usize = 24;
const COUNTER_AT: usize = 104;
const HAS_COUNTER: u64 = 1 << 8;

pub struct VmGeneration {
    device: File,
    pub at_start: u64,
}

impl VmGeneration {
    /// `None` on a machine that has no such counter.
    pub fn open() -> Option<Self> {
        let path = std::env::var_os(VMCLOCK_VARIABLE).map_or(DEVICE.into(), PathBuf::from);
        let device = File::open(&path).inspect_err(|error| {
            if error.kind() != ErrorKind::NotFound {
                let path = path.display();
                tracing::warn!(
                    "only peers can show a revert, since {path} cannot be read: {error}"
                );
            }
        });
        Self::of(device.ok()?)
    }

    fn of(device: File) -> Option<Self> {
        Some(Self { at_start: read(&device)?, device })
    }

    /// A read that fails is no evidence. Otherwise one fault of a hypervisor could stop every node.
    pub fn has_changed(&self) -> bool {
        read(&self.device).is_some_and(|now| now != self.at_start)
    }
}

fn read(device: &File) -> Option<u64> {
    let mut page = [0; COUNTER_AT + 8];
    device.read_exact_at(&mut page, 0).ok()?;
    let number = |at: usize| page[at..].first_chunk().copied().map(u64::from_le_bytes);
    number(COUNTER_AT).filter(|_| {
        page.starts_with(MAGIC) && number(FLAGS_AT).is_some_and(|it| it & HAS_COUNTER != 0)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_counter_that_the_device_declares_shows_a_restore() {
        let device = tempfile::tempfile().unwrap();
        device.set_len(4096).unwrap();
        device.write_all_at(&0x4b4c_4356_u32.to_le_bytes(), 0).unwrap();
        assert!(VmGeneration::of(device.try_clone().unwrap()).is_none());
        device.write_all_at(&[0, 1], 24).unwrap();
        let generation = VmGeneration::of(device.try_clone().unwrap()).unwrap();
        // A live migration changes only the disruption marker.
        device.write_all_at(&[1], 16).unwrap();
        assert!(!generation.has_changed());
        device.write_all_at(&[1], 104).unwrap();
        assert!(generation.has_changed());
    }
}
