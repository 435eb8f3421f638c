use std::net::{Shutdown, TcpListener};

use braidstream_control::RequestError;

use super::*;

#[test]
fn a_request_that_the_node_does_not_know_is_blamed_on_its_version() {
    let node = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = node.local_addr().unwrap().to_string();
    let answer = std::thread::spawn(move || {
        let (mut caller, _) = node.accept().unwrap();
        caller.write_all(b"-ERR not an admin request: unknown variant `ticket`\r\n").unwrap();
        caller
    });
    let asked = Admin::new([]).call::<()>(&address, &Request::Ticket, SLOW_TIMEOUT);
    assert!(asked.unwrap_err().to_string().contains("runs another version"));
    answer.join().unwrap();
}

const EMPTY_MAP: &str = "$2\r\n{}\r\n";

/// The address of a node that gives each connection the next of `replies`, and hangs up.
fn node_that_replies(replies: &[&str]) -> String {
    let node = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = node.local_addr().unwrap().to_string();
    let replies = Vec::from_iter(replies.iter().map(|&it| it.to_owned()));
    std::thread::spawn(move || {
        for reply in replies {
            let (mut caller, _) = node.accept().unwrap();
            caller.write_all(reply.as_bytes()).unwrap();
            caller.shutdown(Shutdown::Write).ok();
            io::copy(&mut caller, &mut io::sink()).ok();
        }
    });
    address
}

fn failure(request: &Request, reply: &str) -> String {
    let asked = Admin::new([]).call::<()>(&node_that_replies(&[reply]), request, SLOW_TIMEOUT);
    format!("{:#}", asked.unwrap_err())
}

fn error_reply(error: impl fmt::Display) -> String {
    format!("-ERR {error}\r\n")
}

#[track_caller]
fn assert_says_unknown(text: &str) {
    assert!(text.starts_with("the outcome is unknown") && text.contains("Run it again"), "{text}");
    assert!(!text.contains("refused") && !text.contains("nothing was changed"), "{text}");
}

#[test]
fn a_change_that_may_have_been_made_is_never_called_refused() {
    let errors = [
        RequestError::NoAnswer,
        RequestError::Stopping,
        RequestError::PartlyForced,
        RequestError::FoundersApart { asker: 0, silent: vec![1] },
        RequestError::UpgradeUnfinished("waits".into()),
    ];
    let mut replies = Vec::from(errors.map(error_reply));
    replies.extend([error_reply(DROPPED), String::new(), "$4\r\nnu".into(), EMPTY_MAP.into()]);
    for request in [
        Request::Operate(Operation::Drain { node: 0, drained: true }),
        Request::Found { dry_run: false },
        Request::Upgrade,
        Request::BeginLineage(braidstream_cluster::LineageId(1)),
        Request::ResetClock { accepted_ms: Some(1) },
    ] {
        replies.iter().for_each(|reply| assert_says_unknown(&failure(&request, reply)));
    }
}

#[test]
fn a_refusal_or_an_unanswered_question_leaves_no_doubt() {
    for (request, reply) in [
        (Request::Operate(Operation::CancelMoves), error_reply(RequestError::Late)),
        (Request::Ticket, String::new()),
        (Request::Found { dry_run: true }, String::new()),
        (Request::ResetClock { accepted_ms: None }, String::new()),
    ] {
        let text = failure(&request, &reply);
        assert!(!text.contains("unknown"), "{text}");
    }
}

#[test]
fn a_later_seed_cannot_say_that_an_earlier_one_changed_nothing() {
    let found = |second_reply| {
        let seeds = ["", second_reply].map(|reply| node_that_replies(&[EMPTY_MAP, reply]));
        Admin::new(seeds).found(false).map_err(|error| format!("{error:#}"))
    };
    let refusal = error_reply(RequestError::FoundersMissing(vec![0]));
    assert_says_unknown(&found(&refusal).unwrap_err());
    assert_eq!(found("$5\r\nfalse\r\n"), Ok(true));
}

#[test]
fn a_plain_reply_to_a_tls_handshake_is_blamed_on_the_ca_flag() {
    let roots = rustls::RootCertStore::empty();
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let tls = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let tls = tls.unwrap().with_root_certificates(roots).with_no_client_auth();
    let admin = Admin { tls: LastGood::new(Some(tls.into())), ..Admin::new([]) };
    let node = node_that_replies(&[&error_reply("unknown command")]);
    let error = admin.call::<()>(&node, &Request::Ticket, SLOW_TIMEOUT).unwrap_err();
    assert!(format!("{error:#}").contains("has no TLS; leave out --ca"), "{error:#}");
}
