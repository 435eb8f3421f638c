//! The manual's recipes for holding seats mean the same when a library resends them.

use braidstream_rig::{Rig, show};

const MANUAL: &str = include_str!("../../docs/commands.md");

/// The request in this row of the table.
fn row(step: &str) -> &'static str {
    MANUAL.split_once(&format!("\n| {step} | `")).unwrap().1.split_once('`').unwrap().0
}

fn script(number: usize) -> &'static str {
    let section = MANUAL.split_once("## Holding seats").unwrap().1;
    section.split("```lua\n").nth(number).unwrap().split_once("```").unwrap().0
}

#[derive(Clone, Copy)]
struct Recipe {
    request: &'static str,
    script: &'static str,
    successes: &'static [&'static str],
}

impl Recipe {
    /// Runs it on a show of its own, with holds that outlast the test.
    fn succeeds(self, rig: &Rig, show_number: usize, buyer: &str) -> bool {
        let words = self.request.split(' ').map(|word| {
            let word = if word == "script" { self.script } else { word };
            let word = word.replace("e7", &format!("e{show_number}")).replace("buyer", buyer);
            word.replace("8000", "8000000")
        });
        let words = Vec::from_iter(words);
        let reply = show(&rig.ask_until_served(&Vec::from_iter(words.iter().map(String::as_str))));
        assert!(!reply.starts_with('-'), "{words:?} got {reply}");
        self.successes.contains(&&*reply.replace(buyer, "buyer"))
    }
}

#[test]
fn each_recipe_is_safe_to_resend_after_a_move_a_pause_and_a_kill() {
    let plain = |step, successes| Recipe { request: row(step), script: "", successes };
    let scripted = |request, number| Recipe { request, script: script(number), successes: &["1"] };
    let on_fields = "EVAL script 1 e7:A buyer 12 13";
    assert!(MANUAL.contains(on_fields));
    let hold = plain("Hold one seat", &["Null", "buyer"]);
    let purchases: [&[Recipe]; 5] = [
        &[hold],
        &[hold, plain("Confirm", &["buyer", "sold:buyer"])],
        &[scripted(row("Hold several or none"), 1)],
        &[scripted(on_fields, 2)],
        &[scripted(on_fields, 2), scripted(on_fields, 3)],
    ];
    let mut rig = Rig::start(3);
    for (show, steps) in purchases.iter().enumerate() {
        assert!(steps.iter().all(|step| step.succeeds(&rig, show, "ann")), "purchase {show}");
    }
    let resend = |rig: &Rig| {
        for (show, step) in purchases.iter().map(|steps| steps.last().unwrap()).enumerate() {
            assert!(step.succeeds(rig, show, "ann"), "the repeat of purchase {show} was denied");
            assert!(!step.succeeds(rig, show, "bob"), "purchase {show} succeeded for two buyers");
        }
    };
    resend(&rig);
    rig.run("drain 1");
    resend(&rig);
    rig.cluster.pause(2).unwrap();
    rig.wait_until(|status| braidstream_rig::actives_on(status, 2) == 0);
    rig.cluster.resume(2).unwrap();
    resend(&rig);
    rig.run("drain --undo 1");
    rig.settle();
    rig.cluster.kill(2).unwrap();
    resend(&rig);

    let release = plain("Release", &["0", "1"]);
    assert!(release.succeeds(&rig, 0, "ann") && hold.succeeds(&rig, 0, "bob"));
    assert!(release.succeeds(&rig, 0, "ann") && !hold.succeeds(&rig, 0, "cy"));
}
