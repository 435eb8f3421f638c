//! A model of Raft's elections and commits, run with the real [`Recovery`] and [`Tally`].
//!
//! Node 0 leads, and has appended an entry that nobody else has yet. From there the checker tries
//! every order of calls, campaigns and restarts within [`Bounds`]. Any call may be lost, and one
//! reply at a time may be held up. It leaves out changes of the voters, and late requests from a
//! process that has died.

mod checks;

use std::collections::BTreeSet;

use braidstream_replication::NodeId;
use stateright::{Model, Property};

use super::tally::Ticket;
use super::{DurableState, Recovery, Run, Runs, Tally, Verdict};

/// A term and a candidate.
type Ballot = (u8, u8);
/// The ballot under which each entry was appended.
type Log = Vec<Ballot>;
type LogId = (Ballot, u8);

const FIRST_BALLOT: Ballot = (1, 0);
const KEEPS_ENTRIES: &str = "every later leader has each committed entry";
const ONE_WINNER: &str = "no ballot is won twice";
const RECOVERS: &str = "the voter that forgot helps a new leader commit";

#[derive(Clone, Copy, Debug)]
struct Bounds {
    voters: u8,
    /// The nodes that may campaign, and how often they may in all.
    candidates: &'static [u8],
    campaigns: u8,
    /// The node that may restart once with one of these disks.
    forgetter: u8,
    disks: &'static [Disk],
    /// The nodes that may restart once with their disk intact.
    restarters: &'static [u8],
    holds_replies: bool,
    /// The forgetter's earlier process goes on, and any call may reach either.
    keeps_old_process: bool,
    /// The node that may lose its disk once the forgetter has caught up.
    emptied_next: Option<u8>,
}

/// A part of the rule, to leave out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Part {
    Everything,
    PromiseHighestBallot,
    VoteOnlyForNewLogs,
    CampaignOnlyWithNewLog,
    RecordAnsweredRuns,
    SyncRuns,
    ReplacedRunGivesNoReply,
    ReplacedRunCountsNoReply,
    AbandonFormingMajority,
    DropEarlierReplies,
    RepeatRoundAfterNews,
    ReplacedRunAnswersBlank,
    ReplacedRunIsNoLastResort,
}

struct Group {
    bounds: Bounds,
    without: Option<Part>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role {
    Recovery,
    Follower,
    /// With the set of nodes that have voted, or that have acknowledged the whole log.
    Candidate(u8),
    Leader(u8),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Voter {
    /// Also its index among the voters, unless it is an earlier process that goes on.
    node: u8,
    promised: Ballot,
    log: Log,
    role: Role,
    recovery: Option<Recovery<Ballot, LogId>>,
    /// `None` for a node's first.
    own_run: Option<Run>,
    runs: Runs,
    tally: Tally<Ballot>,
}

impl Voter {
    fn is_replaced(&self) -> bool {
        self.runs.get(self.node.into()) > self.own_run
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Reply {
    from: u8,
    to: u8,
    ballot: Ballot,
    is_vote: bool,
    ticket: Ticket,
    runs: Runs,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    voters: Vec<Voter>,
    held: Option<Reply>,
    campaigns: u8,
    restarted: u8,
    won: Vec<(Ballot, Log)>,
    committed: BTreeSet<LogId>,
    has_recovered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    Intact,
    Old,
    Empty,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Campaign(u8),
    Call { from: u8, to: u8, hold_reply: bool },
    ReleaseReply,
    Restart(u8, Disk),
    Hear { asker: u8, asked: u8 },
}

fn last_id(log: &Log) -> LogId {
    (log.last().copied().unwrap_or_default(), log.len() as u8)
}

impl Group {
    fn has(&self, part: Part) -> bool {
        self.without != Some(part) && self.without != Some(Part::Everything)
    }

    fn is_majority(&self, nodes: u8) -> bool {
        nodes.count_ones() * 2 > self.bounds.voters.into()
    }

    fn durable_state(&self, voter: &Voter) -> DurableState<Ballot, LogId> {
        let is_replaced = voter.is_replaced() && self.has(Part::ReplacedRunAnswersBlank);
        DurableState {
            committed: None,
            promised: voter.promised,
            last_log: last_id(&voter.log),
            voter_sets: vec![(0..NodeId::from(self.bounds.voters)).collect()],
            is_blank: voter.log.is_empty() || is_replaced,
            is_outbid: is_replaced && self.has(Part::ReplacedRunIsNoLastResort),
        }
    }

    fn allows(&self, voter: &Voter, log: &Log, part: Part) -> bool {
        !self.has(part) || voter.recovery.as_ref().is_none_or(|heard| heard.allows(last_id(log)))
    }

    fn campaign(&self, state: &mut State, id: u8) -> Option<()> {
        let voter = &mut state.voters[usize::from(id)];
        self.allows(voter, &voter.log, Part::CampaignOnlyWithNewLog).then_some(())?;
        voter.promised = (voter.promised.0 + 1, voter.node);
        voter.role = Role::Candidate(1 << voter.node);
        state.campaigns += 1;
        Some(())
    }

    /// Delivers a request. A refusal changes nothing that matters, and is left out.
    fn call(&self, state: &mut State, from: u8, to: u8) -> Option<Reply> {
        let Voter { promised: ballot, log, role, tally, runs, .. } =
            &state.voters[usize::from(from)];
        let (ballot, log, ticket, runs) = (*ballot, log.clone(), tally.ticket(), runs.clone());
        let is_vote = matches!(role, Role::Candidate(_));
        let callee = &mut state.voters[usize::from(to)];
        callee.runs.merge(&runs);
        let is_log_new_enough = last_id(&log) >= last_id(&callee.log)
            && self.allows(callee, &log, Part::VoteOnlyForNewLogs);
        if callee.role == Role::Recovery
            || callee.is_replaced() && self.has(Part::ReplacedRunGivesNoReply)
            || ballot < callee.promised
            || is_vote && !is_log_new_enough
        {
            return None;
        }
        (callee.promised, callee.role) = (ballot, Role::Follower);
        if !is_vote {
            callee.log = log;
        }
        Some(Reply {
            from: callee.node,
            to: from,
            ballot,
            is_vote,
            ticket,
            runs: callee.runs.clone(),
        })
    }

    fn count(&self, state: &mut State, reply: Reply) {
        let voter = &mut state.voters[usize::from(reply.to)];
        let (Role::Candidate(nodes) | Role::Leader(nodes)) = voter.role else { return };
        let is_candidate = voter.role == Role::Candidate(nodes);
        if voter.promised != reply.ballot || is_candidate != reply.is_vote {
            return;
        }
        let forming = voter.log.len() as u64 + u64::from(is_candidate);
        let is_settled = self.is_majority(nodes) || !self.has(Part::AbandonFormingMajority);
        voter.runs.merge(&reply.runs);
        if voter.is_replaced() && self.has(Part::ReplacedRunCountsNoReply) {
            return;
        }
        voter.tally.meet(&reply.runs, if is_settled { forming } else { forming - 1 });
        let ticket =
            if self.has(Part::DropEarlierReplies) { reply.ticket } else { voter.tally.ticket() };
        if voter.tally.judge(reply.ballot, ticket, forming) != Verdict::Count {
            return;
        }
        let nodes = nodes | 1 << reply.from;
        voter.role = if is_candidate { Role::Candidate(nodes) } else { Role::Leader(nodes) };
        if self.is_majority(nodes) && is_candidate {
            voter.log.push(reply.ballot);
            voter.role = Role::Leader(1 << voter.node);
            state.won.push((reply.ballot, voter.log.clone()));
        } else if self.is_majority(nodes) {
            state.committed.insert(last_id(&voter.log));
            let restarted_helpers = nodes & state.restarted & 1 << self.bounds.forgetter;
            state.has_recovered |= reply.ballot > FIRST_BALLOT && restarted_helpers != 0;
        }
    }

    fn restart(&self, state: &mut State, id: u8, disk: Disk) {
        state.restarted |= 1 << id;
        state.held.take_if(|reply| reply.to == id);
        if self.bounds.keeps_old_process && id == self.bounds.forgetter {
            state.voters.push(state.voters[usize::from(id)].clone());
        }
        let voter = &mut state.voters[usize::from(id)];
        match disk {
            Disk::Intact => {}
            Disk::Old => (voter.promised, voter.log) = (FIRST_BALLOT, vec![FIRST_BALLOT]),
            Disk::Empty => (voter.promised, voter.log) = (Ballot::default(), Vec::new()),
        }
        // A recovery only ever forbids, so skipping that of an intact disk hides no violation.
        let is_heard = self.has(Part::Everything) && disk != Disk::Intact;
        voter.role = if is_heard { Role::Recovery } else { Role::Follower };
        voter.recovery = is_heard.then(|| Recovery::new(id.into(), self.durable_state(voter)));
        if disk != Disk::Intact || !self.has(Part::SyncRuns) {
            voter.runs = Runs::default();
        }
        if is_heard {
            let run = Run::after(None, 0);
            (voter.own_run, voter.runs) = (Some(run), Runs::of(id.into(), run));
        }
        voter.tally = Tally::new();
    }

    /// Tells `voter` of `runs`, and returns whether its recovery therefore starts over.
    fn repeats_round_for(&self, voter: &mut Voter, runs: &Runs) -> bool {
        let is_news = !voter.runs.covers(runs);
        voter.runs.merge(runs);
        let repeats =
            is_news && voter.role == Role::Recovery && self.has(Part::RepeatRoundAfterNews);
        if repeats {
            voter.recovery = Some(Recovery::new(voter.node.into(), self.durable_state(voter)));
        }
        repeats
    }

    fn hear(&self, state: &mut State, asker: u8, asked: u8) -> Option<()> {
        let runs = state.voters[usize::from(asker)].runs.clone();
        let witness = &mut state.voters[usize::from(asked)];
        if self.has(Part::RecordAnsweredRuns) {
            self.repeats_round_for(witness, &runs);
        }
        let (from, answer, news) =
            (witness.node, self.durable_state(witness), witness.runs.clone());
        let voter = &mut state.voters[usize::from(asker)];
        if self.repeats_round_for(voter, &news) {
            return Some(());
        }
        let recovery = voter.recovery.as_mut()?;
        recovery.hear(from.into(), answer);
        if let Some(ballot) = recovery.ballot_to_promise().filter(|_| voter.role == Role::Recovery)
        {
            voter.role = Role::Follower;
            if self.has(Part::PromiseHighestBallot) {
                voter.promised = ballot;
            }
        }
        Some(())
    }

    fn has_forgetter_caught_up(&self, state: &State) -> bool {
        let Voter { role, recovery, log, .. } = &state.voters[usize::from(self.bounds.forgetter)];
        *role != Role::Recovery && recovery.as_ref().is_some_and(|it| it.allows(last_id(log)))
    }

    fn calls(&self, state: &State, from: u8, actions: &mut Vec<Action>) {
        let voter = &state.voters[usize::from(from)];
        let (Role::Candidate(nodes) | Role::Leader(nodes)) = voter.role else { return };
        for (to, _) in (0..).zip(&state.voters).filter(|(_, it)| nodes & 1 << it.node == 0) {
            actions.push(Action::Call { from, to, hold_reply: false });
            // Only a reply from a process that may yet die is worth holding.
            let may_die = to == self.bounds.forgetter && state.restarted & 1 << to == 0;
            if self.bounds.holds_replies && state.held.is_none() && may_die {
                actions.push(Action::Call { from, to, hold_reply: true });
            }
        }
    }
}

impl Model for Group {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let follower = |node| Voter {
            node,
            promised: FIRST_BALLOT,
            log: vec![FIRST_BALLOT],
            role: Role::Follower,
            recovery: None,
            own_run: None,
            runs: Runs::default(),
            tally: Tally::new(),
        };
        let mut voters = Vec::from_iter((0..self.bounds.voters).map(follower));
        voters[0].log.push(FIRST_BALLOT);
        voters[0].role = Role::Leader(1);
        vec![State {
            won: vec![(FIRST_BALLOT, voters[0].log.clone())],
            committed: [(FIRST_BALLOT, 1)].into(),
            voters,
            held: None,
            campaigns: 0,
            restarted: 0,
            has_recovered: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let Bounds { candidates, campaigns, forgetter, restarters, .. } = self.bounds;
        actions.extend(state.held.as_ref().map(|_| Action::ReleaseReply));
        for (id, voter) in (0..).zip(&state.voters) {
            self.calls(state, id, actions);
            let may_campaign = candidates.contains(&voter.node) && state.campaigns < campaigns;
            if may_campaign && voter.role != Role::Recovery {
                actions.push(Action::Campaign(id));
            }
            if voter.recovery.is_some() {
                let others = (0..).zip(&state.voters).filter(|(_, it)| it.node != voter.node);
                actions.extend(others.map(|(asked, _)| Action::Hear { asker: id, asked }));
            } else if state.restarted & 1 << id != 0 {
                continue;
            } else if id == forgetter {
                actions.extend(self.bounds.disks.iter().map(|&disk| Action::Restart(id, disk)));
            } else if restarters.contains(&id) {
                actions.push(Action::Restart(id, Disk::Intact));
            } else if self.bounds.emptied_next == Some(id) && self.has_forgetter_caught_up(state) {
                actions.push(Action::Restart(id, Disk::Empty));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Campaign(id) => self.campaign(&mut next, id)?,
            Action::Call { from, to, hold_reply } => match self.call(&mut next, from, to)? {
                reply if hold_reply => next.held = Some(reply),
                reply => self.count(&mut next, reply),
            },
            Action::ReleaseReply => next.held.take().map(|reply| self.count(&mut next, reply))?,
            Action::Restart(id, disk) => self.restart(&mut next, id, disk),
            Action::Hear { asker, asked } => self.hear(&mut next, asker, asked)?,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEEPS_ENTRIES, |_, state: &State| {
                state.committed.iter().all(|&(ballot, index)| {
                    let mut later = state.won.iter().filter(|(won, _)| *won > ballot);
                    later.all(|(_, log)| log.get(usize::from(index) - 1) == Some(&ballot))
                })
            }),
            Property::always(ONE_WINNER, |_, state: &State| {
                let ballots: BTreeSet<_> = state.won.iter().map(|(ballot, _)| ballot).collect();
                ballots.len() == state.won.len()
            }),
            Property::sometimes(RECOVERS, |_, state: &State| state.has_recovered),
        ]
    }
}
