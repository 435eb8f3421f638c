//! Two sites, their followers and a gateway, and an operator who interrupts, repeats and mixes the
//! commands (rules B4 and B6). The commands and the gateway's choice are the production code.
//!
//! ```sh
//! SEEDS=0..20000 cargo test -p braidstream-standby --test simulation -- --nocapture
//! ```

mod commands;
mod gateway;
mod operator;
mod world;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::thread;

use parking_lot::Mutex;

use crate::commands::{Process, Verb};
use crate::world::{Cluster, World};

fn seeds() -> Range<u64> {
    let text = std::env::var("SEEDS").unwrap_or("0..2000".into());
    let (first, end) = text.split_once("..").expect("SEEDS is a range, such as 0..100");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn a_source_in_mid_upgrade_gives_up_no_keys_that_its_standby_has() {
    let mend = |version, has_standby| {
        let world = Arc::new(Mutex::new(World::new(0)));
        world.lock().clusters[0] = Cluster::of_version(0, 1, version);
        if has_standby {
            Process::start(&world, Verb::Follow(1), 0).finish().unwrap();
        }
        Process::start(&world, Verb::AnnounceLoss, 0).finish().map_err(|it| it.to_string())
    };
    assert!(mend(3, true).unwrap_err().contains("finish the upgrade"));
    assert_eq!([mend(3, false), mend(4, true)], [Ok(()), Ok(())]);
}

#[test]
fn one_site_sells_whatever_the_operator_does() {
    let failures_of = |seed| operator::run(seed).into_iter().map(move |it| (seed, it));
    let threads = thread::available_parallelism().map_or(1, usize::from).min(8);
    let failures = thread::scope(|scope| {
        let share = |first| {
            let seeds = seeds().skip(first).step_by(threads);
            scope.spawn(move || Vec::from_iter(seeds.flat_map(failures_of)))
        };
        let shares = Vec::from_iter((0..threads).map(share));
        Vec::from_iter(shares.into_iter().flat_map(|it| it.join().unwrap()))
    });
    let mut by_kind = BTreeMap::<_, Vec<_>>::new();
    for (seed, failure) in &failures {
        by_kind.entry(&failure.what).or_default().push((seed, &failure.story));
    }
    for (what, all) in &by_kind {
        let (seed, story) = all.iter().min_by_key(|it| it.1.len()).unwrap();
        println!("{what}: {} seeds. The shortest is {seed}:\n  {}", all.len(), story.join("\n  "));
    }
    assert!(failures.is_empty(), "{:#?}", by_kind.keys());
}
