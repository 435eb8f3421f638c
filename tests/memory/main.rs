//! The memory limit is on what a process really holds, on every copy (rule D2).
//!
//! The short tests run in CI. For the full sizes, add `--release -- --ignored`.

mod bad_blocks;
mod bounds;
mod cases;
mod declined;
mod default_limit;
mod hot_tag;
mod huge_pages;
mod hung_reads;
mod kills;
mod limits;
mod loaded_values;
mod lookups;
mod model;
mod moves;
mod on_disk;
mod small_disks;
mod uncounted;
mod writer;

use limits::Size;

macro_rules! at_both_sizes {
    ($($case:ident),*) => {$(
        mod $case {
            #[test]
            fn short() {
                crate::cases::$case(crate::Size::SHORT);
            }

            #[test]
            #[ignore = "takes up to 16 GiB of memory"]
            fn full() {
                crate::cases::$case(crate::Size::FULL);
            }
        }
    )*};
}

at_both_sizes!(
    a_full_replica_stops_only_its_own_partitions,
    waves_of_other_sizes_reuse_memory_and_give_it_back,
    tombstones_go_before_a_write_is_refused,
    expiry_keeps_up_with_holds_of_many_seats,
    a_rebuild_waits_for_room,
    a_restart_makes_no_room_for_a_rebuild,
    clients_that_do_not_read_cost_no_writes
);
