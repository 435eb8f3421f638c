//! Whoever may have missed a message or an event is told. A process has only one set of
//! subscribers, so this is a program of its own, and its tests take turns.

#[expect(dead_code, reason = "the port's own tests use the rest")]
#[path = "port/node.rs"]
mod node;

use std::sync::Mutex;

use braidstream_node::{Call, Refusal, Table as _};
use braidstream_runtime::ClientPort;
use braidstream_seats::commands::{encode, lookup};
use braidstream_seats::resp::ArgsBuf;
use braidstream_seats::table::Table;

use crate::node::{Client, Node, PARTITIONS, topology};

static TURN: Mutex<()> = Mutex::new(());

fn subscriber(node: &Node, line: &str) -> Client {
    let mut client = node.connect();
    assert!(client.call(line).ends_with(" 1]"));
    client
}

fn is_connected(subscriber: &mut Client) -> bool {
    subscriber.call("ping") == "[pong ]"
}

fn answer_ambiguous(node: &Node, script: &str) {
    let (mut writer, withheld) = (node.connect(), || node.engine.withheld.lock().unwrap());
    *withheld() = Some(Vec::new());
    writer.0.send(&["EVAL", script, "1", "seat"]).unwrap();
    node.wait_for(|_| withheld().iter().flatten().count() == 1);
    let mut answers = withheld().take().unwrap();
    answers[0].outcome = Err(Refusal::Ambiguous);
    node.port.deliver(0, answers);
    assert!(writer.receive().starts_with("-AMBIGUOUS"));
}

#[test]
fn a_write_that_published_and_may_have_committed_closes_the_subscribers() {
    let (_turn, node) = (TURN.lock(), Node::start());
    let mut subscribers = ["subscribe sold", "ssubscribe {seat}"].map(|it| subscriber(&node, it));
    answer_ambiguous(&node, "redis.call('SET', KEYS[1], 'ada')");
    assert!(subscribers.iter_mut().all(is_connected), "it published nothing");
    answer_ambiguous(&node, "redis.call('SET', KEYS[1], 'bo') redis.call('PUBLISH', 'sold', 1)");
    assert!(subscribers.iter_mut().all(Client::is_at_end));
}

#[test]
fn a_sharded_subscription_ends_even_if_its_slot_is_back_at_once() {
    let (_turn, node) = (TURN.lock(), Node::start());
    let mut sharded = subscriber(&node, "ssubscribe show");
    node.port.set_topology(topology(&[1; PARTITIONS]));
    node.port.set_topology(topology(&[0; PARTITIONS]));
    assert_eq!(sharded.receive(), "[sunsubscribe show 0]");
}

#[test]
fn a_table_that_is_replaced_with_untold_events_closes_their_subscribers() {
    let (_turn, node) = (TURN.lock(), Node::start());
    let mut of_messages = subscriber(&node, "subscribe sold");
    let mut of_events = subscriber(&node, "subscribe __keyevent@0__:del");
    assert_eq!(node.connect().call("get seat"), "Null");
    let request = node.engine.last_request.lock().unwrap().unwrap();
    let (words, mut body) = (ArgsBuf::from_iter([&b"SET"[..], b"seat", b"ada"]), Vec::new());
    encode::command(lookup(b"set").unwrap(), words.args(), None, &mut body).unwrap();
    let (mut table, mut workspace, time) = (Table::default(), Default::default(), &1.into());
    let call = Call {
        request,
        body: &body,
        now: 1,
        time,
        is_stale_read: false,
        is_memory_full: false,
        declined: &Default::default(),
    };
    let change = table.evaluate(call, &mut workspace, &mut Vec::new()).unwrap();
    braidstream_node::Table::stage(&mut table, 1, change).unwrap();
    table.discard_staged();
    assert!(is_connected(&mut of_events), "the change may yet be applied here");
    drop(table);
    assert!(of_events.is_at_end() && is_connected(&mut of_messages));
}
