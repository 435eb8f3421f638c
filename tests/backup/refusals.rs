//! What a restore refuses before it changes anything, and how it goes on after an interruption.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use braidstream_local::Cluster;

use crate::line::Line;
use crate::rig::{Contents, PATIENCE, Site, contents, fill, node, program, say, wait_for};

#[test]
fn a_bad_backup_or_a_cluster_with_data_is_refused_and_nothing_changes() {
    let site = Site::new();
    let (source, target) = (site.cluster(1, 4), site.cluster(1, 4));
    let backup = format!("backup --to b {}", node(&source));
    let restore = format!("restore --from b {}", node(&target));
    site.refuses(&restore, "there is no backup in b");
    for name in ["a", "b"] {
        fill(&source, name);
        site.run(&backup);
    }
    let files = fs::read_dir(site.path("b")).unwrap().map(|entry| entry.unwrap().path());
    for path in files.chain([site.path("b")]) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }

    let segments = site.segments("b");
    for path in [&site.path("b/head"), &segments[0], segments.last().unwrap()] {
        let (good, name) = (fs::read(path).unwrap(), path.file_name().unwrap().display());
        let mut flipped = good.clone();
        flipped[good.len() / 2] ^= 0xff;
        let other = fs::read(segments.iter().find(|it| *it != path).unwrap()).unwrap();
        for bad in [&flipped, &good[..good.len() - 1], &other] {
            fs::write(path, bad).unwrap();
            site.refuses(&restore, &format!("{name} is damaged"));
            site.refuses("backup --to b --check", &format!("{name} is damaged"));
        }
        fs::remove_file(path).unwrap();
        site.refuses(&restore, &format!("{name} is missing"));
        site.refuses(&backup, &format!("{name} is missing"));
        fs::write(path, good).unwrap();
    }
    assert!(site.run("backup --to b --check").contains("intact"));
    site.refuses(&format!("backup --to b {}", node(&target)), "back up to a new place");
    assert_eq!(contents(&target), Contents::new());

    say(&target, ["SET mine 1"]);
    site.refuses(&restore, "the cluster holds 1 keys");
    assert_eq!(contents(&target).len(), 1);
    say(&target, ["DEL mine"]);
    site.run(&restore);
    assert_eq!(contents(&target), contents(&source));
}

#[test]
fn a_first_run_that_was_cut_short_is_refused_until_another_finishes_it() {
    let site = Site::new();
    let (mut source, target) = (site.cluster(3, 4), site.cluster(1, 4));
    fill(&source, "a");
    source.kill(1).unwrap();
    source.kill(2).unwrap();
    let backup = format!("backup --to b {}", node(&source));
    let first = site.spawn(&backup);
    wait_for(|| site.path("b/head").exists().then_some(()));
    site.refuses(&backup, "another backup is using it");
    drop(first);
    site.refuses(&format!("restore --from b {}", node(&target)), "the backup is unfinished");
    site.refuses("backup --to b --check", "the backup is unfinished");

    source.start_stopped().unwrap();
    source.wait_healthy(PATIENCE).unwrap();
    site.run(&backup);
    site.run(&format!("restore --from b {}", node(&target)));
    assert_eq!(contents(&target), contents(&source));
}

#[test]
fn an_interrupted_restore_can_be_run_again_and_outlasts_a_failover() {
    let site = Site::new();
    let (source, mut target) = (site.cluster(1, 2), site.cluster(3, 16));
    fill(&source, "a");
    let backup = format!("backup --to b {}", node(&source));
    site.run(&backup);
    let copy = Command::new("cp").current_dir(site.path("")).args(["-r", "b", "c"]).status();
    assert!(copy.unwrap().success());
    say(&source, ["SET seat ada"]);
    site.run(&backup);
    let expected = contents(&source);

    // With no memory, each of the two partitions takes a pass. A pipe holds each pass back.
    let restore = format!("restore --from b --memory 1 {}", node(&target));
    let path = site.segments("b").remove(0);
    let segment = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    let wait_at_the_pipe = || fs::File::options().write(true).open(&path).unwrap();
    let first = site.spawn(&restore);
    fs::write(&path, &segment).unwrap();
    wait_for(|| (contents(&target).len() > 1).then_some(()));
    let pipe = wait_at_the_pipe();
    drop((first, pipe));
    assert!(contents(&target).len() < expected.len());

    // It keeps to its first aim, though the backup has grown.
    fill(&source, "later");
    site.run(&backup);
    let until = site.spans("b")[0].0;
    site.refuses(&format!("{restore} --until {until}"), "part of another restore");
    // The copy has the same segment numbers, with other contents.
    site.run(&format!("backup --to c {}", node(&source)));
    site.refuses(&format!("restore --from c {}", node(&target)), "part of another restore");
    let mut second = site.spawn(&restore);
    let mut pipe = wait_at_the_pipe();
    fs::write(site.path("whole"), &segment).unwrap();
    fs::rename(site.path("whole"), &path).unwrap();
    target.kill(1).unwrap();
    std::io::Write::write_all(&mut pipe, &segment).unwrap();
    drop(pipe);
    assert!(wait_for(|| second.try_wait().unwrap()).success());
    target.start(1).unwrap();
    target.wait_until(PATIENCE, |status| status.is_settled()).unwrap();
    assert_eq!(contents(&target), expected);
}

#[test]
fn a_shorter_copy_of_the_backup_cannot_finish_a_restore_and_is_not_called_damaged() {
    let site = Site::new();
    let (source, mut target) = (site.cluster(1, 2), Cluster::open(site.plan(1, 2)).unwrap());
    let line = Line::to(&mut target);
    target.start_all().unwrap();
    target.wait_healthy(PATIENCE).unwrap();
    fill(&source, "a");
    let follower = site.spawn(&format!("backup --to b {} --follow", node(&source)));
    site.wait_for_backup("b");
    fs::create_dir(site.path("c")).unwrap();
    let copy = |path: &Path| fs::copy(path, site.path("c").join(path.file_name().unwrap()));
    copy(&site.path("b/head")).unwrap();
    for path in site.segments("b") {
        copy(&path).unwrap();
    }
    say(&source, ["SET last-seat ada"]);
    site.wait_for_backup("b");
    drop(follower);

    let restore = |place| format!("restore --from {place} {}", node(&target));
    line.fail_at("last-seat");
    let first = site.spawn(&restore("b"));
    line.wait_for_failure();
    drop(first);
    line.mend();
    site.refuses(&restore("c"), "part of another restore");
    site.run(&restore("b"));
    assert_eq!(contents(&target), contents(&source));
}

#[test]
fn a_low_soft_limit_of_open_files_stops_no_restore() {
    let site = Site::new();
    let (source, target) = (site.cluster(1, 64), site.cluster(3, 64));
    fill(&source, "a");
    site.run(&format!("backup --to b {}", node(&source)));
    let script = format!(r#"ulimit -Sn 5; exec "$0" restore --from b {}"#, node(&target));
    let mut cramped = Command::new("sh");
    cramped.current_dir(site.path("")).args(["-c", &script]).arg(program());
    let output = cramped.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(contents(&target), contents(&source));
}

#[test]
fn a_backup_names_the_right_that_its_user_lacks() {
    let site = Site::new();
    let source = site.cluster(1, 2);
    say(&source, ["ACL SETUSER saver on >sesame ~* alldbs +@all -function"]);
    std::fs::write(site.path("password"), "sesame").unwrap();
    let backup = format!("backup --to b --user saver --password-file password {}", node(&source));
    site.refuses(&backup, "NOPERM");
    say(&source, ["ACL SETUSER saver +function|list"]);
    site.run(&backup);
}
