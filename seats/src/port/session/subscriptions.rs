//! `SUBSCRIBE` and its relatives.

use std::collections::BTreeSet;
use std::sync::Arc;

use braidstream_net::mailbox::Outbox;

use super::{Failure, Flow, Session, quoted};
use crate::gateway::uplinks;
use crate::port::dispatch::Sink;
use crate::port::limits::{SUBSCRIPTION_BYTES, SUBSCRIPTION_OVERHEAD_BYTES};
use crate::port::output::Output;
use crate::port::refusal::CUT_OFF;
use crate::port::shared::{Role, Shared};
use crate::port::topology::Member;
use crate::pubsub::mailbox::Mailbox;
use crate::pubsub::{Kind, board, key_events};
use crate::resp::{Args, Protocol, key_slot, write};

/// A connection has this only while it has at least one.
pub(super) struct Subscriptions {
    mailbox: Arc<Mailbox>,
    /// For each kind.
    names: [BTreeSet<Vec<u8>>; 3],
    pub bytes: usize,
    /// The view's count when the sharded channels were last checked.
    reshuffles: u64,
}

impl Subscriptions {
    fn add(&mut self, kind: Kind, name: &[u8]) -> Result<(), Failure> {
        if self.names[kind as usize].contains(name) {
            return Ok(());
        }
        if self.bytes + weight(name) > SUBSCRIPTION_BYTES {
            return Err("ERR this connection has too many subscriptions".into());
        }
        board::subscribe(kind, name, &self.mailbox).map_err(|it| Failure(format!("ERR {it}")))?;
        self.names[kind as usize].insert(name.to_vec());
        self.bytes += weight(name);
        Ok(())
    }

    fn remove(&mut self, kind: Kind, name: &[u8]) {
        if self.names[kind as usize].remove(name) {
            board::unsubscribe(kind, name, &self.mailbox);
            self.bytes -= weight(name);
        }
    }
}

impl Drop for Subscriptions {
    fn drop(&mut self) {
        self.mailbox.close();
        for (kind, names) in Kind::ALL.into_iter().zip(&self.names) {
            names.iter().for_each(|name| board::unsubscribe(kind, name, &self.mailbox));
        }
    }
}

fn weight(name: &[u8]) -> usize {
    name.len() + SUBSCRIPTION_OVERHEAD_BYTES
}

/// Its name says which kind a command is for.
fn kind_of(command: &[u8], verb: &str) -> Kind {
    let prefix = &command[..command.len() - verb.len()];
    let is_named = |kind: &Kind| prefix.eq_ignore_ascii_case(kind.prefix().as_bytes());
    Kind::ALL.into_iter().find(is_named).expect("the table has only these names")
}

/// No peer sends any to a node that is cut off, or that the cluster has yet to admit, and
/// a site that does not sell has none. A node's
/// keyspace events are its own, so one that is starting misses none.
pub(super) fn would_miss_messages(args: Args, shared: &Shared) -> bool {
    let needs_peers = kind_of(&args[0], "subscribe") != Kind::Shard
        && !args.skip(1).iter().all(key_events::is_only_for_events);
    // One that is fenced or removed will never be admitted, and `subscribe` says so.
    let is_out = shared.is_fenced() || shared.is_removed();
    let is_waiting = !shared.is_gateway() && !is_out && !shared.view().has_map();
    !shared.cut_off_from().is_empty() || shared.has_stopped_selling() || needs_peers && is_waiting
}

pub(super) fn subscribe(session: &mut Session, args: Args, sink: &mut Sink) -> Result<(), Failure> {
    let (kind, reshuffles) =
        (kind_of(&args[0], "subscribe"), sink.dispatch.shared.view().reshuffles);
    if kind == Kind::Shard {
        check_slot(args.skip(1), &sink.dispatch.shared)?;
    } else if sink.dispatch.shared.is_removed() {
        return Err("CLUSTERDOWN this node has been removed, so subscribe at another".into());
    } else if sink.dispatch.shared.is_fenced() {
        return Err("CLUSTERDOWN this node is fenced, so subscribe at another".into());
    }
    let user = session.account().map(|it| (it.clone(), sink.dispatch.shared.rules_check.clone()));
    let _turn = ConfirmationTurn::reserve(sink);
    let outcome = args.skip(1).iter().try_for_each(|name| {
        let subscriptions = session.subscriptions.get_or_insert_with(|| {
            let mailbox = Arc::new(Mailbox::new(session.protocol, user.clone(), sink.waker()));
            Box::new(Subscriptions { mailbox, names: <_>::default(), bytes: 0, reshuffles })
        });
        subscriptions.add(kind, name)?;
        session.confirm(kind, "subscribe", Some(name), sink.output);
        Ok(())
    });
    // The sales may have stopped since this command was admitted.
    if let Some(Subscriptions { mailbox, .. }) = session.subscriptions.as_deref()
        && sink.dispatch.shared.has_stopped_selling()
        && mailbox.close()
    {
        mailbox.wake();
    }
    session.subscriptions.take_if(|it| it.bytes == 0);
    outcome
}

/// At a gateway, this holds back the replies behind it, until the nodes know all the subscriptions
/// that there are when it is dropped.
struct ConfirmationTurn(Option<(Outbox<uplinks::Message>, uplinks::Confirm)>);

impl ConfirmationTurn {
    fn reserve(sink: &mut Sink) -> Self {
        let Role::Gateway(listener) = &sink.dispatch.shared.role else { return Self(None) };
        let (listener, respond) = (listener.clone(), sink.defer());
        Self(Some((listener, Box::new(|| respond(Vec::new())))))
    }
}

impl Drop for ConfirmationTurn {
    fn drop(&mut self) {
        if let Some((listener, confirm)) = self.0.take() {
            listener.send(uplinks::Message::Subscribed(confirm));
        }
    }
}

fn check_slot(channels: Args, shared: &Shared) -> Result<(), Failure> {
    let (slot, view) = (key_slot(&channels[0]), shared.view());
    if channels.iter().any(|channel| key_slot(channel) != slot) {
        // Channels belong to no database, so the usual advice would not help.
        return Err("CROSSSLOT Keys in request don't hash to the same slot".into());
    }
    match view.listed_for(slot) {
        Some(member) if member.id == view.topology.myself => Ok(()),
        Some(member) => Err(moved(slot, member)),
        None => Err("CLUSTERDOWN Hash slot not served".into()),
    }
}

fn moved(slot: u16, to: &Member) -> Failure {
    Failure(format!("MOVED {slot} {}:{}", to.host, to.port))
}

pub(super) fn unsubscribe(
    session: &mut Session,
    args: Args,
    sink: &mut Sink,
) -> Result<(), Failure> {
    let kind = kind_of(&args[0], "unsubscribe");
    let names: Vec<_> = match &session.subscriptions {
        Some(it) if args.len() == 1 => it.names[kind as usize].iter().cloned().collect(),
        _ => args.skip(1).iter().map(<[u8]>::to_vec).collect(),
    };
    let _turn = ConfirmationTurn::reserve(sink);
    if names.is_empty() {
        session.confirm(kind, "unsubscribe", None, sink.output);
    }
    session.leave(kind, &names, sink.output);
    Ok(())
}

impl Session {
    pub fn is_subscriber(&self) -> bool {
        self.subscriptions.is_some()
    }

    pub fn unsubscribe_all(&mut self) {
        self.subscriptions = None;
    }

    /// How a node that misses messages meets a subscription. Most libraries keep trying after a lost
    /// connection, and give up at an error. valkey-glide does the opposite.
    pub(super) fn send_subscriber_away(
        &self,
        args: Args,
        shared: &Shared,
    ) -> Result<Flow, Failure> {
        if !self.identity.library.starts_with("Glide") {
            return Ok(Flow::Close);
        }
        if shared.has_stopped_selling() {
            return Err(Failure(shared.closure()));
        }
        let view = shared.view();
        let other = shared.cut_off_from().iter().copied().find(|&id| view.is_alive(id));
        match other.and_then(|id| view.member(id)) {
            Some(other) => Err(moved(key_slot(&args[1]), other)),
            None => Err(CUT_OFF.into()),
        }
    }

    /// In RESP2 a message looks like a reply, so a subscriber may not ask for others.
    #[inline]
    pub(super) fn only_listens(&self) -> bool {
        self.is_subscriber() && self.protocol == Protocol::Resp2
    }

    pub(super) fn check_listener_command(name: &[u8]) -> Result<(), Failure> {
        let name = quoted(name).to_ascii_lowercase();
        if name.ends_with("subscribe") || ["ping", "quit", "reset"].contains(&name.as_str()) {
            return Ok(());
        }
        Err(Failure(format!(
            "ERR Can't execute '{name}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / \
             RESET are allowed in this context"
        )))
    }

    pub(super) fn topics(&self) -> impl Iterator<Item = (Kind, &[u8])> {
        let kinds = self.subscriptions.iter().flat_map(|it| Kind::ALL.into_iter().zip(&it.names));
        kinds.flat_map(|(kind, names)| names.iter().map(move |name| (kind, &name[..])))
    }

    /// For each kind.
    pub(super) fn subscription_counts(&self) -> [usize; 3] {
        self.subscriptions.as_ref().map_or([0; 3], |it| it.names.each_ref().map(BTreeSet::len))
    }

    /// Passes on the messages that have come. Returns false if some were lost.
    pub fn collect_mail(&self, output: &mut Output) -> bool {
        let Some(subscriptions) = &self.subscriptions else { return true };
        let Some(mail) = subscriptions.mailbox.take() else { return false };
        if !mail.is_empty() {
            output.push_with(|out| out.extend_from_slice(&mail));
        }
        true
    }

    /// Ends the subscriptions to channels whose slots have left. Libraries then follow them.
    pub fn leave_moved_channels(&mut self, shared: &Shared, output: &mut Output) {
        let Some(subscriptions) = &mut self.subscriptions else { return };
        let view = shared.view();
        let checked = std::mem::replace(&mut subscriptions.reshuffles, view.reshuffles);
        if checked == view.reshuffles {
            return;
        }
        let channels = subscriptions.names[Kind::Shard as usize].iter();
        // One that has left and come back has missed what was published meanwhile.
        let has_left =
            |slot| view.myself_if_serving(slot).is_none() || view.has_left_since(slot, checked);
        let moved = channels.filter(|name| has_left(key_slot(name)));
        let moved = Vec::from_iter(moved.cloned());
        // These do nothing about a `sunsubscribe`, but notice if their connection ends.
        let is_named = |name| self.identity.library.starts_with(name);
        if ["redis-py", "valkey-py"].into_iter().any(is_named) && !moved.is_empty() {
            subscriptions.mailbox.close();
            return subscriptions.mailbox.wake();
        }
        self.leave(Kind::Shard, &moved, output);
    }

    fn leave(&mut self, kind: Kind, names: &[Vec<u8>], output: &mut Output) {
        for name in names {
            self.subscriptions.iter_mut().for_each(|it| it.remove(kind, name));
            self.collect_mail(output);
            self.confirm(kind, "unsubscribe", Some(name), output);
        }
        self.subscriptions.take_if(|it| it.bytes == 0);
    }

    fn confirm(&self, kind: Kind, verb: &str, name: Option<&[u8]>, output: &mut Output) {
        let [channels, patterns, sharded] = self.subscription_counts();
        let count = if kind == Kind::Shard { sharded } else { channels + patterns };
        output.push_with(|out| {
            write::push(out, self.protocol, 3);
            write::bulk(out, [kind.prefix(), verb].concat());
            write::bulk_or_null(out, self.protocol, name);
            write::integer(out, count as i64);
        });
    }
}
