//! How much memory the machine, a container or a systemd unit lets this process have.

use std::path::{Path, PathBuf};

use rustix::process::{Resource, getrlimit};

/// In cgroup version 2, past `memory.high` a process is throttled until it is of no use.
const LIMIT_FILES: [&str; 3] = ["memory.max", "memory.high", "memory.limit_in_bytes"];

/// The least of all the limits. One that cannot be read hides no other.
pub fn machine_memory_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    let installed = system.totalram as u64 * u64::from(system.mem_unit);
    let own = [Resource::As, Resource::Data].map(|resource| getrlimit(resource).current);
    let read = |path: &Path| std::fs::read(path).map(|it| String::from_utf8_lossy(&it).into());
    let shown = limits_in_files(&|path| read(path).unwrap_or_default());
    own.into_iter().flatten().chain(shown).fold(installed, u64::min)
}

fn limits_in_files(read: &dyn Fn(&Path) -> String) -> Vec<u64> {
    // Some containers show their limit only here.
    let total = field(&read("/proc/meminfo".as_ref()), "MemTotal:").map(|kib| kib << 10);
    let mut limits = Vec::from_iter(total);
    let groups = read("/proc/self/cgroup".as_ref());
    let mounts = read("/proc/self/mountinfo".as_ref());
    for (top, own) in mounts.lines().filter_map(|mount| own_group(mount, &groups)) {
        // Version 1 also tells of ancestors that a container cannot see.
        limits.extend(field(&read(&own.join("memory.stat")), "hierarchical_memory_limit"));
        for folder in own.ancestors().take_while(|folder| folder.starts_with(&top)) {
            let values = LIMIT_FILES.map(|file| read(&folder.join(file)).trim().parse::<u64>());
            limits.extend(values.into_iter().flatten());
        }
    }
    limits
}

/// For a line of `mountinfo` that mounts memory cgroups: where, and this process's folder in it.
fn own_group(mount: &str, groups: &str) -> Option<(PathBuf, PathBuf)> {
    let (place, source) = mount.split_once(" - ")?;
    let controller = match source.split(' ').collect::<Vec<_>>()[..] {
        ["cgroup2", ..] => "",
        ["cgroup", _, options] if options.split(',').any(|it| it == "memory") => "memory",
        _ => return None,
    };
    let group = groups.lines().find_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        controllers.split(',').any(|it| it == controller).then_some(Path::new(path))
    })?;
    let unescape = |path: &str| PathBuf::from(path.replace(r"\040", " ").replace(r"\134", r"\"));
    let mut paths = place.split(' ').skip(3).map(unescape);
    let (root, top) = (paths.next()?, paths.next()?);
    let own = top.join(group.strip_prefix(root).unwrap_or("".as_ref()));
    Some((top, own))
}

fn field(text: &str, name: &str) -> Option<u64> {
    text.split_whitespace().skip_while(|&word| word != name).nth(1)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const VERSION_2: &str = "30 24 0:26 / /cg rw shared:4 - cgroup2 cgroup2 rw,nsdelegate";

    fn least(groups: &str, mounts: &str, files: &[(&str, &str)]) -> Option<u64> {
        let own = [("/proc/self/cgroup", groups), ("/proc/self/mountinfo", mounts)];
        let read = |path: &Path| {
            let file = own.iter().chain(files).find(|(name, _)| Path::new(name) == path);
            file.map_or_else(String::new, |(_, text)| format!("{text}\n"))
        };
        limits_in_files(&read).into_iter().min()
    }

    #[test]
    fn a_unit_is_limited_by_its_own_and_its_slices_hard_and_soft_limits() {
        let of = |files: &[(&str, &str)]| least("0::/a.slice/b.service", VERSION_2, files);
        let unit = "/cg/a.slice/b.service/memory.max";
        assert_eq!(of(&[(unit, "max"), ("/cg/c.slice/memory.max", "1")]), None);
        assert_eq!(of(&[(unit, "9"), ("/cg/a.slice/b.service/memory.high", "7")]), Some(7));
        assert_eq!(of(&[(unit, "9"), ("/cg/a.slice/memory.high", "5")]), Some(5));
        // Without memory accounting of its own, the unit has no such files.
        assert_eq!(of(&[("/cg/a.slice/memory.max", "3")]), Some(3));
    }

    #[test]
    fn a_container_is_limited_however_it_is_shown_its_limit() {
        assert_eq!(least("0::/", VERSION_2, &[("/cg/memory.max", "9")]), Some(9));
        assert_eq!(least("", "", &[("/proc/meminfo", "MemTotal:   2 kB")]), Some(2048));

        let groups = "5:cpu:/other\n4:memory:/pod\\x2d1/box\n0::/";
        let mounts = r"9 8 0:7 /pod\134x2d1 /c\040g ro - cgroup cgroup rw,memory";
        let own = ("/c g/box/memory.limit_in_bytes", "9");
        let hidden = ("/c g/box/memory.stat", "rss 1\nhierarchical_memory_limit 4");
        assert_eq!(least(groups, mounts, &[own]), Some(9));
        assert_eq!(least(groups, mounts, &[own, hidden]), Some(4));
    }
}
