//! A stand-in for S3 on loopback, which misbehaves on request.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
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
    ever_written: Mutex<BTreeSet<String>>,
    holds_listings: AtomicBool,
    rejects_conditions: AtomicBool,
    ignores_conditions: AtomicBool,
    /// In `If-Match`, only a tag without its quotes can match. Otherwise only one with them can.
    wants_bare_tags: AtomicBool,
    /// Any tag without quotes matches.
    ignores_bare_tags: AtomicBool,
    /// As a bucket with Object Lock does.
    wants_checksums: AtomicBool,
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
        let condition = head.iter().find_map(|line| line.strip_prefix("if-"));
        let written_tag = (method == "PUT").then(|| tag_of(&body));
        let has_checksum = head.iter().any(|line| line.starts_with("content-md5: "));
        let (status, body) = match method {
            "PUT" if self.wants_checksums.load(Relaxed) && !has_checksum => (400, Vec::new()),
            _ => self.answer(method, name, condition, body),
        };
        let (tag, length) = (written_tag.unwrap_or_else(|| tag_of(&body)), body.len());
        let fields = format!("connection: close\r\netag: \"{tag}\"\r\ncontent-length: {length}");
        stream.write_all(
            &[format!("HTTP/1.1 {status} -\r\n{fields}\r\n\r\n").into_bytes(), body].concat(),
        )
    }

    fn answer(
        &self,
        method: &str,
        name: &str,
        condition: Option<&str>,
        body: Vec<u8>,
    ) -> (u16, Vec<u8>) {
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
        let holding = match files.get(name).map(|file| tag_of(file)) {
            Some(tag) if self.wants_bare_tags.load(Relaxed) => format!("match: {tag}"),
            Some(tag) => format!("match: \"{tag}\""),
            None => "none-match: *".into(),
        };
        let is_ignored =
            |it: &str| self.ignores_bare_tags.load(Relaxed) && !it.ends_with(['"', '*']);
        let is_unmet = condition.is_some_and(|it| it != holding && !is_ignored(it));
        match method {
            _ if condition.is_some() && self.rejects_conditions.load(Relaxed) => (501, Vec::new()),
            _ if is_unmet && !self.ignores_conditions.load(Relaxed) => (412, Vec::new()),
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
                self.ever_written.lock().unwrap().insert(name.into());
                files.insert(name.into(), body);
                (200, Vec::new())
            }
        }
    }
}

fn tag_of(file: &[u8]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(file)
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
fn a_server_that_rejects_conditional_writes_is_refused_for_that() {
    let mut site = Site::new();
    let (bucket, source) = (Bucket::start(&mut site), site.cluster(1, 4));
    let backup = format!("backup --to {PLACE} {}", node(&source));
    fill(&source, "a");
    bucket.rejects_conditions.store(true, Relaxed);
    site.refuses(&backup, "rejects conditional writes");
    assert!(bucket.files.lock().unwrap().keys().eq(["probe"]));

    bucket.rejects_conditions.store(false, Relaxed);
    site.run(&backup);
    bucket.rejects_conditions.store(true, Relaxed);
    site.refuses(&backup, "rejects conditional writes");
    site.refuses(
        &format!("backup --to {PLACE} --drop-older-than 0s"),
        "rejects conditional writes",
    );
    assert_eq!(site.restored(&format!("--from {PLACE}")), contents(&source));
}

#[test]
fn a_bucket_may_want_checksums_and_tags_without_quotes() {
    let mut site = Site::new();
    let (bucket, source) = (Bucket::start(&mut site), site.cluster(1, 4));
    for switch in [&bucket.wants_bare_tags, &bucket.wants_checksums] {
        switch.store(true, Relaxed);
    }
    let backup = format!("backup --to {PLACE} {}", node(&source));
    // The first round creates `head` and `base`, and the second replaces them.
    for round in ["a", "b"] {
        fill(&source, round);
        site.run(&backup);
        site.run(&format!("backup --to {PLACE} --drop-older-than 0s"));
    }

    // Now a bare tag would overwrite a rival's file. The server is at fault, and no other backup.
    bucket.ignores_bare_tags.store(true, Relaxed);
    site.refuses(&backup, "refuses a conditional write though the file is unchanged");
    assert_eq!(site.restored(&format!("--from {PLACE}")), contents(&source));
}

#[test]
fn only_the_proxy_for_the_endpoints_scheme_is_used() {
    let mut site = Site::new();
    Bucket::start(&mut site);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let broken_proxy = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || listener.incoming().for_each(drop));
    for (variable, value, error) in [
        ("HTTPS_PROXY", &*broken_proxy, "there is no backup"),
        ("HTTP_PROXY", &broken_proxy, "no answer from"),
        ("NO_PROXY", "127.0.0.1", "there is no backup"),
    ] {
        site.environment.push((variable, value.into()));
        site.refuses(&format!("backup --to {PLACE} --list"), error);
    }
}

#[test]
fn a_prefix_that_a_url_would_shorten_is_refused() {
    let mut site = Site::new();
    let (bucket, source) = (Bucket::start(&mut site), site.cluster(1, 4));
    for prefix in ["./east", "east/../west", "."] {
        site.refuses(&format!("backup --to {PLACE}/{prefix} {}", node(&source)), "`.` or `..`");
    }
    site.refuses(&format!("backup --to {PLACE}/east\\west {}", node(&source)), "backslash");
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
fn a_drop_that_another_overtakes_fails_and_damages_nothing() {
    let mut site = Site::new();
    let (bucket, source) = (Bucket::start(&mut site), site.cluster(1, 4));
    let backup = format!("backup --to {PLACE} {}", node(&source));
    let drop_all = format!("backup --to {PLACE} --drop-older-than 0s");
    // The first round finds no `base`, and the second replaces one.
    for round in ["a", "b"] {
        fill(&source, round);
        site.run(&backup);
        bucket.base_hold.store(1, Relaxed);
        let mut first = site.spawn_with_errors_in("said", &drop_all);
        wait_for(|| (bucket.base_hold.load(Relaxed) == 2).then_some(()));
        say(&source, [format!("DEL {round}:sold:1")]);
        site.run(&backup);
        site.run(&drop_all);
        bucket.base_hold.store(0, Relaxed);
        assert!(!wait_for(|| first.try_wait().unwrap()).success());
        let said = std::fs::read_to_string(site.path("said")).unwrap();
        assert!(said.contains("another backup is using it"), "{said}");
        assert_eq!(site.restored(&format!("--from {PLACE}")), contents(&source));
    }
    assert!(site.run(&drop_all).contains("in 1 files"));
    // So killed drops cannot pile up files that no later one deletes.
    let names = bucket.ever_written.lock().unwrap();
    assert!(names.iter().filter(|it| !it.ends_with(".segment")).eq(["base", "head", "probe"]));
}

#[test]
fn a_server_that_ignores_conditional_writes_can_only_be_read() {
    let mut site = Site::new();
    let (bucket, source) = (Bucket::start(&mut site), site.cluster(1, 4));
    let backup = format!("backup --to {PLACE} {}", node(&source));
    fill(&source, "a");
    site.run(&backup);
    let (first, (moment, _)) = (contents(&source), site.spans(PLACE)[0]);
    let files = bucket.files.lock().unwrap().clone();

    bucket.ignores_conditions.store(true, Relaxed);
    say(&source, ["DEL a:sold:1"]);
    for flags in ["", "--follow", "--drop-older-than 0s"] {
        site.refuses(&format!("{backup} {flags}"), "no conditional writes");
    }
    assert!(*bucket.files.lock().unwrap() == files);
    site.run(&format!("backup --to {PLACE} --check"));
    assert_eq!(site.restored(&format!("--from {PLACE} --until {moment}")), first);
}
