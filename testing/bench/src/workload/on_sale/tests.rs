use std::collections::HashSet;

use super::*;
use crate::options::Options;
use crate::workload::Effect;

type Answer = Value<&'static [u8]>;

fn on_sale() -> OnSale {
    OnSale::new(&Plan::new(Options { seed: Some(1), ..Options::default() }), 0)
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
                assert!(HOLD_MS.contains(&sale.lifetime_ms(&hold, now_ms)));
                assert!((50..=250).contains(&sale.tickets.held(hold.serial).len()));
                (&mut holds, Value::Integer(1))
            }
            Op::Rival(_) => (&mut rivals, Value::Null),
            Op::Confirm(hold) => (&mut confirms, answer(hold.count, true)),
            Op::Release(hold) => (&mut releases, answer(hold.count, true)),
            Op::ReadHold(_) | Op::ReadRow(_) => panic!("the plain on-sale has no reads"),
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
