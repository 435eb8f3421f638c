//! Libraries of functions, at the nodes and at a gateway.

use braidstream_rig::{Rig, Wire, assert_says, show, until};

use crate::support::Gateway;

const SEATS: &str = "#!lua name=seats
local calls = 0
redis.register_function('hold', function(keys, args)
  return redis.call('SET', keys[1], args[1], 'NX') and 1 or 0
end)
redis.register_function('count', function(keys, args) calls = calls + 1 return {calls, #args} end)
server.register_function{function_name = 'peek', flags = {'no-writes'}, description = 'who',
  callback = function(keys, args) return redis.call(args[1], keys[1]) end}
redis.register_function('fail', function(keys) redis.call('SET', keys[1], 'x') error('oops') end)";

pub fn load(client: &mut Wire, options: &[&str], code: &str) -> String {
    show(&client.0.call(&[&["FUNCTION", "LOAD"], options, &[code]].concat()).unwrap())
}

pub fn library(name: &str, function: &str, reply: u32) -> String {
    format!(
        "#!lua name={name}\nredis.register_function('{function}', function() return {reply} end)"
    )
}

#[test]
fn a_function_runs_as_a_script_does_with_its_flags_and_its_callers_rights() {
    let rig = Rig::start(3);
    let gateway = Gateway::start(&rig);
    let mut client = gateway.wire();
    assert_eq!(load(&mut client, &[], SEATS), "seats");
    for (line, reply) in [
        ("fcall hold 1 a ada", "1"),
        ("fcall HOLD 1 a bo", "0"),
        ("fcall count 0 x y", "1 2"),
        ("fcall count 0", "1 0"),
        ("fcall_ro peek 1 a get", "ada"),
        ("fcall peek 1 a del", "Write commands are not allowed"),
        ("fcall_ro hold 1 b ada", "Can not execute a script with write flag"),
        ("fcall fail 1 a", "user_script:9: oops"),
        ("fcall nope 0", "Function not found"),
        ("multi", "OK"),
        ("fcall hold 1 {a}2 cy", "QUEUED"),
        ("fcall peek 1 a get", "QUEUED"),
        ("exec", "1 ada"),
        ("function list libraryname se*", "name peek description who flags no-writes"),
    ] {
        assert_says(&client.call(line), reply);
    }
    assert_eq!(rig.wire(0).call("acl setuser ann on >pw ~* +fcall +get"), "OK");
    assert_eq!(rig.wire(0).call("acl users"), "ann default");
    until("the gateway knows the user", || client.call("auth ann pw") == "OK");
    assert_eq!(client.call("fcall peek 1 a get"), "ada");
    assert_says(&client.call("fcall hold 1 c ann"), "no permissions to run the 'set' command");
    assert_says(&client.call("function flush"), "NOPERM");
}

#[test]
fn a_function_that_says_no_writes_cannot_write_or_is_refused() {
    let rig = Rig::start(1);
    let mut client = rig.wire(0);
    let mut register = |words: &str| {
        let write = "local function write(keys) return redis.call('SET', keys[1], 1) end";
        let top = "#!lua name=\"one\"\nlocal _ = ..., redis.REDIS_VERSION_NUM + 0";
        let code = format!("{top}\n{write}\nredis.register_function{words}");
        load(&mut client, &["REPLACE"], &code)
    };
    for (words, cause) in [
        ("{function_name='f', callback=write, flag={'no-writes'}}", "unknown argument"),
        ("{function_name='f', callback=write, flags='no-writes'}", "wrong type"),
        ("{function_name='f', callback=write, flags={['no-writes']=true}}", "unknown flag"),
        ("('f', write, {'no-writes'})", "wrong number of arguments"),
    ] {
        assert_says(&register(words), cause);
    }
    assert_eq!(register("{Function_Name='f', callback=write, Flags={'no-writes'}}"), "one");
    assert_says(&client.call("fcall f 1 seat"), "Write commands are not allowed");
}

#[test]
fn a_library_that_only_an_earlier_release_took_can_be_restored() {
    let (source, target) = (Rig::start(1), Rig::start(1));
    let words = "{function_name='f', callback=function() return 7 end, desc='old', Flags='none', FLAGS={'x'}}";
    let (code, mut client) =
        (format!("#!lua name=one\nredis.register_function{words}"), source.wire(0));
    client.call("FUNCTION LIST");
    assert_eq!(load(&mut client, &["BULKREPLACE"], &code), "one");
    let place = source.path("backup");
    source.run(&format!("backup --to {}", place.display()));
    target.run(&format!("restore --from {}", place.display()));
    assert_eq!(target.say("FCALL f 1 seat"), "7");
}

#[test]
fn a_bad_library_is_refused_and_replaces_nothing() {
    let rig = Rig::start(1);
    let (gateway, mut node) = (Gateway::start(&rig), rig.wire(0));
    let mut client = gateway.wire();
    assert_eq!(load(&mut client, &[], &library("one", "f", 1)), "one");
    let long = format!("{}\n--{}", library("one", "f", 2), "x".repeat(64 << 10));
    for (code, cause) in [
        ("return 1", "Missing library metadata"),
        ("#!lua\n", "Library name was not given"),
        ("#!js name=one\n", "Engine 'js' not found"),
        ("#!lua name=o-e\n", "Library names can only contain"),
        ("#!lua name=one\nlocal a = 1", "No functions registered"),
        ("#!lua name=one\n\nnot lua", "user_script:3:"),
        ("#!lua name=one\nwhile true do end", "exceeded its limit"),
        ("#!lua name=one\nredis.call('time')", "'call'"),
        (
            "#!lua name=one\nredis.register_function{function_name='f', callback=type, flags={'x'}}",
            "unknown flag",
        ),
        (&library("one", "a b", 2), "Function names can only contain"),
        (&library("two", "F", 2), "Function F already exists"),
        (&long, "library is too long"),
    ] {
        assert_says(&load(&mut client, &["REPLACE"], code), cause);
    }
    assert_says(&load(&mut node, &[], &library("one", "f", 2)), "Library 'one' already exists");
    assert_eq!(client.call("fcall f 0"), "1");

    // A cluster client tells every node, and a plain one tells its server once.
    assert_eq!(load(&mut node, &[], &library("one", "f", 1)), "one");
    assert_says(&load(&mut client, &[], &library("one", "f", 1)), "already exists");
    assert_eq!([client.call("function delete one"), node.call("function delete one")], ["OK"; 2]);
    assert_says(&client.call("function delete one"), "Library not found");
    assert_says(&client.call("fcall f 0"), "Function not found");

    let large = |n| library(&format!("l{n}"), &format!("f{n}"), n) + &" ".repeat(60 << 10);
    let replies = Vec::from_iter((0..20).map(|n| load(&mut node, &[], &large(n))));
    assert_says(&replies[19], "may take 1048576 bytes at most, and so may all libraries");
    let long_keys = format!("acl setuser shop ~{}", "k".repeat(15 << 10));
    for name in ["a", "b", "c", "d", "e"] {
        assert_eq!(node.call(&long_keys.replace("shop", name)), "OK", "users have their own room");
    }
}

#[test]
fn libraries_outlast_an_absence_a_restart_of_all_and_a_restore() {
    let mut rig = Rig::start(3);
    assert_eq!(load(&mut rig.wire(0), &[], &library("one", "f", 1)), "one");
    assert_eq!(load(&mut rig.wire(1), &[], &library("gone", "g", 1)), "gone");
    rig.cluster.kill(2).unwrap();
    until("it is replaced", || {
        load(&mut rig.wire(0), &["REPLACE"], &library("one", "f", 2)) == "one"
    });
    until("it is deleted", || rig.wire(1).call("function delete gone") == "OK");
    let is_current = |rig: &Rig, node| {
        let [f, g] = ["f", "g"].map(|it| rig.wire(node).call(&format!("fcall {it} 0")));
        f == "2" && g.contains("Function not found")
    };
    for _ in 0..2 {
        rig.cluster.start_stopped().unwrap();
        rig.settle();
        (0..3).for_each(|node| until("it has the libraries", || is_current(&rig, node)));
        rig.run(&format!("backup --to {}", rig.path("backup").display()));
        rig.cluster.kill_all().unwrap();
    }
    let restored = Rig::start(1);
    restored.run(&format!("restore --from {}", rig.path("backup").display()));
    assert!(is_current(&restored, 0));
}

#[test]
fn libraries_that_fill_their_room_with_tabs_can_be_restored() {
    let (source, target) = (Rig::start(1), Rig::start(1));
    let (tabs, mut client) = ("\t".repeat(60_000), source.wire(0));
    for name in (0..16).map(|it| format!("f{it}")) {
        let code = format!(
            "#!lua name={name}\n{tabs}redis.register_function('{name}', function() return 7 end)"
        );
        assert_eq!(load(&mut client, &[], &code), name);
    }
    let place = source.path("backup");
    source.run(&format!("backup --to {}", place.display()));
    target.run(&format!("restore --from {}", place.display()));
    assert_eq!(target.say("FCALL f15 1 seat"), "7");
}
