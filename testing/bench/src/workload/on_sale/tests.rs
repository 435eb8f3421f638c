use std::collections::HashSet;

use super::*;
use crate::options::Options;
use crate::workload::Effect;

type Answer = Value<&'static [u8]>;

fn on_sale() -> OnSale {
    sale_with(Options::default())
}

fn sale_with(options: Options) -> OnSale {
    OnSale::new(&Plan::new(Options { seed: Some(1), ..options }), 0)
}

fn varied_sale() -> OnSale {
    sale_with(Options { workload: WorkloadName::VariedSale, ..Options::default() })
}

fn at(now_ms: u32) -> Times {
    Times { sent_ms: now_ms, answered_ms: now_ms }
}

fn answer(count: u8, yes: bool) -> Answer {
    Value::Array(vec![Value::Integer(yes.into()); count.into()])
}

/// A hold that was granted at time 0.
fn granted(sale: &mut OnSale, fate: Fate) -> Hold {
    let hold = Hold { fate, ..sale.new_hold(7, None) };
    sale.check(Op::Hold(hold), &Answer::Integer(1), at(0)).unwrap();
    sale.deciding.pop().or_else(|| sale.expiring.pop()).unwrap()
}

#[test]
fn the_mix_is_as_defined_and_seats_are_sold_again() {
    let mut sale = on_sale();
    let (mut holds, mut rivals, mut confirms, mut releases) = (0.0, 0.0, 0.0, 0.0);
    let (mut singles, mut in_top_section, mut seats_held) = (0.0, 0.0, 0.0);
    let mut distinct_seats = HashSet::new();
    for now_ms in (0..200_000).flat_map(|now_ms| [now_ms; 2]) {
        let (op, _) = sale.next(now_ms);
        let (count, reply) = match op {
            Op::Hold(hold) => {
                singles += f64::from(hold.count == 1);
                in_top_section += f64::from(hold.section == 0);
                seats_held += f64::from(hold.count);
                distinct_seats.extend(hold.seats().iter().copied());
                assert!((5_000..=10_000).contains(&sale.lifetime_ms(&hold, now_ms)));
                assert!((50..=250).contains(&sale.tickets.held(hold.serial).len()));
                (&mut holds, Value::Integer(1))
            }
            Op::Rival(_) => (&mut rivals, Value::Null),
            Op::Confirm(hold) => (&mut confirms, answer(hold.count, true)),
            Op::Release(hold) => (&mut releases, answer(hold.count, true)),
            _ => panic!("the plain on-sale has no {op:?}"),
        };
        *count += 1.0;
        sale.check(op, &reply, at(now_ms)).unwrap();
    }
    let assert_near =
        |share: f64, wanted: f64| assert!((share / wanted - 1.0).abs() < 0.05, "{share}");
    assert_near(rivals / (holds + rivals), 0.1);
    assert_near(singles / holds, 0.5);
    assert_near(seats_held / holds, 2.0);
    assert_near(confirms / holds, 0.5);
    assert_near(releases / holds, 0.25);
    assert_near(in_top_section / holds, 1.0 / 5.295 / 6.020);
    assert!((distinct_seats.len() as f64) < 0.62 * seats_held, "{}", distinct_seats.len());
}

#[test]
fn long_holds_last_minutes_and_are_checked_for_as_long() {
    let options = Options { workload: WorkloadName::LongHolds, ..Options::default() };
    let mut sale = OnSale::new(&Plan::new(options), 0);
    let hold = Hold { count: 1, fate: Fate::Confirm, ..sale.new_hold(7, None) };
    sale.check(Op::Hold(hold), &Answer::Integer(1), at(0)).unwrap();
    assert!(sale.deciding.pop_due(11_000).is_none());
    let read = Op::ReadHold(sale.deciding.pop_due(121_000).unwrap());
    assert!(sale.check(read, &Answer::Null, at(299_000)).is_err());
    assert!(sale.check(read, &Answer::Null, at(601_000)).is_ok());
}

#[test]
fn a_confirm_must_succeed_in_time_may_fail_near_the_end_and_must_fail_after_it() {
    let mut sale = on_sale();
    let mut confirm = |ms_from_expiry: i32, yes| {
        let hold = granted(&mut sale, Fate::Confirm);
        let now_ms = sale.lifetime_ms(&hold, 0).strict_add_signed(ms_from_expiry);
        sale.check(Op::Confirm(hold), &answer(hold.count, yes), at(now_ms))
    };
    assert!(confirm(-1_000, false).unwrap_err().starts_with("lost write"));
    assert_eq!(confirm(-100, false), Ok(Effect::Refused));
    assert_eq!(confirm(100, true), Ok(Effect::Wrote));
    assert!(confirm(1_000, true).unwrap_err().contains("outlived"));
}

#[test]
fn a_seat_that_an_unanswered_rival_may_yet_take_is_not_sold_again() {
    for (loss, is_sold_again) in [(Loss::NotApplied, true), (Loss::Unknown, false)] {
        let mut sale = on_sale();
        let hold = granted(&mut sale, Fate::Expire);
        let rival = sale.rival(0).unwrap();
        sale.lost(rival, loss);
        sale.free(hold.section, hold.seats());
        let on_sale: Vec<_> = (0..8).map(|_| sale.venue.take(hold.section)).collect();
        assert_eq!(on_sale.contains(&hold.seats[0]), is_sold_again);
    }
}

#[test]
fn a_hold_that_is_still_there_after_its_time_is_wrong() {
    let mut sale = on_sale();
    let hold = Hold { count: 1, ..granted(&mut sale, Fate::Expire) };
    let reply = Value::Bulk(sale.tickets.held(hold.serial).to_vec());
    assert_eq!(sale.check(Op::ReadHold(hold), &reply, at(1_000)), Ok(Effect::Read { keys: 1 }));
    assert!(sale.check(Op::ReadHold(hold), &reply, at(11_000)).unwrap_err().contains("outlived"));
}

#[test]
fn holds_last_as_long_as_asked_and_buyers_take_their_time_accordingly() {
    let mut sale = sale_with(Options { hold_seconds: Some(30..=60), ..Options::default() });
    let holds = Vec::from_iter((0..2_000).map(|_| sale.new_hold(7, None)));
    let lifetimes = Vec::from_iter(holds.iter().map(|hold| sale.lifetime_ms(hold, 0)));
    let thoughts = Vec::from_iter((0..2_000).map(|_| sale.think_ms()));
    for (times, shortest, longest) in [(lifetimes, 30_000, 60_000), (thoughts, 1_200, 12_000)] {
        assert!((shortest..shortest + 200).contains(times.iter().min().unwrap()));
        assert!((longest - 200..=longest).contains(times.iter().max().unwrap()));
    }
}

#[test]
fn the_hottest_section_changes_on_time_and_is_as_hot() {
    let mut sale = sale_with(Options { shift_every: Some(20), ..Options::default() });
    sale.start(7_000);
    let hottest = [7_000, 26_999, 27_000, 47_000].map(|now_ms| {
        let mut buyers = vec![0; EVENTS * SECTIONS_PER_EVENT];
        for _ in 0..20_000 {
            let (Op::Hold(hold), _) = sale.next(now_ms) else { panic!("no hold was granted") };
            buyers[usize::from(hold.section)] += 1;
        }
        let (section, most) = buyers.into_iter().enumerate().max_by_key(|it| it.1).unwrap();
        assert!((520..740).contains(&most), "{most}");
        hash_tag(section as u16)
    });
    assert_eq!(hottest, [*b"{e00:s000}", *b"{e00:s000}", *b"{e37:s061}", *b"{e74:s122}"]);
}

#[test]
fn the_threads_fill_all_sections_evenly_and_rivals_go_for_those_seats() {
    let plan = Plan::new(Options { sold_seats: 640_000, threads: Some(3), ..Options::default() });
    let mut rows = vec![0; EVENTS * SECTIONS_PER_EVENT];
    for thread in 0..3 {
        let mut sale = OnSale::new(&plan, thread);
        while let Some(op @ Op::SellRow(row)) = sale.prepare() {
            rows[usize::from(sale.venue.section_of_row(row))] += 1;
            sale.check(op, &Answer::Simple(b"OK"), at(0)).unwrap();
        }
        let rival = sale.rival(0).unwrap();
        let verdict = sale.check(rival, &Answer::Integer(1), at(1_000_000));
        assert!(verdict.unwrap_err().starts_with("double hold"));
        assert!(sale.check(Op::SellRow(0), &Answer::Null, at(0)).is_err());
    }
    assert!(rows.iter().all(|&count| count == 2));
}

#[test]
fn the_varied_sale_has_its_mix() {
    let mut sale = varied_sale();
    let holds = Vec::from_iter((0..20_000).map(|_| sale.new_hold(7, None)));
    let percent = |is: &dyn Fn(&Hold) -> bool| holds.iter().filter(|it| is(it)).count() / 200;
    assert!((48..52).contains(&percent(&|hold| hold.by_msetnx)));
    assert!((23..27).contains(&percent(&|hold| hold.extends)));
    assert!((4..6).contains(&percent(&|hold| sale.lifetime_ms(hold, 0) == 600_000)));
}

#[test]
fn a_hold_by_msetnx_needs_every_expiry_to_be_set() {
    let mut sale = varied_sale();
    for (last, is_right) in [(1, true), (0, false)] {
        let hold = Hold { count: 1, by_msetnx: true, ..sale.new_hold(7, None) };
        let reply = Answer::Array(vec![Value::Integer(1), Value::Integer(last)]);
        assert_eq!(sale.check(Op::Hold(hold), &reply, at(0)).is_ok(), is_right);
    }
}

/// The extension of a hold that was granted at time 0, and the hold's lifetime.
fn extension(sale: &mut OnSale) -> (Op, Hold, u32) {
    let hold = Hold { extends: true, fate: Fate::Confirm, ..sale.new_hold(7, None) };
    sale.check(Op::Hold(hold), &Answer::Integer(1), at(0)).unwrap();
    let lifetime_ms = sale.lifetime_ms(&hold, 0);
    assert!(sale.deciding.pop_due(lifetime_ms * 3 / 4).is_none());
    let (op @ Op::Extend(hold), true) = sale.next(lifetime_ms * 5 / 6) else { panic!() };
    (op, hold, lifetime_ms)
}

#[test]
fn an_extension_must_succeed_in_time_and_must_fail_after_the_holds_end() {
    let extend = |ms_from_expiry: i32, yes| {
        let mut sale = on_sale();
        let (op, hold, lifetime_ms) = extension(&mut sale);
        sale.check(op, &answer(hold.count, yes), at(lifetime_ms.strict_add_signed(ms_from_expiry)))
    };
    assert_eq!(extend(-500, true), Ok(Effect::Wrote));
    assert!(extend(-500, false).unwrap_err().starts_with("lost write"));
    assert_eq!(extend(100, false), Ok(Effect::Refused));
    assert!(extend(1_000, true).unwrap_err().contains("outlived"));
}

#[test]
fn an_extended_hold_that_ends_at_its_old_time_is_lost() {
    let mut sale = on_sale();
    let (op, hold, lifetime_ms) = extension(&mut sale);
    sale.check(op, &answer(hold.count, true), at(lifetime_ms - 500)).unwrap();
    let after_ms = lifetime_ms + 2_000;
    let (confirm @ Op::Confirm(_), _) = sale.next(after_ms) else { panic!("no confirm is due") };
    let verdict = sale.check(confirm, &answer(hold.count, false), at(after_ms));
    assert!(verdict.unwrap_err().starts_with("lost write"));
}

#[test]
fn a_late_extension_may_meet_a_rivals_hold() {
    let mut sale = on_sale();
    let (op, hold, lifetime_ms) = extension(&mut sale);
    let rival = sale.rival(0).unwrap();
    sale.check(rival, &Answer::Integer(1), at(lifetime_ms + 500)).unwrap();
    sale.check(op, &answer(hold.count, true), at(lifetime_ms + 1_000)).unwrap();
}

#[test]
fn a_seat_that_an_unanswered_extension_may_yet_reach_is_not_sold() {
    let mut sale = on_sale();
    let (op, hold, _) = extension(&mut sale);
    sale.lost(op, Loss::Unknown);
    assert!(sale.deciding.pop().or_else(|| sale.expiring.pop()).is_none());
    assert_eq!(sale.venue.get(hold.seats[0]), Seat::Unsure { serial: hold.serial });
}
