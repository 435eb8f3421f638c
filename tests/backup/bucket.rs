//! A stand-in for S3 on loopback, which has no conditional writes, and misbehaves on request.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use crate::rig::{Site, contents, fill, node, say, wait_for};

const PLACE: &str = "s3://seats";

#[derive(Default)]
struct Bucket {
    files: Mutex<BTreeMap<String, Vec<u8>>>,
    holds_listings: AtomicBool,
    /// The next write of `base` waits while this is 2. It sets that in place of 1.
    base_hold: AtomicUsize,
    /// So many segments are not stored, and get an error with the status 200.
    failures_left: AtomicUsize,
}

impl Bucket {
    fn start(site: &mut Site) -> Arc<Self> {
        let (bucket, listener) =
            (Arc::<Self>::default(), TcpListener::bind("127.0.0.1:0").unwrap());
        site.environment.extend([
            ("AWS_ENDPOINT_URL", format!("http://{}", listener.local_addr().unwrap())),
            ("AWS_ACCESS_KEY_ID", "key".into()),
            ("AWS_SECRET_ACCESS_KEY", "secret".into()),
        ]);
        let served = Arc::clone(&bucket);
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let bucket = Arc::clone(&served);
                std::thread::spawn(move || bucket.serve(&stream));
            }
        });
        bucket
    }

    fn serve(&self, mut stream: &TcpStream) -> io::Result<()> {
        let mut reader = BufReader::new(stream);
        let lines = (&mut reader).lines().map_while(Result::ok);
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: "));
        let mut body = vec![0; length.map_or(0, |it| it.parse().unwrap())];
        reader.read_exact(&mut body)?;
        let request = head.first().and_then(|line| line.split_once('?')?.0.split_once(" /seats/"));
        let Some((method, name)) = request else { return Ok(()) };
        let (status, body) = self.answer(method, name, body);
        let fields = format!("connection: close\r\netag: 1\r\ncontent-length: {}", body.len());
        stream.write_all(
            &[format!("HTTP/1.1 {status} -\r\n{fields}\r\n\r\n").into_bytes(), body].concat(),
        )
    }

    fn answer(&self, method: &str, name: &str, body: Vec<u8>) -> (u16, Vec<u8>) {
        while name.is_empty() && self.holds_listings.load(Relaxed) {
            std::thread::sleep(Duration::from_millis(20));
        }
        if (method, name) == ("PUT", "base")
            && self.base_hold.compare_exchange(1, 2, Relaxed, Relaxed).is_ok()
        {
            wait_for(|| (self.base_hold.load(Relaxed) != 2).then_some(()));
        }
        let error =
            |code| format!("<?xml version=\"1.0\"?><Error><Code>{code}</Code></Error>").into();
        let fails =
            || self.failures_left.try_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok();
        let mut files = self.files.lock().unwrap();
        match method {
            "GET" if name.is_empty() => {
                let entry = |name| format!("<Contents><Key>{name}</Key><Size>1</Size></Contents>");
                let entries = String::from_iter(files.keys().map(entry));
                let space = "http://s3.amazonaws.com/doc/2006-03-01/";
                (
                    200,
                    format!("<ListBucketResult xmlns=\"{space}\">{entries}</ListBucketResult>")
                        .into(),
                )
            }
            "GET" => files.get(name).map_or((404, error("NoSuchKey")), |file| (200, file.clone())),
            "PUT" if name.ends_with(".segment") && fails() => (200, error("InternalError")),
            "DELETE" => (204, files.remove(name).map(|_| Vec::new()).unwrap_or_default()),
            _ => {
                files.insert(name.into(), body);
                (200, Vec::new())
            }
        }
    }
}

#[test]
fn an_error_with_the_status_200_is_an_error() {
    let mut site = Site::new();
    let (bucket, source) = (Bucket::start(&mut site), site.cluster(1, 4));
    fill(&source, "a");
    bucket.failures_left.store(2, Relaxed);
    site.run(&format!("backup --to {PLACE} {}", node(&source)));
    assert_eq!(site.restored(&format!("--from {PLACE}")), contents(&source));
    assert_eq!(bucket.failures_left.load(Relaxed), 0);
}

#[test]
fn a_prefix_that_a_url_would_shorten_is_refused() {
    let mut site = Site::new();
    let (bucket, source) = (Bucket::start(&mut site), site.cluster(1, 4));
    for prefix in ["./east", "east/../west", "."] {
        site.refuses(&format!("backup --to {PLACE}/{prefix} {}", node(&source)), "`.` or `..`");
    }
    assert!(bucket.files.lock().unwrap().is_empty());
    site.run(&format!("backup --to {PLACE} {}", node(&source)));
}

#[test]
fn a_follower_starts_before_the_place_is_listed_and_stops_if_a_file_is_missing() {
    let mut site = Site::new();
    let (bucket, source) = (Bucket::start(&mut site), site.cluster(1, 4));
    let backup = format!("backup --to {PLACE} {}", node(&source));
    fill(&source, "a");
    site.run(&backup);
    let count = || bucket.files.lock().unwrap().len();
    let before = count();

    bucket.holds_listings.store(true, Relaxed);
    let mut follower = site.spawn(&format!("{backup} --follow"));
    say(&source, ["DEL a:sold:1"]);
    wait_for(|| (count() > before).then_some(()));
    let (name, file) = bucket.files.lock().unwrap().pop_first().unwrap();
    bucket.holds_listings.store(false, Relaxed);
    assert!(!wait_for(|| follower.try_wait().unwrap()).success());

    bucket.files.lock().unwrap().insert(name, file);
    site.run(&backup);
    assert_eq!(site.restored(&format!("--from {PLACE}")), contents(&source));
}

#[test]
fn two_drops_at_once_damage_nothing_without_conditional_writes() {
    let mut site = Site::new();
    let (bucket, source) = (Bucket::start(&mut site), site.cluster(1, 4));
    let (backup, drop_all) = (
        format!("backup --to {PLACE} {}", node(&source)),
        format!("backup --to {PLACE} --drop-older-than 0s"),
    );
    fill(&source, "a");
    site.run(&backup);
    bucket.base_hold.store(1, Relaxed);
    let mut first = site.spawn(&drop_all);
    wait_for(|| (bucket.base_hold.load(Relaxed) == 2).then_some(()));
    say(&source, ["DEL a:sold:1"]);
    site.run(&backup);
    let second = site.attempt(&drop_all);
    bucket.base_hold.store(0, Relaxed);
    wait_for(|| first.try_wait().unwrap());

    assert_eq!(site.restored(&format!("--from {PLACE}")), contents(&source));
    assert!(second.unwrap_err().contains("another drop"));
    assert!(site.run(&drop_all).contains("in 1 files"));
}

#[test]
fn of_two_followers_one_stops_without_conditional_writes() {
    let mut site = Site::new();
    let (bucket, source) = (Bucket::start(&mut site), site.cluster(1, 4));
    let follow = format!("backup --to {PLACE} {} --follow", node(&source));
    fill(&source, "a");
    let mut first = site.spawn(&follow);
    wait_for(|| (bucket.files.lock().unwrap().len() > 1).then_some(()));
    let mut second = site.spawn(&follow);
    let ended = wait_for(|| first.try_wait().unwrap().or(second.try_wait().unwrap()));
    assert!(!ended.success());

    drop((first, second));
    say(&source, ["DEL a:sold:1"]);
    site.run(&format!("backup --to {PLACE} {}", node(&source)));
    site.run(&format!("backup --to {PLACE} --drop-older-than 0s"));
    assert_eq!(site.restored(&format!("--from {PLACE}")), contents(&source));
}
