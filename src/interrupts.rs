//! Keeps the process off a core that takes most of the devices' interrupts.
//!
//! A virtual disk often has one queue, whose interrupts all go to one core. The scheduler does not
//! see that time, so it leaves a busy thread there at half its speed.

use rustix::thread::{sched_getaffinity, sched_setaffinity};

/// With fewer cores, giving one up costs more than it saves.
const MIN_CORES: u32 = 16;

/// Threads and children started later inherit this. A refusal costs only speed.
pub fn avoid_their_core() {
    if let Ok(table) = std::fs::read_to_string("/proc/interrupts")
        && let Some(core) = find_their_core(&table)
        && let Ok(mut allowed) = sched_getaffinity(None)
        && allowed.count() >= MIN_CORES
    {
        allowed.unset(core);
        _ = sched_setaffinity(None, &allowed);
    }
}

fn find_their_core(table: &str) -> Option<usize> {
    let mut rows = table.lines().map(str::split_whitespace);
    let heading = rows.next()?.map(|name| Some((name.strip_prefix("CPU")?.parse().ok()?, 0)));
    let mut cores: Vec<(usize, u64)> = heading.collect::<Option<_>>()?;
    for mut row in rows {
        let is_device = row.next()?.starts_with(|first: char| first.is_ascii_digit());
        for ((_, total), count) in cores.iter_mut().zip(row).filter(|_| is_device) {
            *total += count.parse::<u64>().ok()?;
        }
    }
    let all: u64 = cores.iter().map(|&(_, total)| total).sum();
    cores.into_iter().find(|&(_, total)| total > all / 2).map(|(core, _)| core)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn table(disk: [u64; 3]) -> String {
        let [first, second, third] = disk;
        format!(
            "      CPU0 CPU1 CPU3
              27:     5    0    0  IO-APIC 4-edge ttyS0
              36: {first} {second} {third}  PCI-MSIX 1-edge virtio1-req.0
             LOC: 90000    0    0  Local timer interrupts
             ERR:     0"
        )
    }

    #[test]
    fn only_a_core_with_most_device_interrupts_is_found() {
        assert_eq!(find_their_core(&table([10, 0, 900])), Some(3));
        assert_eq!(find_their_core(&table([300, 310, 290])), None);
        assert_eq!(find_their_core(""), None);
    }
}
