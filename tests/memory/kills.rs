//! Every type, with data on disk, through a kill under load, in the set-ups that CI's `chaos` lacks.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;

use braidstream_config::Config;
use braidstream_rig::{Rig, within};

use crate::limits::{MIB, TIMEOUT, limited};
use crate::model::Model;
use crate::writer::{Request, Writer};

const LIMIT: u64 = 32 * MIB;
/// The partitions before it have a model each.
const BALLAST_PARTITION: u16 = 3;

#[test]
fn nodes_with_several_shards_keep_every_type_through_a_kill() {
    let (rig, mut models) = start(3, |config| config.table_threads = Some(2));
    let mut writer = Writer::new(rig.address(0));
    send(&mut writer, &models[0].sell());
    send(&mut writer, &models[0].delete_some());
    (0..8).for_each(|step| add_ballast(&rig, step));
    kill_under_load(rig, models, 1);
}

#[test]
fn nodes_with_one_worker_keep_every_type_through_a_kill() {
    let (rig, models) =
        start(3, |config| (config.table_threads, config.client_threads) = (Some(0), None));
    kill_under_load(rig, models, 1);
}

#[test]
fn five_copies_keep_every_type_through_two_kills() {
    let (rig, models) = start(5, |config| config.copies = 5);
    assert_eq!(rig.holders(rig.key(0, "")).len(), 5);
    kill_under_load(rig, models, 2);
}

/// Returns once each model's collections have been evicted.
fn start(nodes: u32, edit: impl Fn(&mut Config)) -> (Rig, Vec<Model>) {
    let setup = limited(nodes, u32::from(BALLAST_PARTITION) + 1, LIMIT);
    let mut rig = setup.edit(|config| config.data_limit = None).open();
    rig.edit_configs(edit);
    rig.start_all();
    let mut models = Vec::from_iter((0..BALLAST_PARTITION).map(|it| Model::new(&rig, it)));
    for model in &mut models {
        send(&mut Writer::new(rig.address(0)), &model.edit(500));
        model.check(&rig);
    }
    (0..).zip(&models).for_each(|(partition, model)| evict(&rig, partition, model));
    (rig, models)
}

/// Keys in use go only when nothing else is left, and replicas' go first. So the ballast must be in the
/// same partition, and in use on every copy, as a collection that is being written is.
fn evict(rig: &Rig, partition: u16, model: &Model) {
    let (key, value) = (rig.key(partition, "ballast"), "b".repeat(LIMIT as usize / 32));
    let block_reads =
        || rig.cluster.ids().into_iter().map(|it| rig.node_status(it).counters.block_reads).sum();
    let mut writer = Writer::new(rig.address(0));
    within(TIMEOUT, "the collections leave memory", || {
        for field in 0..32 {
            send(&mut writer, &[Request::new(&key, &["HSET", &key, &field.to_string(), &value])]);
        }
        let before: u64 = block_reads();
        model.check_collections(rig);
        block_reads() > before + 35
    });
    send(&mut writer, &[Request::new(&key, &["DEL", &key])]);
}

/// Writes an eighth of the limit, which brings on checkpoints and evictions.
fn add_ballast(rig: &Rig, step: u64) {
    let value = step.to_string() + &"b".repeat(LIMIT as usize / 32);
    let keys = (0..4).map(|it| rig.key(BALLAST_PARTITION, step % 8 * 4 + it));
    send(
        &mut Writer::new(rig.address(0)),
        &Vec::from_iter(keys.map(|key| Request::set(&key, &value))),
    );
}

/// Kills the first partition's active, and more of its holders up to `count`. Then restarts all.
fn kill_under_load(mut rig: Rig, mut models: Vec<Model>, count: usize) {
    rig.map = rig.wait_until(|status| status.healthy).map;
    let mut holders = rig.holders(rig.key(0, ""));
    holders.sort_by_key(|&node| node != rig.active_of(rig.key(0, "")));
    let (survivor, is_killed) = (&rig.address(holders[count]), &AtomicBool::new(false));
    let (under_way, progress) = mpsc::channel();
    std::thread::scope(|scope| {
        for (index, model) in models.iter_mut().enumerate() {
            let under_way = under_way.clone();
            scope.spawn(move || {
                let mut writer = Writer::new(survivor.clone());
                while !is_killed.load(Relaxed) {
                    send(&mut writer, &if index == 0 { model.sell() } else { model.edit(50) });
                    (index == 0).then(|| under_way.send(()));
                }
                send(&mut writer, &model.edit(300));
                send(&mut writer, &model.sell());
            });
        }
        _ = progress.recv_timeout(TIMEOUT);
        holders[..count].iter().for_each(|&node| rig.cluster.kill(node).unwrap());
        is_killed.store(true, Relaxed);
    });
    models.iter().for_each(|model| model.check(&rig));
    rig.start_all();
    rig.cluster.kill_all().unwrap();
    rig.start_all();
    models.iter().for_each(|model| model.check(&rig));
    rig.verify();
    // A copy that panics is rebuilt, which the model cannot see.
    assert!(rig.cluster.ids().into_iter().all(|node| !rig.log(node).contains("panicked")));
}

/// Memory may be full for a moment, if the disk is busy.
fn send(writer: &mut Writer, requests: &[Request]) {
    within(TIMEOUT, "the writes are taken", || writer.send(requests) == 0);
}
