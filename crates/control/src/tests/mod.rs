//! Groups of nodes in one process, on real sockets and files.

mod cluster;
mod forgetting;
mod late;
mod leadership;
mod lineages;
mod membership;
mod moves;
mod pinned;
mod runs;
mod sizes;
mod upgrade;
mod versions;

pub fn unhex(text: &str) -> Vec<u8> {
    (0..text.len())
        .step_by(2)
        .map(|at| u8::from_str_radix(&text[at..at + 2], 16).unwrap())
        .collect()
}
