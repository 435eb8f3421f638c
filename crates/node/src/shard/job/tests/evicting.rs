//! The order in which actives and replicas give up memory.

use super::waiting::{Host, shard};
use super::*;
use crate::Eviction::{All, Hints, Unused, WithoutDeadlines};
use crate::messages::{Admission, Gate, Order, Pressure};
use crate::shard::NANOS_PER_MILLI;
use crate::shard::eviction::REVISIT_INTERVAL;
use crate::{ShardInput, Tasks};

const ACTIVE: PartitionId = 0;
const REPLICA: PartitionId = 1;

#[test]
fn an_active_keeps_its_holds_until_replicas_have_none() {
    let (mut shard, mut orders, settings) = (shard(), Vec::new(), Settings::default());
    let mut workspace = Workspace::new(Budgets::new(&settings), Spools::in_memory(0), &settings);
    for partition in [ACTIVE, REPLICA] {
        let table = ColdClock { stack: Stack::default(), reads: Reads::default() };
        orders.push((partition, Order::Load { table: Box::new(table), has_failed: false }, 0..0));
    }
    let gate = Gate { admission: Admission::Open { tenure: 1, after: 0 }, ..Gate::closed(0) };
    orders.push((ACTIVE, Order::Gate { gate, ends_tenure: false }, 0..0));
    let mut evictions_up_to = |allowed, orders, millis| {
        let now = millis * NANOS_PER_MILLI;
        let pressure = Pressure { eviction: Some(allowed), ..Pressure::default() };
        let input = Some(ShardInput::Tasks(Tasks { orders, pressure, ..Tasks::default() }));
        let (mut host, mut evictions) = (Host { input, ..Host::default() }, Vec::new());
        while let Some(job) = shard.next_job(now, &mut host) {
            if let Work::Evict(eviction) = job.work {
                evictions.push((job.partition, eviction));
            }
            shard.finish(job.run(&mut workspace), now, None);
        }
        assert!(!shard.evictions.has_cheap_ones());
        evictions
    };
    let cheap = [(REPLICA, WithoutDeadlines), (ACTIVE, WithoutDeadlines), (REPLICA, Unused)];
    assert_eq!(evictions_up_to(WithoutDeadlines, orders, 0), cheap);
    assert_eq!(
        evictions_up_to(All, Vec::new(), 0),
        [(ACTIVE, Unused), (REPLICA, Hints), (ACTIVE, Hints), (REPLICA, All), (ACTIVE, All)]
    );
    let new_runs = vec![(REPLICA, Order::Work(Task::TakeStack(Stack::default())), 0..0)];
    let again = [WithoutDeadlines, Unused].map(|eviction| (REPLICA, eviction));
    assert_eq!(evictions_up_to(WithoutDeadlines, new_runs, 0), again);
    // With no new runs, keys may still have fallen out of use.
    let later = [REVISIT_INTERVAL - 1, REVISIT_INTERVAL, REVISIT_INTERVAL + 1];
    let evictions = later.map(|at| evictions_up_to(WithoutDeadlines, Vec::new(), at).len());
    assert_eq!(evictions, [0, cheap.len(), 0]);
}

#[test]
fn eviction_rests_between_its_steps_until_memory_is_short() {
    let (mut shard, settings) = (shard(), Settings::default());
    let mut workspace = Workspace::new(Budgets::new(&settings), Spools::in_memory(0), &settings);
    let load = |partition| {
        let table = Box::new(ColdClock { stack: Stack::default(), reads: Reads::default() });
        (partition, Order::Load { table, has_failed: false }, 0..0)
    };
    // Each step takes a millisecond.
    let mut steps_from = |millis: u64, eviction_rest, orders| {
        let pressure = Pressure { eviction: Some(All), eviction_rest, ..Pressure::default() };
        let input = Some(ShardInput::Tasks(Tasks { orders, pressure, ..Tasks::default() }));
        let (mut host, mut steps) = (Host { input, ..Host::default() }, 0);
        while let Some(job) = shard.next_job((millis + steps) * 1_000_000, &mut host) {
            steps += u64::from(matches!(job.work, Work::Evict(_)));
            shard.finish(job.run(&mut workspace), (millis + steps) * 1_000_000, None);
        }
        (steps, shard.next_deadline())
    };
    assert_eq!(steps_from(0, 9, vec![load(ACTIVE), load(REPLICA)]), (1, 10));
    assert_eq!(steps_from(9, 9, Vec::new()), (0, 10));
    assert_eq!(steps_from(10, 9, Vec::new()), (1, 20));
    assert_eq!(steps_from(11, 0, Vec::new()).0, 6);
}

#[test]
fn a_compaction_does_not_wait_for_eviction_to_end() {
    let (mut shard, settings) = (shard(), Settings::default());
    let mut workspace = Workspace::new(Budgets::new(&settings), Spools::in_memory(0), &settings);
    let load = |partition| {
        let table = Box::new(ColdClock { stack: Stack::default(), reads: Reads::default() });
        (partition, Order::Load { table, has_failed: false }, 0..0)
    };
    let pressure = Pressure { eviction: Some(All), compaction: 1, ..Pressure::default() };
    let tasks = Tasks { orders: vec![load(ACTIVE), load(REPLICA)], pressure, ..Tasks::default() };
    let mut host = Host { input: Some(ShardInput::Tasks(tasks)), ..Host::default() };
    let mut steps = String::new();
    while let Some(job) = shard.next_job(0, &mut host) {
        match job.work {
            Work::Evict(_) => steps.push('e'),
            Work::Compact => steps.push('c'),
            _ => {}
        }
        shard.finish(job.run(&mut workspace), 0, None);
    }
    assert!(steps.starts_with("ecece"), "{steps}");
}

#[test]
fn eviction_goes_before_other_upkeep_only_while_memory_is_short() {
    let tasks_meanwhile = |eviction_rest| {
        let (mut shard, settings) = (shard(), Settings::default());
        let mut workspace =
            Workspace::new(Budgets::new(&settings), Spools::in_memory(0), &settings);
        let load = |partition| {
            let table = Box::new(ColdClock { stack: Stack::default(), reads: Reads::default() });
            (partition, Order::Load { table, has_failed: false }, 0..0)
        };
        let visit = |_| (ACTIVE, Order::Work(Task::Visit(Box::new(|_| {}))), 0..0);
        let orders = [ACTIVE, REPLICA].map(load).into_iter().chain((0..50).map(visit)).collect();
        let pressure = Pressure { eviction: Some(All), eviction_rest, ..Pressure::default() };
        let input = Some(ShardInput::Tasks(Tasks { orders, pressure, ..Tasks::default() }));
        let (mut host, mut steps) = (Host { input, ..Host::default() }, String::new());
        while let Some(job) = shard.next_job(0, &mut host) {
            steps.push(if matches!(job.work, Work::Evict(_)) { 'e' } else { 't' });
            shard.finish(job.run(&mut workspace), 0, None);
        }
        assert_eq!(steps.matches('t').count(), 50, "{steps}");
        steps.trim_end_matches('t').matches('t').count()
    };
    assert_eq!(tasks_meanwhile(0), 0);
    assert!(tasks_meanwhile(1) >= 8);
}

#[test]
fn when_memory_is_short_an_actives_holds_go_however_often_new_runs_come() {
    let (mut shard, mut orders, settings) = (shard(), Vec::new(), Settings::default());
    let mut workspace = Workspace::new(Budgets::new(&settings), Spools::in_memory(0), &settings);
    for partition in [ACTIVE, REPLICA] {
        let table = ColdClock { stack: Stack::default(), reads: Reads::default() };
        orders.push((partition, Order::Load { table: Box::new(table), has_failed: false }, 0..0));
    }
    let gate = Gate { admission: Admission::Open { tenure: 1, after: 0 }, ..Gate::closed(0) };
    orders.push((ACTIVE, Order::Gate { gate, ends_tenure: false }, 0..0));
    let pressure = Pressure { eviction: Some(Unused), ..Pressure::default() };
    let input = Some(ShardInput::Tasks(Tasks { orders, pressure, ..Tasks::default() }));
    let (mut host, mut evictions) = (Host { input, ..Host::default() }, Vec::new());
    for _ in 0..20 {
        let job = shard.next_job(0, &mut host).expect("the replica has a new run");
        if let Work::Evict(eviction) = job.work {
            evictions.push((job.partition, eviction));
        }
        shard.finish(job.run(&mut workspace), 0, None);
        shard.evictions.restart(REPLICA.into());
    }
    assert!(evictions.contains(&(ACTIVE, Unused)), "{evictions:?}");
}
