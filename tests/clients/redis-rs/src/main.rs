//! The seat-hold flow on redis-rs. See `../README.md`.
//!
//! Holds go through the blocking cluster client. It cannot send a transaction, and its pipelines do
//! not follow `MOVED`, so both of those go through the async one.

use std::convert::Infallible;
use std::error::Error;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{env, io, process, thread};

use redis::cluster::{ClusterClient, ClusterConnection};
use redis::{RedisError, RedisResult, Script, cluster_async};
use serde_json::json;
use tokio::runtime::{Handle, Runtime};

const WORKERS: usize = 4;
const SHOWS: u32 = 64;
const SEATS: u32 = 32;
const HOLD_MS: u32 = 600_000;
const PAUSE: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(1);
/// The blocking client waits out the timeout on each of them. The default is 16.
const RETRIES: u32 = 2;

struct Batches {
    runtime: Handle,
    connection: cluster_async::ClusterConnection,
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = env::args().collect();
    let [_, host, port] = &arguments[..] else { return Err("expected HOST PORT".into()) };
    let builder = ClusterClient::builder([format!("redis://{host}:{port}")]);
    let client = builder.response_timeout(TIMEOUT).retries(RETRIES).build()?;
    let runtime = Runtime::new()?;
    for worker in 0..WORKERS {
        let (client, runtime) = (client.clone(), runtime.handle().clone());
        // Only `MOVED` makes it fetch the slot map, so only new connections leave a failed node.
        thread::spawn(move || {
            loop {
                let Err(error) = work_until_io_error(worker, &client, runtime.clone());
                report(&error);
            }
        });
    }
    io::copy(&mut io::stdin(), &mut io::sink())?;
    // Held until the process ends, so that no worker is cut off in the middle of a line.
    let _printing = io::stdout().lock();
    process::exit(0)
}

fn report(error: &RedisError) {
    println!("{}", json!({"kind": "error", "detail": error.to_string()}));
}

fn work_until_io_error(
    worker: usize,
    client: &ClusterClient,
    runtime: Handle,
) -> RedisResult<Infallible> {
    let script = Script::new(include_str!("../../hold.lua"));
    let mut connection = client.get_connection()?;
    let mut batches =
        Batches { connection: runtime.block_on(client.get_async_connection())?, runtime };
    loop {
        match round(worker, &mut connection, &mut batches, &script) {
            Err(error) if error.is_io_error() => return Err(error),
            Err(error) => report(&error),
            Ok(()) => {}
        }
        thread::sleep(PAUSE);
    }
}

fn round(
    worker: usize,
    connection: &mut ClusterConnection,
    batches: &mut Batches,
    script: &Script,
) -> RedisResult<()> {
    let second = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    let tag = env::var("TAG").unwrap_or_default();
    let show = format!("{tag}{{show:{second}:{}}}", fastrand::u32(..SHOWS));
    let (first, token) = (fastrand::u32(..SEATS), format!("{:x}", fastrand::u128(..)));
    let numbers = first..first + fastrand::u32(1..=2);
    let seats: Vec<_> = numbers.map(|number| format!("{show}:seat:{number}")).collect();
    if !hold(connection, script, &seats, &token)? {
        return Ok(());
    }
    for seat in &seats {
        println!("{}", json!({"kind": "held", "key": seat, "token": token}));
    }
    let order = format!("{show}:order:{token}");
    confirm(batches, &seats, &order, &token)?;
    let replies = read_back(batches, &seats, &order)?;
    let expected = (0..=seats.len()).map(|_| token.as_str()).chain(["-1"]).map(Some);
    if !replies.iter().map(Option::as_deref).eq(expected) {
        let detail = format!("{order} reads back as {replies:?}");
        println!("{}", json!({"kind": "wrong", "detail": detail}));
    }
    println!("{}", json!({"kind": "sold", "key": order, "worker": worker}));
    Ok(())
}

fn hold(
    connection: &mut ClusterConnection,
    script: &Script,
    seats: &[String],
    token: &str,
) -> RedisResult<bool> {
    let [seat] = seats else {
        return script.key(seats).arg(token).arg(HOLD_MS).invoke(connection);
    };
    let mut set = redis::cmd("SET");
    set.arg(seat).arg(token).arg(&["NX", "GET", "PX"]).arg(HOLD_MS);
    Ok(set.query::<Option<String>>(connection)?.is_none_or(|holder| holder == token))
}

fn confirm(batches: &mut Batches, seats: &[String], order: &str, token: &str) -> RedisResult<()> {
    let mut transaction = redis::pipe();
    for seat in seats {
        transaction.persist(seat);
    }
    transaction.hset(order, "buyer", token).atomic();
    batches.runtime.block_on(transaction.exec_async(&mut batches.connection))
}

fn read_back(
    batches: &mut Batches,
    seats: &[String],
    order: &str,
) -> RedisResult<Vec<Option<String>>> {
    let mut pipeline = redis::pipe();
    for seat in seats {
        pipeline.get(seat);
    }
    pipeline.hget(order, "buyer").pttl(&seats[0]);
    batches.runtime.block_on(pipeline.query_async(&mut batches.connection))
}
