//! What a checkpoint learns of an image that its table does not give.

use braidstream_replication::{Identity, Snapshot, State};

use super::*;
use crate::messages::Order;
use crate::remote::{RemoteTable, ShardOutbox};

#[test]
fn an_image_fails_if_its_table_does_before_it_is_frozen() {
    let identity = Identity { cluster: 1, node: 0, incarnation: 1, partitions: 1, random: 0 };
    let outbox = ShardOutbox::new(identity, Settings { shards: 1, ..Settings::default() });
    let mut image = RemoteTable::new(&outbox, 0).image(0, 0);
    assert!(!image.has_failed(), "its task is only queued");

    let mut tables = Tables::new(ColdClock { stack: Stack::default(), reads: Reads::default() });
    tables.fail();
    for (_, order, _) in outbox.lock().take_due(0, 0).unwrap().orders {
        let Order::Work(task) = order else { panic!("an image needs only tasks") };
        tables.run(task, &[], &mut Vec::new(), &Spools::in_memory(0)).unwrap();
    }
    assert!(image.has_failed(), "a round would wait for it");
    assert!(!image.is_ready());
}
