//! `clients ADDRESS CASE...`, where a case is `get1`, `get64` or `multi64`: unpipelined clients on
//! 512 new slots, a few of them busy, for 3 s. It checks each answer.
use std::io::{BufRead, BufReader, Write};
use std::{collections::HashMap, net::TcpStream, time::Instant};

type Pool = HashMap<String, BufReader<TcpStream>>;

fn reply(stream: &mut BufReader<TcpStream>) -> String {
    let mut line = String::new();
    stream.read_line(&mut line).unwrap();
    match line.trim_end().split_at(1) {
        ("$", length) if length != "-1" => reply(stream),
        ("*", count) => Vec::from_iter((0..count.parse::<i32>().unwrap()).map(|_| reply(stream))).join(" "),
        _ => line.trim_end().into(),
    }
}

fn call(pool: &mut Pool, home: &mut String, requests: &str) -> String {
    loop {
        if !pool.contains_key(home) {
            pool.insert(home.clone(), BufReader::new(TcpStream::connect(&*home).unwrap()));
        }
        let stream = pool.get_mut(home).unwrap();
        stream.get_mut().write_all(requests.as_bytes()).unwrap();
        let mut replies = Vec::from_iter(requests.lines().map(|_| reply(stream)));
        if let Some(moved) = replies.iter().find(|it| it.starts_with("-MOVED")) {
            *home = moved.rsplit(' ').next().unwrap().into();
        } else if !replies.iter().any(|it| it.starts_with("-TRYAGAIN")) {
            return replies.pop().unwrap();
        }
    }
}

fn main() {
    let (args, mut pool) = (Vec::from_iter(std::env::args()), Pool::new());
    let mut homes = vec![args[1].clone(); 512];
    for (key, home) in homes.iter_mut().enumerate() {
        assert_eq!(call(&mut pool, home, &format!("SET g{key} {key}\r\n")), "+OK");
    }
    for case in &args[2..] {
        let clients: u64 = case.trim_start_matches(char::is_alphabetic).parse().unwrap();
        let work = |client: u64| {
            let (mut pool, mut waits, start) = (Pool::new(), Vec::new(), Instant::now());
            let (mut random, mut homes, mut counts) = (client, homes.clone(), [0; 512]);
            while start.elapsed().as_secs() < 3 {
                random = random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
                let key = 512f64.powf(random as f64 / u64::MAX as f64) as usize - 1;
                counts[key] += 1;
                let (requests, expected) = if case.starts_with("get") {
                    (format!("GET g{key}\r\n"), key.to_string())
                } else {
                    let writes = format!("INCR {{g{key}}}c{client}\r\nSET {{g{key}}}s{random} sold\r\n");
                    (format!("MULTI\r\n{writes}EXEC\r\n"), format!(":{} +OK", counts[key]))
                };
                let sent = Instant::now();
                assert_eq!(call(&mut pool, &mut homes[key], &requests), expected);
                waits.push(sent.elapsed().as_micros());
            }
            waits
        };
        let mut waits: Vec<_> = std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..clients).map(|it| scope.spawn(move || work(it))));
            threads.into_iter().flat_map(|it| it.join().unwrap()).collect()
        });
        waits.sort();
        print!("{case} {}/s {}us ", waits.len() / 3, waits[waits.len() / 2]);
    }
}
