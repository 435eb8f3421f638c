//! What a seed decides before its run starts.

use braidstream_log::Options;
use braidstream_node::Spools;
use braidstream_replication::{Millis, NodeId};
use strum::VariantArray;

use crate::aimed::AIMED_FAULTS;
use crate::clock_faults::{ClockTrouble, RightClocks};
use crate::dice::Dice;
use crate::faults::Fault;
use crate::hardware::Rates;
use crate::memory::FILLER_BYTES;
use crate::sickness::SICKNESSES;
use crate::sites::Sites;

const MOVES: &[Fault] = &[Fault::Shuffle, Fault::AddNode, Fault::RemoveNode, Fault::CancelMoves];
/// Mixes of faults that clients must not notice, except by being redirected.
const GENTLE_MIXES: [&[Fault]; 4] =
    [MOVES, &[Fault::SlowDisk], &[Fault::Kill, Fault::CleanStop], &[Fault::StreamViolation]];

/// These all have ten members or more. Of the others, one in a hundred has.
const LARGE_CLUSTER_SEEDS: std::ops::Range<u64> = 1_000_000_000..2_000_000_000;
/// These have many storms of freezes, on slow links and among wall clocks that differ (T3).
pub const FREEZE_SEEDS: std::ops::Range<u64> = 3_000_000_000..4_000_000_000;
/// Nearly all of these are about clocks. Of the others, one in five is.
const CLOCK_SEEDS: std::ops::Range<u64> = 5_000_000_000..6_000_000_000;
/// The limit of the nodes that are not meant to fill up. No table comes near it.
pub const MEMORY_LIMIT_BYTES: u64 = 1 << 40;

/// The one node that a gentle mix slows or stops.
pub const GENTLE_VICTIM: NodeId = 0;

#[derive(Clone, Debug)]
pub struct Shape {
    /// The nodes of the new cluster. One more stands by.
    pub members: usize,
    pub partitions: usize,
    pub copies: usize,
    /// These two are indexed by node id. The rates hold only while the faults run.
    pub rates: Vec<Rates>,
    pub memory_limits: Vec<u64>,
    /// If memory is small: what each node has in it beside its keys, as if for the indexes of large runs.
    pub ballast_bytes: Option<u64>,
    pub node: braidstream_node::Settings,
    pub controller: braidstream_cluster::Settings,
    /// Takes the number of partitions and a seed.
    pub store_options: fn(usize, u64) -> Options,
    /// Timeouts and faults are this many times shorter than in production.
    pub pace: Millis,
    /// What a connection holds before its sender has to wait.
    pub socket_bytes: usize,
    pub sites: Sites,
    /// On top of the distance between sites.
    pub network_delay: Millis,
    pub sync_delay: Millis,
    /// Between a shard and its node or its clients.
    pub queue_delay: Millis,
    pub quick_job_nanos: u64,
    pub slow_job_percent: u64,
    pub slow_job_time: Millis,
    pub spool_floor_bytes: u64,
    pub has_durable_tables: bool,
    /// See [`Self::has_runs`].
    pub prefers_deltas: bool,
    /// The cluster is at version 2 for the first half of the run, as during an upgrade.
    pub starts_upgrading: bool,
    /// Every node's `trust_boot_record`.
    pub trusts_boot_record: bool,
    pub control_delay: Millis,
    /// The chance that a control message is late, lost or repeated.
    pub control_trouble_percent: u64,

    pub is_gentle: bool,
    /// Nodes fill up, with no fault but moves. Only then is it bounded how far they pass their limits.
    pub is_filling: bool,
    /// The only fault, if there is one.
    pub sickness: Option<Fault>,
    /// A fault that is listed twice is drawn twice as often.
    pub faults: Vec<Fault>,
    pub clock_trouble: ClockTrouble,
    pub right_clocks: RightClocks,
    /// How many times the faults run and are healed. Other clocks go wrong each time.
    pub storms: usize,
    pub fault_gap: Millis,
    /// The chance that a change of the map draws a fault at once. A request has a fifth of it.
    pub ambush_percent: u64,
    pub request_gap: Millis,
    /// To each node.
    pub connections: usize,
    /// Some are about to wrap.
    pub first_sequence: u32,
    /// How long a client takes to read a large reply.
    pub read_delay: Millis,
    /// A node that is cut off from Raft gets only reads, which no pending write then holds back.
    pub only_reads_when_cut_off: bool,
    /// Some values are so large that a snapshot takes several chunks.
    pub has_large_values: bool,
    /// Half of the commands go to a hash whose fields expire, a list and a sorted set.
    pub has_collections: bool,
    /// Half of the requests go through one.
    pub has_gateway: bool,
    /// Most nodes have so little room for its sessions that they drop replies, or forget them.
    pub forgets_sessions: bool,
    /// A visit to a table sends its changes early, so some runs seldom make one.
    pub visit_percent: u64,
    pub duration: Millis,
}

impl Shape {
    pub fn spools(&self) -> Spools {
        Spools::in_memory(self.spool_floor_bytes)
    }

    pub fn settings_of(&self, node: NodeId) -> braidstream_node::Settings {
        let data_limit_bytes = self.memory_limits[node as usize];
        let memory_limit_bytes = match self.ballast_bytes {
            _ if self.has_durable_tables => data_limit_bytes,
            Some(_) => small_memory_bytes(self.partitions),
            None => MEMORY_LIMIT_BYTES,
        };
        braidstream_node::Settings { memory_limit_bytes, data_limit_bytes, ..self.node }
    }

    /// The memory limit that a node's sessions go by. Nodes differ, so that their copies do.
    pub fn limit_for_sessions(&self, node: NodeId) -> u64 {
        let limits = [3_000, 8_000, 1_500, MEMORY_LIMIT_BYTES];
        let limit = limits[(node as usize + self.connections) % limits.len()];
        if self.forgets_sessions { limit * self.partitions as u64 } else { MEMORY_LIMIT_BYTES }
    }

    pub fn has_memory_limits(&self) -> bool {
        self.memory_limits.iter().any(|&limit| limit < MEMORY_LIMIT_BYTES)
    }

    /// If not, images are plain snapshots and deltas, as an embedded application's are. Such a table
    /// cannot evict, so it needs room for all its keys.
    pub fn has_runs(&self) -> bool {
        !self.prefers_deltas || self.has_memory_limits() || self.ballast_bytes.is_some()
    }

    pub fn is_mild(&self) -> bool {
        self.is_gentle || self.is_filling || self.sickness.is_some()
    }

    /// Production's settings on quick machines, with no random faults or requests.
    pub fn production(members: usize, partitions: usize) -> Self {
        Self {
            right_clocks: RightClocks::Equal,
            members,
            partitions,
            copies: braidstream_cluster::COPIES,
            rates: vec![Rates::UNLIMITED; members + 1],
            memory_limits: vec![MEMORY_LIMIT_BYTES; members + 1],
            ballast_bytes: None,
            node: braidstream_node::Settings::default(),
            controller: braidstream_cluster::Settings::default(),
            store_options: Options::new,
            pace: 1,
            socket_bytes: 1 << 20,
            sites: Sites::One,
            network_delay: 1,
            sync_delay: 1,
            queue_delay: 0,
            quick_job_nanos: 1_000,
            slow_job_percent: 0,
            slow_job_time: 0,
            spool_floor_bytes: 8 << 20,
            has_durable_tables: false,
            prefers_deltas: false,
            starts_upgrading: false,
            trusts_boot_record: false,
            control_delay: 4,
            control_trouble_percent: 0,
            is_gentle: false,
            is_filling: false,
            sickness: None,
            faults: Vec::new(),
            clock_trouble: ClockTrouble::Anything,
            storms: 0,
            fault_gap: 0,
            ambush_percent: 0,
            request_gap: 0,
            connections: 1,
            first_sequence: 0,
            read_delay: 0,
            only_reads_when_cut_off: false,
            has_large_values: false,
            has_collections: false,
            has_gateway: false,
            forgets_sessions: false,
            visit_percent: 0,
            duration: 0,
        }
    }

    pub fn draw(seed: u64, dice: &mut Dice) -> Self {
        let only_freezes = FREEZE_SEEDS.contains(&seed);
        let is_gentle = !only_freezes && dice.percent(8);
        let may_be_mild = !only_freezes && !is_gentle;
        let sickness = (may_be_mild && dice.percent(5)).then(|| dice.pick(&SICKNESSES));
        let is_filling = may_be_mild && sickness.is_none() && dice.percent(4);
        // These have production's timeouts, and no trouble but their faults.
        let is_mild = is_gentle || is_filling || sickness.is_some();
        let pace = if is_mild { 1 } else { dice.pick(&[1, 2, 4, 4]) };
        // Long runs go through more epochs than a copy remembers.
        let is_long = !is_mild && !only_freezes && dice.percent(3);
        let mut faults = match () {
            _ if is_gentle => dice.pick(&GENTLE_MIXES).to_vec(),
            _ if is_filling => MOVES.to_vec(),
            _ => draw_faults(dice),
        };
        if is_long {
            faults.extend([Fault::FalseSuspicion; 8]);
        }
        let mut clock_trouble = ClockTrouble::draw(dice);
        let is_about_clocks =
            !is_mild && !is_long && (dice.percent(25) || CLOCK_SEEDS.contains(&seed));
        if is_about_clocks {
            let repeats = 1 + faults.len() / 8;
            faults.extend(clock_trouble.faults().repeat(repeats));
        }
        let right_clocks = match () {
            _ if only_freezes => dice.pick(&RightClocks::THAT_DIFFER),
            _ if is_about_clocks => RightClocks::draw(dice),
            _ => RightClocks::Equal,
        };
        let only_clocks_fail = only_freezes || matches!(right_clocks, RightClocks::FarApart(_));
        if only_clocks_fail {
            (clock_trouble, faults) =
                (ClockTrouble::Minority, RightClocks::FAULTS_FAR_APART.to_vec());
        }
        let members = draw_members(seed, dice);
        if members > 9 && !is_mild && !only_clocks_fail {
            faults.extend([Fault::HalfCutOff].repeat(1 + faults.len() / 8));
        }
        let copies = if members >= 5 { dice.pick(&[3, 5]) } else { 3 };
        let has_memory_limits = is_filling || (!is_mild && dice.percent(6));
        let partitions = match has_memory_limits || members > 9 {
            true => dice.pick(&[4, 8, members]),
            false => dice.pick(&[1, 1, 1, 2, 2, 3, 4, 5, 8]),
        };
        let has_large_values = !is_mild && !has_memory_limits && dice.percent(3);
        let mut rates = vec![Rates::UNLIMITED; members + 1];
        if !is_mild && !matches!(right_clocks, RightClocks::FarApart(_)) && dice.percent(20) {
            // About what an active moves, so that the lowest rate is often too little.
            let lowest = if has_large_values { 100_000 } else { 500 * members as u64 };
            rates.fill_with(|| Rates::draw(dice, lowest));
        }
        let mut memory_limits = vec![MEMORY_LIMIT_BYTES; members + 1];
        if has_memory_limits {
            memory_limits
                .fill_with(|| draw_memory_limit(dice, partitions, partitions * copies / members));
        }
        Self {
            members,
            partitions,
            copies,
            rates,
            memory_limits,
            node: braidstream_node::Settings {
                // No cluster here is large and busy enough to share its rounds by itself.
                shares_rounds_from: if seed % 3 == 1 { 0 } else { usize::MAX },
                ..draw_node_settings(dice, pace, is_mild, is_filling)
            },
            controller: draw_controller_settings(dice, pace, sickness),
            has_gateway: seed % 5 == 4 && !is_mild && !has_memory_limits && !only_freezes,
            forgets_sessions: seed / 5 % 2 == 1,
            store_options: Options::tiny,
            pace,
            socket_bytes: dice.pick(&[64, 512, 64 << 10]),
            sites: Sites::One,
            network_delay: match only_freezes {
                true => 30,
                false => dice.pick(&[1, 3, 8, if is_mild { 8 } else { 30 }]),
            },
            sync_delay: dice.pick(&[1, 4, 15, if is_mild { 15 } else { 50 }]),
            queue_delay: dice.pick(&[0, 1, 1, 5, if is_mild { 5 } else { 20 }]),
            quick_job_nanos: dice.pick(&[1_000, 600_000]),
            slow_job_percent: dice.pick(&[0, 2, 10]),
            slow_job_time: dice.pick(&[5, 20, if is_mild { 20 } else { 150 / pace }]),
            spool_floor_bytes: dice.pick(&[0, 0, 100, 1 << 20]),
            has_durable_tables: dice.percent(25),
            prefers_deltas: !is_mild && seed % 4 == 3,
            starts_upgrading: !is_mild && !has_memory_limits && seed % 16 == 10,
            trusts_boot_record: seed.is_multiple_of(2),
            control_delay: dice.pick(&[1, 4, 15]),
            control_trouble_percent: if is_mild { 0 } else { dice.pick(&[0, 2, 10, 25]) },
            is_gentle,
            is_filling,
            sickness,
            faults,
            clock_trouble,
            right_clocks,
            storms: match () {
                _ if only_freezes => 8,
                _ if is_about_clocks => dice.pick(&[1, 1, 2, 3]),
                _ => 1,
            },
            fault_gap: if is_mild { 1_500 } else { dice.pick(&[150, 400, 1_000]) / pace },
            ambush_percent: if is_mild { 0 } else { dice.pick(&[0, 10, 30]) },
            request_gap: dice.pick(&[20, 60, 150]) / pace,
            connections: dice.pick(&[1, 2, 5]),
            first_sequence: dice.pick(&[0, 0, u32::MAX - 100]),
            read_delay: dice.pick(&[5, if is_mild { 20 } else { 400 / pace }]),
            only_reads_when_cut_off: dice.percent(50),
            has_large_values,
            has_collections: !is_mild && !has_memory_limits && seed % 3 == 1,
            visit_percent: dice.pick(&[100, 2]),
            duration: if is_long { 50_000 } else { 8_000 } / pace,
            ballast_bytes: (!is_mild
                && !has_memory_limits
                && !has_large_values
                && dice.percent(50))
            .then(|| draw_ballast(dice, partitions)),
        }
    }
}

/// A run's cost grows with the square of this, so large clusters are rare.
fn draw_members(seed: u64, dice: &mut Dice) -> usize {
    match if LARGE_CLUSTER_SEEDS.contains(&seed) { 0 } else { dice.up_to(99) } {
        0 => dice.pick(&[10, 11, 12, 16]),
        1..6 => dice.pick(&[7, 7, 8, 9]),
        _ => dice.pick(&[3, 3, 4, 4, 5, 5, 6]),
    }
}

/// Its block cache has room for a block or two, and three sixteenths of it for all the keys.
fn small_memory_bytes(partitions: usize) -> u64 {
    4_096 * partitions as u64
}

/// A few keys then take a node to where it evicts some, evicts all, hurries checkpoints or holds snapshots.
fn draw_ballast(dice: &mut Dice, partitions: usize) -> u64 {
    small_memory_bytes(partitions) / 16 * dice.pick(&[8, 10, 11, 11, 13]) - dice.pick(&[1, 150])
}

/// The small keys always fit. The large values, about one for each copy, may not.
fn draw_memory_limit(dice: &mut Dice, partitions: usize, copies_held: usize) -> u64 {
    let small_keys = 300 * partitions;
    let large_values = copies_held * FILLER_BYTES * dice.pick(&[25, 50, 100, 400]) / 100;
    (small_keys + large_values) as u64
}

/// Leaving most faults out lets the rest meet in ways that the full mix would crowd out.
fn draw_faults(dice: &mut Dice) -> Vec<Fault> {
    let share_percent = dice.pick(&[15, 30, 60]);
    let mut kinds = Fault::VARIANTS.to_vec();
    // That one is only for large clusters.
    kinds.retain(|&it| it != Fault::HalfCutOff);
    let mut faults = vec![dice.pick(&kinds)];
    for fault in kinds {
        if dice.percent(share_percent) {
            faults.extend(std::iter::repeat_n(fault, dice.pick(&[1, 1, 3])));
        }
    }
    // Each of these needs another to have much effect.
    if dice.percent(20) {
        faults.extend([MOVES; 2].concat());
    }
    // These need a working partition to aim at, which a crowd of other faults seldom leaves.
    if dice.percent(10) {
        faults.extend(AIMED_FAULTS.repeat(1 + faults.len() / 4));
    }
    faults
}

fn draw_node_settings(
    dice: &mut Dice,
    pace: Millis,
    is_mild: bool,
    is_filling: bool,
) -> braidstream_node::Settings {
    let usual = braidstream_node::Settings::default();
    let mut replication = usual.replication;
    replication.link_window_bytes = dice.pick(&[256, 2 << 10, 1 << 20]);
    replication.stream_window_bytes = dice.pick(&[64, 512, 256 << 10]);
    replication.catch_up_window_bytes = dice.pick(&[32, 512, 128 << 10]);
    replication.batch_bytes = dice.pick(&[8, 64, 4 << 10]);
    replication.frame_bytes = dice.pick(&[64, 512, 64 << 10]);
    replication.first_burst_bytes = replication.link_window_bytes;
    replication.retained_bytes = dice.pick(&[32, 256, 2 << 10, 1 << 20]);
    if !is_mild && dice.percent(20) {
        replication.journal_backlog_bytes = 300;
    }
    if is_filling {
        // Through tiny windows a replica would hear of large values too late to say that it is full.
        replication = braidstream_replication::Settings {
            retained_bytes: replication.retained_bytes,
            ..usual.replication
        };
    }
    replication.notice_delay = dice.pick(&[2, 25]);
    replication.heartbeat_interval /= pace;
    replication.silence_limit /= pace;
    replication.stall_limit = dice.pick(&[1_500, 10_000]) / pace;
    replication.pause_limit /= pace;
    let haste = if is_mild { 1 } else { pace * dice.pick(&[1, 3, 10]) };
    let mut shrunk = |sizes: &[u64], usual| match !is_mild && dice.percent(30) {
        true => dice.pick(sizes),
        false => usual,
    };
    // It is part of the bound on memory, which must be in proportion to the data to mean anything.
    let table_backlog_bytes =
        if is_filling { 500 } else { shrunk(&[200, 2 << 10], usual.table_backlog_bytes) };
    braidstream_node::Settings {
        replication,
        table_backlog_bytes,
        write_budget_bytes: usual.write_budget_bytes / usual.table_backlog_bytes
            * table_backlog_bytes,
        backlog_bytes: shrunk(&[1 << 10, 8 << 10], usual.backlog_bytes),
        large_reply_bytes: shrunk(&[0, 8], usual.large_reply_bytes as u64) as usize,
        client_reply_bytes: dice.pick(&[16, 200, usual.client_reply_bytes]),
        shards: dice.pick(&[1, 1, 2, 3]),
        stuck_after: usual.stuck_after / pace,
        unresponsive_after: usual.unresponsive_after / pace,
        gone_after: usual.gone_after / pace,
        vitals_interval: usual.vitals_interval / pace,
        apply_delay: dice.pick(&[0, 2, 20]),
        hold_limit: usual.hold_limit / haste,
        answer_limit: usual.answer_limit / haste,
        tombstone_age: dice.pick(&[50, 500, 30_000]),
        run_snapshot_bytes: if is_mild { usual.run_snapshot_bytes } else { 0 },
        ..usual
    }
}

fn draw_controller_settings(
    dice: &mut Dice,
    pace: Millis,
    sickness: Option<Fault>,
) -> braidstream_cluster::Settings {
    let usual = braidstream_cluster::Settings::default();
    braidstream_cluster::Settings {
        heartbeat_interval: usual.heartbeat_interval / pace,
        silence_timeout: usual.silence_timeout / pace,
        unlinked_timeout: usual.unlinked_timeout / pace,
        answer_grace: dice.pick(&[0, usual.answer_grace]),
        preferred_grace: usual.preferred_grace / pace,
        cut_off_timeout: usual.cut_off_timeout / pace,
        replacement_damping: usual.replacement_damping / pace,
        handover_timeout: usual.handover_timeout / pace,
        relief_timeout: usual.relief_timeout / pace,
        handover_damping: dice.pick(&[20, 100]) / pace,
        return_delay: dice.pick(&[20, 80]) / pace,
        catch_up_cooldown: 20 / pace,
        recovery_time: if sickness.is_some() { usual.recovery_time } else { 500 / pace },
        stop_timeout: 2_000 / pace,
        rebuild_delay: match sickness {
            Some(Fault::CrashLoop) => 1_000,
            Some(_) => usual.rebuild_delay,
            None => dice.pick(&[1_000 / pace, usual.rebuild_delay, usual.rebuild_delay]),
        },
        proposal_timeout: usual.proposal_timeout / pace,
        moves_per_node: dice.pick(&[1, 16]),
        ..usual
    }
}
