//! The figures of `INFO`.

use braidstream_rig::{Setup, until};

#[test]
fn the_nodes_figures_add_up_to_what_clients_have_done() {
    let rig = Setup::nodes(3).partitions(16).start();
    let total = |start: &str| -> f64 {
        let of_node = |node| {
            let info = rig.wire(node).call("INFO all");
            let value = info.lines().find_map(|line| line.strip_prefix(start))?;
            Some(value.split(',').next()?.parse::<f64>().unwrap())
        };
        (0..3).filter_map(of_node).sum()
    };
    for seat in 0..20 {
        rig.say(&format!("SET {{{seat}}}sold 1 NX"));
    }
    rig.say("SET hold 1 PX 200");
    assert_eq!(total("keyspace_misses:"), 0.0, "writes count as neither");
    for seat in 0..20 {
        rig.say(&format!("MGET {{{seat}}}sold {{{seat}}}a {{{seat}}}b"));
    }
    // A request that is redirected or evaluated again counts again.
    let hits = total("keyspace_hits:");
    assert!(hits >= 20.0 && total("cmdstat_mget:calls=") >= 20.0);
    assert_eq!(total("keyspace_misses:"), 2.0 * hits);
    until("the hold has expired", || (total("db0:keys="), total("expired_keys:")) == (20.0, 1.0));

    let mut wire = rig.wire(0);
    (0..7).for_each(|_| drop(wire.call("ECHO hello")));
    assert_eq!((total("cmdstat_echo:calls="), total("cmdstat_get:calls=")), (7.0, 0.0));
    rig.call(&["EVAL", "for i = 1, 10000 do end", "1", "key"]);
    let is_timed = |line: &str| line.starts_with("cmdstat_eval:") && !line.contains("usec=0,");
    assert!((0..3).any(|node| rig.wire(node).call("INFO commandstats").lines().any(is_timed)));

    assert!(0.0 < total("used_memory:") && total("used_memory:") < total("used_memory_rss:"));
    assert!(total("maxmemory:") > total("used_memory:") && total("used_cpu_user:") > 0.0);
}

#[test]
fn a_read_that_waits_for_room_for_its_reply_is_one_hit() {
    const READS: usize = 300;
    let rig = Setup::nodes(1).partitions(1).start();
    assert_eq!(rig.say("SETRANGE map 1048575 x"), "1048576");
    let mut wire = rig.wire(0);
    (0..READS).for_each(|_| wire.send("GET map"));
    let answered = (0..READS).filter(|_| !wire.receive().starts_with('-')).count();
    let info = wire.call("INFO stats");
    let hits = info.lines().find_map(|line| line.strip_prefix("keyspace_hits:")?.parse().ok());
    assert!((answered.max(1)..=READS).contains(&hits.unwrap()), "{hits:?} hits");
}
