//! Replicates account balances between three nodes, over TCP, while each node fails in turn.
//!
//! Run it with `cargo run -p braidstream-replication --example ledger`.

mod balances;
mod controller;
mod node;

use std::{fs, io};

use braidstream_replication::{Admission, Outcome, PartitionId};

use balances::{Balances, deposit};
use controller::{Controller, NODES, PARTITIONS, wait_for};

const ACCOUNTS: u64 = 24;

fn main() -> io::Result<()> {
    let folder = tempfile::tempdir()?;
    let mut controller = Controller::start(folder.path().to_owned())?;
    let mut expected = vec![Balances::default(); PARTITIONS.into()];
    for node in NODES {
        pay_everyone(&controller, &mut expected);
        controller.kill_node(node)?;
        pay_everyone(&controller, &mut expected);
        let actives: Vec<_> = (0..PARTITIONS).map(|it| controller.active(it)).collect();
        println!("node {node} is down, and deposits go on; the actives are {actives:?}");

        if node == 1 {
            println!("node {node} has lost its disk too");
            fs::remove_file(folder.path().join("journal1"))?;
        }
        controller.start_node(node)?;
        wait_until_all_copies_hold(&controller, &expected);
        println!("node {node} is back, and all three copies have every deposit exactly once");
    }
    Ok(())
}

fn pay_everyone(controller: &Controller, expected: &mut [Balances]) {
    for account in 0..ACCOUNTS {
        let (partition, amount) = ((account % u64::from(PARTITIONS)) as PartitionId, account + 1);
        commit(controller, partition, &deposit(account, amount));
        *expected[usize::from(partition)].0.entry(account).or_default() += amount;
    }
}

fn commit(controller: &Controller, partition: PartitionId, change: &[u8]) {
    let active = controller.active(partition);
    let (epoch, seqno) = wait_for(|| {
        let change = change.to_vec();
        controller.call(active, move |node| match node.replicator.admission(partition) {
            Admission::Open(epoch) => Some((epoch, node.replicator.propose(partition, &change))),
            Admission::Wait | Admission::Elsewhere(_) => None,
        })?
    });
    let outcome =
        || controller.call(active, move |it| it.replicator.outcome(partition, epoch, seqno));
    wait_for(|| outcome().filter(|&outcome| outcome == Outcome::Committed));
}

fn wait_until_all_copies_hold(controller: &Controller, expected: &[Balances]) {
    for (partition, expected) in (0..).zip(expected) {
        for node in NODES {
            let proven_state = move |node: &mut node::Node| {
                let is_proven = node.replicator.copy_status(partition).position.proven;
                is_proven.then(|| node.replicator.state(partition).clone())
            };
            wait_for(|| controller.call(node, proven_state)?.filter(|state| state == expected));
        }
    }
}

#[test]
fn every_deposit_survives_each_nodes_failure_exactly_once() {
    main().unwrap();
}
