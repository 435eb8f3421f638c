//! Rules N2 and N3: what follows when two processes have introduced themselves.
//!
//! The functions are pure, and both ends of a connection run them on the same two introductions.
//! They go by lineages and recorded addresses, which only an operator's commands change.

#[cfg(test)]
mod tests;

use braidstream_cluster::{Lineage, LineageId};
use braidstream_replication::NodeId;

use crate::handshake::{Denial, Introduction};
use crate::roster::Roster;
use crate::standing::Standing::{Blank, Fenced, Founding, Member, Prepared};
use crate::types::era_of;

/// The folder of an old snapshot may be fenced by this lineage. 0.7.0 made it up, to stop nodes of
/// 0.6.0 at the addresses that their cluster had left.
const MOVED_ON: LineageId = LineageId(u64::MAX);

/// What a meeting changes for this process, whether or not the two admit each other.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Consequence {
    /// It is fenced by this lineage, or with `None` because of a release without lineages.
    Fence(Option<Lineage>),
    /// It is fenced because it has served with old snapshots.
    Forked,
    /// It has not served with old snapshots, but may have voted with them.
    Rewind,
    /// The lineage that it has prepared has begun on the peer, so every survivor has synced it.
    Begin(LineageId),
    Removed,
    /// It has registered, and an operator has since moved its node elsewhere.
    Moved,
    /// A newer process has registered as its node. Only a peer's map can tell that.
    Superseded,
    /// Another process has claimed its vote (F5).
    Outbid,
}

/// Whether the two may exchange votes, entries and maps. Either both ends agree to that, or neither.
pub fn admission(own: &Introduction, peer: &Introduction) -> Result<(), Denial> {
    if peer.application != own.application {
        let (theirs, own) = (peer.application.clone(), own.application.clone());
        return Err(Denial::OtherApplication { theirs, own });
    }
    if let Some(end) = [peer, own].into_iter().find(|end| end.standing.is_suspended()) {
        return Err(Denial::Suspended(end.id()));
    }
    if !may_share_log(own, peer) {
        return Err(Denial::OtherLineage);
    }
    for (end, other) in [(own, peer), (peer, own)] {
        if must_rewind(end, other) {
            return Err(Denial::Rewinding(end.id()));
        }
        // A later log that lacks a committed entry could win an election, and erase that entry.
        let could_win =
            knows_more_departures(other, end) && end.roster.log_id >= other.roster.log_id;
        if could_win || has_forked(end, other) {
            return Err(Denial::Forked(end.id()));
        }
    }
    check_place(own, peer)?;
    check_place(peer, own)?;
    let heard = own.heard_departures.max(peer.heard_departures);
    if own.roster.departures.max(peer.roster.departures) < heard {
        return Err(Denial::BothBehind);
    }
    if peer.id() == own.id() {
        let address = own.info.control_address.clone();
        return Err(Denial::NameInUse { node: own.id(), address });
    }
    Ok(())
}

fn may_share_log(own: &Introduction, peer: &Introduction) -> bool {
    // A takeover of an earlier release began a new log, but kept the founding's id.
    let eras = own.roster.log_id.map(era_of).zip(peer.roster.log_id.map(era_of));
    let lineages_agree = match (&own.standing, &peer.standing) {
        (Member(own), Member(theirs)) => own.shares_log_with(theirs),
        (Member(lineage), Founding(id)) | (Founding(id), Member(lineage)) => lineage.id == *id,
        _ => true,
    };
    lineages_agree && eras.is_none_or(|(own, theirs)| own == theirs)
}

/// The newer of the two rosters must have `end` at its configured addresses.
fn check_place(end: &Introduction, other: &Introduction) -> Result<(), Denial> {
    let (node, rosters) = (end.id(), [&end.roster, &other.roster]);
    // A removed node's key must not get back in by claiming a newer roster.
    if rosters.iter().any(|it| it.removed.contains(&node) || it.given_up.contains(&node)) {
        return Err(Denial::Removed(node));
    }
    if end.has_run_elsewhere {
        return Err(Denial::RanElsewhere(node));
    }
    let newest = end.roster.date().max(other.roster.date());
    let Some(roster) = rosters.iter().find(|it| it.date() == newest && !it.has(&end.info)) else {
        return Ok(());
    };
    Err(match roster.members.get(&node) {
        Some(member) => Denial::Misplaced { node, recorded: member.client_address.clone() },
        None => Denial::NotAMember(node),
    })
}

/// Whether `one` knows of a committed move or removal that `other` has missed. Then its roster is the
/// cluster's, even if old snapshots have elected a leader and given theirs a later date.
pub fn knows_more_departures(one: &Introduction, other: &Introduction) -> bool {
    matches!((&one.standing, &other.standing), (Member(a), Member(b)) if a.id == b.id)
        && one.roster.committed_departures > other.roster.departures
        && !other.roster.removed.contains(&one.id())
        && !other.roster.given_up.contains(&one.id())
}

/// Whether `end` has seen something committed that the cluster of `other` never did. Only a leader
/// among old snapshots can have done that, and the data of `end` may have that side's writes.
///
/// A process that was superseded while it was cut off looks the same, and its folder is of no more use.
fn has_forked(end: &Introduction, other: &Introduction) -> bool {
    let is_later = end.roster.is_committed && end.roster.log_id >= other.roster.log_id;
    let registered = other.roster.registered.get(&end.id());
    let is_unknown = end.incarnation != 0 && registered.is_some_and(|&run| run != end.run);
    let Roster { registrations, committed_departures, .. } = &*other.roster;
    let is_disowned =
        end.provenance.is_some_and(|it| registrations.disown(&it, *committed_departures));
    knows_more_departures(other, end) && (is_later || is_unknown || is_disowned)
}

/// A voter takes entries and runs before any process registers, so those leave no provenance.
fn must_rewind(end: &Introduction, other: &Introduction) -> bool {
    end.has_unaccounted_runs
        && end.incarnation == 0
        && knows_more_departures(other, end)
        && other.roster.has(&end.info)
        && !has_forked(end, other)
}

pub fn consequence(own: &Introduction, peer: &Introduction) -> Option<Consequence> {
    // A removed node's key must not be able to stop a cluster.
    if peer.application != own.application || own.roster.removed.contains(&peer.id()) {
        return None;
    }
    // Nor may a drill, which has its original's lineage until `recover --copy` has run.
    if !peer.roster.has(&peer.info) {
        return None;
    }
    match (&own.standing, &peer.standing) {
        (Prepared { next }, Member(theirs)) if theirs.id == *next => {
            Some(Consequence::Begin(*next))
        }
        (Member(lineage), _) => match fencer(own.id(), lineage, peer) {
            Some(by) => Some(Consequence::Fence(Some(by.clone()))),
            None if must_rewind(own, peer) => Some(Consequence::Rewind),
            None => abandonment(lineage, own, peer).or_else(|| dismissal(lineage, own, peer)),
        },
        // From then on `recover` knows that another lineage may be serving.
        (Fenced { lineage, by: None }, _) => {
            fencer(own.id(), lineage, peer).map(|by| Consequence::Fence(Some(by.clone())))
        }
        _ => None,
    }
}

/// The lineage that fences `own`, if `peer` knows of one.
fn fencer<'a>(node: NodeId, own: &Lineage, peer: &'a Introduction) -> Option<&'a Lineage> {
    let fences = |other: &Lineage| other.has_replaced(own) || other.conflicts_with(own);
    match &peer.standing {
        // It stands for the cluster itself, which it must not fence.
        Member(by) | Fenced { by: Some(by), .. } if by.id == MOVED_ON => None,
        // The peer believes nothing that a removed node says, so it is that node which must stop.
        Member(theirs) if peer.roster.removed.contains(&node) && own.has_replaced(theirs) => {
            Some(theirs)
        }
        Member(theirs) => fences(theirs).then_some(theirs),
        Fenced { lineage: theirs, by: Some(by) } => {
            if by.has_replaced(own) || theirs.id == own.id {
                return Some(by);
            }
            // A conflict counts only at first hand, since the operator may have wiped the nodes
            // of `by`. And a lineage that was replaced is no longer anybody's rival.
            (fences(theirs) && !by.has_replaced(theirs)).then_some(theirs)
        }
        Fenced { by: None, .. } | Blank | Founding(_) | Prepared { .. } => None,
    }
}

/// Whether the peer comes from the same cluster of an earlier release, and has left this node's
/// address. Each upgrade of that cluster's folders draws another id, so no command could name ours.
fn abandonment(lineage: &Lineage, own: &Introduction, peer: &Introduction) -> Option<Consequence> {
    let Member(theirs) = &peer.standing else { return None };
    let is_sibling = theirs.origin == Some(lineage.origin?) && theirs.id != lineage.id;
    let is_left = peer.abandoned.contains(&(own.id(), own.info.control_address.clone()));
    // Folders that await their upgrade all have one id, so their fence must not spread.
    let by = (!lineage.is_provisional()).then(|| theirs.clone());
    (is_sibling && is_left && !lineage.has_replaced(theirs)).then_some(Consequence::Fence(by))
}

/// Whether a fellow member's newer map has no more use for this process.
fn dismissal(lineage: &Lineage, own: &Introduction, peer: &Introduction) -> Option<Consequence> {
    let Member(theirs) = &peer.standing else { return None };
    let (node, newer) = (own.id(), &peer.roster);
    let knows_more = knows_more_departures(peer, own);
    let is_newer = knows_more || newer.date() >= own.roster.date() && own.roster.has(&peer.info);
    // Data that has lost its Raft file still has its provenance.
    let is_blank = own.roster.log_id.is_none() && !has_forked(own, peer);
    if is_blank || !is_newer || knows_more_departures(own, peer) {
        return None;
    }
    let is_certain =
        newer.is_committed || knows_more && newer.committed_departures == newer.departures;
    // A takeover of an earlier release named no lineage, so only this tells those that it left out.
    if newer.given_up.contains(&node) && theirs.origin == Some(lineage.log()) {
        Some(Consequence::Fence(None))
    } else if !is_certain || !may_share_log(own, peer) {
        None
    } else if newer.removed.contains(&node) {
        // At other addresses than its folder's, it may be a drill of the cluster as it was.
        let is_elsewhere = own.roster.members.contains_key(&node) && !own.roster.has(&own.info);
        (!is_elsewhere).then_some(Consequence::Removed)
    } else if newer.has(&own.info) && has_forked(own, peer) {
        Some(Consequence::Forked)
    } else {
        (own.incarnation != 0 && !newer.has(&own.info)).then_some(Consequence::Moved)
    }
}
