//! No reply makes a library reorder a pipeline (rule W9).

use braidstream_node::Refusal;
use braidstream_runtime::ClientPort;
use braidstream_seats::port::partition_of;
use braidstream_seats::resp::key_slot;

use crate::node::{Client, Node, PARTITIONS, config};

fn refuse_jobs(node: &Node, refusal: Option<Refusal>) {
    let partition = partition_of(key_slot(b"jobs"), PARTITIONS);
    *node.engine.refusing.lock().unwrap() = Vec::from_iter(Some(partition).zip(refusal));
}

fn codes(replies: &str) -> Vec<&str> {
    replies.split(" | ").filter_map(|reply| reply.split(' ').next()).collect()
}

fn library(node: &Node) -> Client {
    let mut client = node.connect();
    assert_eq!(client.call("client setinfo lib-name ioredis\nping"), "OK | PONG");
    client
}

#[test]
fn only_a_connection_that_awaits_each_reply_is_told_to_try_again() {
    use Refusal::*;
    let node = Node::start();
    for refusal in [Unavailable, TimeInDoubt, Overloaded, Loading, CopyFailed] {
        refuse_jobs(&node, Some(refusal));
        let mut client = library(&node);
        assert_eq!(codes(&client.call("del jobs")), ["-TRYAGAIN"]);
        assert_eq!(codes(&client.call("multi\ndel jobs\nexec")), ["OK", "QUEUED", "-TRYAGAIN"]);
        assert_eq!(codes(&client.call("lrange jobs 0 -1\ndel jobs")), ["-UNAVAILABLE"; 2]);
        // This may be the start of a pipeline whose rest is on its way.
        assert_eq!(codes(&client.call("del jobs")), ["-UNAVAILABLE"]);
    }
}

#[test]
fn no_write_passes_a_call_of_a_function_that_the_node_has_yet_to_learn() {
    let node = Node::without_map(config());
    let replies = node.connect().call("fcall hold 1 jobs\nincr jobs\nincr other");
    assert_eq!(codes(&replies), ["-UNAVAILABLE", "-UNAVAILABLE", "1"]);
    let replies = node.connect().call("multi\nfcall hold 1 jobs\nexec\nincr jobs");
    assert_eq!(codes(&replies), ["OK", "-UNAVAILABLE", "-EXECABORT", "-UNAVAILABLE"]);
}

#[test]
fn no_write_passes_a_blocking_command_that_has_too_much_behind_it() {
    let node = Node::start();
    let (mut client, filler) = (node.connect(), format!("exists {}\n", "k".repeat(1000)));
    let replies = client.call(&format!("blpop jobs 0\nrpush jobs a\n{}ping", filler.repeat(2_500)));
    assert_eq!(codes(&replies)[..3], ["-UNAVAILABLE", "-UNAVAILABLE", "0"]);
    assert_eq!(client.call("llen jobs"), "0");
}

#[test]
fn a_flush_does_not_pass_a_refused_request() {
    let node = Node::start();
    let mut client = node.connect();
    assert_eq!(client.call("set jobs a"), "OK");
    refuse_jobs(&node, Some(Refusal::Unavailable));
    *node.engine.withheld.lock().unwrap() = Some(Vec::new());
    // Nothing starts behind a `WATCH` until that is answered.
    client.send("watch jobs\nflushall");
    node.wait_for(|_| node.engine.withheld.lock().unwrap().iter().any(|it| !it.is_empty()));
    refuse_jobs(&node, None);
    let answers = node.engine.withheld.lock().unwrap().take();
    node.port.deliver(0, answers.unwrap());
    let replies = format!("{} | {}", client.receive(), client.receive());
    assert_eq!(codes(&replies), ["-UNAVAILABLE", "-AMBIGUOUS"]);
    assert_eq!(client.call("get jobs"), "a");
}

#[test]
fn phpredis_is_made_to_throw_at_every_refusal() {
    use Refusal::*;
    let node = Node::start();
    let mut php = node.connect();
    assert_eq!(php.call("auth phpredis none"), "OK");
    for refusal in [Standby, Torn, Full, Overloaded, TooLarge, ReadsTooMuch, Panicked, Ambiguous] {
        refuse_jobs(&node, Some(refusal));
        let reply = php.call("get jobs");
        assert!(reply.starts_with("-MOVED ") && !reply.contains(':'), "{refusal:?}: {reply}");
    }
}

#[test]
fn a_pipeline_is_still_redirected() {
    let node = Node::start();
    refuse_jobs(&node, Some(Refusal::Moved(1)));
    let replies = node.connect().call("lrange jobs 0 -1\nincr other\ndel jobs");
    assert_eq!(codes(&replies), ["-MOVED", "1", "-MOVED"]);
}

#[test]
fn what_waits_in_the_port_is_refused_with_the_request_ahead_of_it() {
    for (refusal, code) in [(Refusal::Moved(1), "-MOVED"), (Refusal::Overloaded, "-UNAVAILABLE")] {
        let node = Node::start();
        let mut client = node.connect();
        assert_eq!(client.call("rpush jobs 1"), "1");
        let withheld = || node.engine.withheld.lock().unwrap();
        *withheld() = Some(Vec::new());
        refuse_jobs(&node, Some(refusal));
        // Nothing behind a blocking read starts before its answer.
        client.send("blpop jobs 0\ndel jobs\nincr other");
        node.wait_for(|_| withheld().iter().flatten().count() == 1);
        refuse_jobs(&node, None);
        let answers = withheld().take().unwrap();
        node.port.deliver(0, answers);
        let replies = [(); 3].map(|()| client.receive()).join(" | ");
        assert_eq!(codes(&replies), [code, code, "1"]);
        assert_eq!(client.call("lrange jobs 0 -1\ndel jobs"), "[1] | 1");
    }
}

#[test]
fn a_library_that_leaves_only_for_a_redirection_gets_one_for_its_whole_pipeline() {
    let node = Node::start();
    refuse_jobs(&node, Some(Refusal::Unavailable));
    node.set_cut_off_from(&[2]);
    for (name, port) in [("node-redis", 7000), ("GlidePy", 7002)] {
        let replies =
            node.connect().call(&format!("client setinfo lib-name {name}\ndel jobs\ndel jobs"));
        let moved = format!("-MOVED {} 127.0.0.1:{port}", key_slot(b"jobs"));
        assert_eq!(replies, ["OK", &moved, &moved].join(" | "));
    }
}

#[test]
fn a_library_is_sent_away_in_silence_only_if_it_would_resend_no_write() {
    for (refusal, cut_off_from) in [(Refusal::Unavailable, &[1, 2][..]), (Refusal::Fenced, &[])] {
        let node = Node::start();
        refuse_jobs(&node, Some(refusal));
        node.set_cut_off_from(cut_off_from);
        let [mut refused, mut half_served] = [(); 2].map(|()| library(&node));
        refused.send("lrange jobs 0 -1\ndel jobs");
        assert!(refused.0.receive().is_err());
        assert_eq!(codes(&half_served.call("incr other\ndel jobs")), ["1", "-UNAVAILABLE"]);
        assert!(half_served.0.receive().is_err());
    }
}
