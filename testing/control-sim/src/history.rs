//! What the operators have ordered, and the checks that the nodes do nothing else.
//!
//! The checks follow the rules of lineages in docs/architecture.md. They use none of the product's
//! own judgements of two lineages.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use braidstream_cluster::{Lineage, LineageId, Map};
use braidstream_control::Standing;
use braidstream_replication::Incarnation;
use parking_lot::Mutex;

use crate::disk::MemoryDisk;
use crate::maps::{Maps, just_moved};
use crate::network::{MachineId, machine_at};
use crate::process::Process;
use crate::tally::{self, Event};

/// Machines that an operator looks after as one cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Site {
    Main,
    /// A drill, a second founding, or the nodes that `Main` went on without.
    Second,
    /// Processes that no cluster may admit.
    Outside,
}

/// The newest map version that each lineage had shown at some moment.
pub struct Versions(BTreeMap<LineageId, u64>);

impl Versions {
    /// Checks that a request made at that moment was committed after those maps.
    pub fn check_followed_by(&self, map: &Map, request: &str) {
        let (before, after) = (self.0.get(&lineage_of(map).id).unwrap_or(&0), map.version());
        assert!(
            after > *before,
            "entries were lost: {request} made after map {before} gave map {after}"
        );
    }
}

/// Clones share it.
#[derive(Clone, Default)]
pub struct History(Arc<Mutex<Orders>>);

/// Every `found` and `recover`, the oldest first.
#[derive(Default)]
struct Orders(Vec<Order>);

/// An order for a lineage, and what has come of it.
struct Order {
    site: Site,
    /// A founding's is not known until its first map.
    id: Option<LineageId>,
    replaces: BTreeSet<LineageId>,
    survivors: BTreeMap<MachineId, MemoryDisk>,
    /// Where an operator has put nodes of this lineage, at any time.
    machines: BTreeSet<MachineId>,
    has_begun: bool,
    /// A machine of it that has run with old snapshots.
    forked: Option<MachineId>,
    maps: Maps,
    incarnations: BTreeSet<Incarnation>,
}

impl Order {
    fn new(site: Site, machines: BTreeSet<MachineId>) -> Self {
        Self {
            site,
            id: None,
            replaces: BTreeSet::new(),
            survivors: BTreeMap::new(),
            machines,
            has_begun: false,
            forked: None,
            maps: Maps::default(),
            incarnations: BTreeSet::new(),
        }
    }

    fn replaces(&self, other: &Self) -> bool {
        other.id.is_some_and(|id| self.replaces.contains(&id))
    }

    /// It has replaced `other`, or they are conflicting orders.
    fn fences(&self, other: &Self) -> bool {
        let conflicts = !self.replaces.is_disjoint(&other.replaces) && !other.replaces(self);
        self.has_begun && self.id != other.id && (self.replaces(other) || conflicts)
    }
}

impl Orders {
    fn position(&self, id: LineageId) -> Option<usize> {
        self.0.iter().position(|order| order.id == Some(id))
    }

    fn current(&self, site: Site) -> Option<&Order> {
        self.0.iter().rfind(|order| order.site == site && order.has_begun)
    }

    /// A node has shown that it belongs to `lineage`.
    fn begin(&mut self, index: usize, lineage: &Lineage) {
        let (order, id) = (&self.0[index], lineage.id);
        if order.has_begun {
            return assert_eq!(order.replaces, lineage.replaces, "lineage {id} has two lists");
        }
        for (machine, disk) in &order.survivors {
            assert!(disk.mentions(id), "lineage {id} began before machine {machine} synced it");
        }
        // It may add still earlier runs of the same command.
        let is_unfinished = |id: &LineageId| {
            let earlier = self.position(*id).map(|index| &self.0[index]);
            earlier.is_some_and(|it| it.site == order.site && !it.survivors.is_empty())
        };
        assert!(
            order.replaces.is_subset(&lineage.replaces)
                && lineage.replaces.difference(&order.replaces).all(is_unfinished),
            "{lineage:?} was ordered to replace {:?}",
            order.replaces
        );
        self.0[index].replaces = lineage.replaces.clone();
        let order = &self.0[index];
        for other in self.0.iter().filter(|other| other.has_begun) {
            let is_shared = order.survivors.keys().any(|it| other.survivors.contains_key(it));
            assert!(
                !is_shared || order.replaces(other) || other.replaces(order),
                "a survivor accepted both {id} and {:?}",
                other.id
            );
        }
        self.0[index].has_begun = true;
    }
}

impl History {
    pub fn order_founding(&self, site: Site, founders: &[MachineId]) {
        self.0.lock().0.push(Order::new(site, founders.iter().copied().collect()));
    }

    pub fn order_recovery(
        &self,
        site: Site,
        id: LineageId,
        replaces: BTreeSet<LineageId>,
        survivors: &[Arc<Process>],
    ) {
        let order = Order::new(site, survivors.iter().map(|it| it.machine).collect());
        let survivors = survivors.iter().map(|it| (it.machine, it.disk.clone())).collect();
        self.0.lock().0.push(Order { id: Some(id), replaces, survivors, ..order });
    }

    /// An operator adds a node at `machine`, or moves one there.
    pub fn order_address(&self, site: Site, machine: MachineId) {
        let mut orders = self.0.lock();
        let order = orders.0.iter_mut().rfind(|order| order.site == site && order.has_begun);
        order.expect("the site has a cluster").machines.insert(machine);
    }

    /// A history of its own for old snapshots of the main site's lineage, on these machines.
    pub fn fork(&self, machines: &[MachineId]) -> Self {
        let replaces = self.0.lock().current(Site::Main).expect("it has begun").replaces.clone();
        let order =
            Order { replaces, ..Order::new(Site::Main, machines.iter().copied().collect()) };
        Self(Arc::new(Mutex::new(Orders(vec![order]))))
    }

    /// The folder of `machine` has run with such snapshots.
    pub fn allow_fencing(&self, machine: MachineId) {
        let mut orders = self.0.lock();
        orders.0.iter_mut().rfind(|it| it.has_begun).expect("it has begun").forked = Some(machine);
    }

    /// The site's newest lineage that any node has begun.
    pub fn lineage(&self, site: Site) -> Option<LineageId> {
        self.0.lock().current(site)?.id
    }

    /// Every lineage that was ordered for the site, whether or not it began.
    pub fn lineages(&self, site: Site) -> BTreeSet<LineageId> {
        self.0.lock().0.iter().filter(|it| it.site == site).filter_map(|it| it.id).collect()
    }

    pub fn has_replaced(&self, site: Site, id: LineageId) -> bool {
        self.0.lock().current(site).is_some_and(|order| order.replaces.contains(&id))
    }

    /// The machines that the site's last recovery named.
    pub fn survivors(&self, site: Site) -> Vec<MachineId> {
        self.0.lock().current(site).iter().flat_map(|it| it.survivors.keys().copied()).collect()
    }

    /// The newest map shown in the site's lineage. It is blank if there is none yet.
    pub fn newest(&self, site: Site) -> Map {
        self.0.lock().current(site).map(|order| order.maps.newest()).unwrap_or_default()
    }

    /// The newest map shown in each lineage that the site's has replaced.
    pub fn newest_of_replaced(&self, site: Site) -> Vec<Map> {
        let orders = self.0.lock();
        let is_replaced = |it: &&Order| orders.current(site).is_some_and(|own| own.replaces(it));
        orders.0.iter().filter(is_replaced).map(|it| it.maps.newest()).collect()
    }

    pub fn versions(&self) -> Versions {
        let version = |order: &Order| Some((order.id?, order.maps.newest().version()));
        Versions(self.0.lock().0.iter().filter_map(version).collect())
    }

    /// `map` is the process's first, and has been [shown](Self::show_map).
    pub fn register(&self, process: &Process, incarnation: Incarnation, map: &Map) {
        tally::count(Event::Registration);
        let id = lineage_of(map).id;
        self.check_address(process, Some(id), "registered");
        let mut orders = self.0.lock();
        let index = orders.position(id).expect("its map was shown");
        let is_new = orders.0[index].incarnations.insert(incarnation);
        assert!(is_new, "two processes were given incarnation {incarnation}");
    }

    /// Only a process at an address that an operator gave may take part in a lineage.
    pub fn check_address(&self, process: &Process, lineage: Option<LineageId>, deed: &str) {
        let orders = self.0.lock();
        let is_founding = |it: &Order| it.site == process.site && it.survivors.is_empty();
        let index = lineage.and_then(|id| orders.position(id));
        let index = index.or_else(|| orders.0.iter().position(is_founding));
        assert!(
            index.is_some_and(|index| orders.0[index].machines.contains(&process.machine)),
            "machine {} {deed} in lineage {lineage:?}, where no command put it",
            process.machine
        );
    }

    pub fn show_map(&self, process: &Process, map: &Map) {
        let (mut orders, lineage) = (self.0.lock(), lineage_of(map));
        let is_founding = |it: &Order| it.site == process.site && it.id.is_none();
        let index = orders.position(lineage.id).or_else(|| orders.0.iter().position(is_founding));
        let index = index.unwrap_or_else(|| panic!("no command made lineage {}", lineage.id));
        orders.0[index].id = Some(lineage.id);
        orders.begin(index, lineage);

        let order = &mut orders.0[index];
        let before = order.maps.newest();
        if !order.maps.insert(map) {
            return;
        }
        for member in map.members().filter(|it| it.state.is_alive()) {
            let machine = machine_at(&member.info.control_address);
            assert!(
                order.machines.contains(&machine),
                "map {} has a node on machine {machine}, where no command put it",
                map.version()
            );
        }
        // Only the leader's list of voters is as new as its map.
        if map.version() > before.version()
            && let Some(status) = process.control().map(|it| it.raft_status())
            && status.leader == Some(process.node)
        {
            for node in just_moved(&before, map).map(|it| it.info.id) {
                assert!(!status.voters.contains(&node), "node {node} was moved with its vote");
            }
        }
    }

    pub fn check_standing(&self, process: &Process) {
        let Some(standing) = &process.standing() else { return };
        assert!(
            process.site != Site::Outside
                || process.first_standing.get() != Some(&Standing::Blank)
                || *standing == Standing::Blank,
            "machine {} took a lineage without being admitted",
            process.machine
        );
        let mut orders = self.0.lock();
        let (Standing::Member(lineage) | Standing::Fenced { lineage, .. }) = standing else {
            return;
        };
        // A founding counts only from its first map, since an emptied disk can undo it until then.
        let index = orders.position(lineage.id).inspect(|&index| orders.begin(index, lineage));
        let has_forked = index.is_some_and(|own| orders.0[own].forked == Some(process.machine));
        if matches!(standing, Standing::Fenced { .. }) && !has_forked {
            assert!(
                index.is_some_and(|own| orders.0.iter().any(|it| it.fences(&orders.0[own]))),
                "machine {} was fenced, though no command replaced its lineage: {standing:?}",
                process.machine
            );
        }
    }
}

fn lineage_of(map: &Map) -> &Lineage {
    map.lineage().expect("a registered node's map has a lineage")
}
