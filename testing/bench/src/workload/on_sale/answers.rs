//! Which answers the on-sale allows, and what each one teaches about the seats.

use braidstream_seats::resp::Value;

use super::venue::Seat;
use super::{CLOCK_SLACK_MS, EXTEND_AT_PERCENT, Fate, Hold, OnSale};
use crate::workload::text::show;
use crate::workload::{Effect, Times, Verdict};

impl OnSale {
    pub(super) fn check_hold<B: AsRef<[u8]>>(
        &mut self,
        hold: Hold,
        reply: &Value<B>,
        times: Times,
    ) -> Verdict {
        // An MSETNX is followed by a PEXPIRE for each seat.
        let answers = if hold.by_msetnx { 1 + hold.seats().len() } else { 1 };
        if all_succeeded(reply, answers) != Some(true) {
            return Err(self.write_off(&hold, "free seat refused", reply));
        }
        self.follow(hold, times);
        Ok(Effect::Wrote)
    }

    pub(super) fn check_extension<B: AsRef<[u8]>>(
        &mut self,
        hold: Hold,
        reply: &Value<B>,
        times: Times,
    ) -> Verdict {
        let is_in_time = times.answered_ms < hold.safe_until_ms;
        let outcome = all_succeeded(reply, hold.seats().len());
        // Once the hold has ended a rival may get its first seat, and PEXPIRE cannot tell whose it is.
        if !is_in_time && self.venue.is_contested(hold.seats[0]) {
            self.mark(hold.seats(), Seat::Unchecked);
            return Ok(if outcome == Some(true) { Effect::Wrote } else { Effect::Refused });
        }
        if let Some(problem) = problem_with(&hold, outcome, times) {
            return Err(self.write_off(&hold, problem, reply));
        }
        if outcome == Some(false) {
            self.free(hold.section, hold.seats());
            return Ok(Effect::Refused);
        }
        self.follow(Hold { extends: false, ..hold }, times);
        Ok(Effect::Wrote)
    }

    /// Plans the next step of a hold whose lifetime began at `times`.
    fn follow(&mut self, mut hold: Hold, times: Times) {
        let lifetime_ms = self.lifetime_ms(&hold, times.sent_ms);
        hold.safe_until_ms = (times.sent_ms + lifetime_ms).saturating_sub(CLOCK_SLACK_MS);
        hold.gone_after_ms = times.answered_ms + lifetime_ms + CLOCK_SLACK_MS;
        if hold.fate != Fate::Release {
            self.set_landmark(hold);
        }
        if hold.extends {
            self.deciding.add(times.sent_ms + lifetime_ms / 100 * EXTEND_AT_PERCENT, hold);
        } else if matches!(hold.fate, Fate::Confirm | Fate::Release) {
            let due_ms = times.answered_ms + self.think_ms();
            self.deciding.add(due_ms, hold);
        } else {
            self.let_expire(hold);
        }
    }

    pub(super) fn check_row_sale<B: AsRef<[u8]>>(&mut self, row: u32, reply: &Value<B>) -> Verdict {
        let (section, seats) = (self.venue.section_of_row(row), Self::row_seats(row));
        if succeeded(reply) != Some(true) {
            return Err(self.describe("MSET refused", section, seats[0], reply));
        }
        seats.into_iter().for_each(|seat| self.venue.set(seat, Seat::Sold { serial: seat }));
        self.set_landmark(Hold {
            seats: [seats[0]; 4],
            count: 1,
            fate: Fate::Confirm,
            by_msetnx: false,
            extends: false,
            section,
            serial: seats[0],
            safe_until_ms: u32::MAX,
            gone_after_ms: u32::MAX,
        });
        Ok(Effect::Wrote)
    }

    pub(super) fn check_rival<B: AsRef<[u8]>>(
        &mut self,
        rival: &Hold,
        reply: &Value<B>,
        times: Times,
    ) -> Verdict {
        let outcome = succeeded(reply);
        if outcome == Some(false) {
            self.rival_took_nothing(rival);
            return Ok(Effect::Refused);
        }
        self.rival_may_have_won(rival);
        if outcome == Some(true) && times.answered_ms >= rival.safe_until_ms {
            return Ok(Effect::Wrote);
        }
        let taken = split_rival(rival).0;
        Err(self.describe("double hold: a taken seat was not refused", rival.section, taken, reply))
    }

    /// Checks the answer to a confirm or a release.
    pub(super) fn check_decision<B: AsRef<[u8]>>(
        &mut self,
        hold: Hold,
        reply: &Value<B>,
        times: Times,
    ) -> Verdict {
        let outcome = all_succeeded(reply, hold.seats().len());
        if let Some(problem) = problem_with(&hold, outcome, times) {
            return Err(self.write_off(&hold, problem, reply));
        }
        let changed = outcome == Some(true);
        if changed && hold.fate == Fate::Confirm {
            self.mark(hold.seats(), Seat::Sold { serial: hold.serial });
            self.set_landmark(Hold { safe_until_ms: u32::MAX, ..hold });
        } else {
            self.free(hold.section, hold.seats());
        }
        Ok(if changed { Effect::Wrote } else { Effect::Refused })
    }

    pub(super) fn check_hold_read<B: AsRef<[u8]>>(
        &self,
        hold: &Hold,
        reply: &Value<B>,
        times: Times,
    ) -> Verdict {
        let Hold { serial, safe_until_ms, gone_after_ms, .. } = *hold;
        self.check_seats(hold.section, hold.seats(), reply, |seat, value| {
            if times.answered_ms < safe_until_ms {
                let is_held =
                    safe_until_ms != u32::MAX && value == Some(&self.tickets.held(serial));
                let is_right = is_held || value == Some(&self.tickets.sold(serial));
                Some(is_right.then_some(()).ok_or("lost write: a hold or sale is not there"))
            } else if times.sent_ms > gone_after_ms && !self.venue.is_contested(seat) {
                Some(value.is_none().then_some(()).ok_or("a hold outlived its time"))
            } else {
                None
            }
        })
    }

    pub(super) fn check_row<B: AsRef<[u8]>>(&self, row: u32, reply: &Value<B>) -> Verdict {
        let section = self.venue.section_of_row(row);
        self.check_seats(section, &Self::row_seats(row), reply, |seat, value| {
            let (is_right, problem) = match self.venue.get(seat) {
                Seat::Free { .. } => (value.is_none(), "lost write: a free seat is taken"),
                Seat::Sold { serial } => {
                    (value == Some(&self.tickets.sold(serial)), "lost write: a sale is not there")
                }
                Seat::Unsure { serial } if !self.venue.is_contested(seat) => {
                    let allowed = [self.tickets.held(serial), self.tickets.sold(serial)];
                    let is_allowed = |value: &[u8]| allowed.iter().any(|ticket| **ticket == *value);
                    (value.is_none_or(is_allowed), "a seat holds a value that is not its own")
                }
                Seat::Unsure { .. } | Seat::Taken | Seat::Unchecked => return None,
            };
            Some(is_right.then_some(()).ok_or(problem))
        })
    }

    /// `judge` gives `None` for a seat that may hold anything. Such seats are not counted as read.
    fn check_seats<B: AsRef<[u8]>>(
        &self,
        section: u16,
        seats: &[u32],
        reply: &Value<B>,
        judge: impl Fn(u32, Option<&[u8]>) -> Option<Result<(), &'static str>>,
    ) -> Verdict {
        let values = reply.as_array().unwrap_or(std::slice::from_ref(reply));
        let is_value = |value: &Value<B>| matches!(value, Value::Bulk(_) | Value::Null);
        if values.len() != seats.len() || !values.iter().all(is_value) {
            return Err(self.describe("malformed answer to a read", section, seats[0], reply));
        }
        let mut keys = 0;
        for (&seat, value) in seats.iter().zip(values) {
            if let Some(judgement) = judge(seat, value.as_bytes()) {
                judgement.map_err(|problem| self.describe(problem, section, seat, value))?;
                keys += 1;
            }
        }
        Ok(Effect::Read { keys })
    }

    pub(super) fn rival_took_nothing(&mut self, rival: &Hold) {
        let (taken, free) = split_rival(rival);
        self.venue.end_contest(taken);
        self.free(rival.section, free);
    }

    /// The taken seat stays contested for good.
    pub(super) fn rival_may_have_won(&mut self, rival: &Hold) {
        self.mark(split_rival(rival).1, Seat::Unsure { serial: rival.serial });
    }

    fn set_landmark(&mut self, hold: Hold) {
        self.landmarks[usize::from(hold.section)] = Some(hold);
        self.latest_landmark = Some(hold);
    }

    /// Describes a wrong answer, and drops its seats so that it is reported only once.
    fn write_off<B: AsRef<[u8]>>(
        &mut self,
        hold: &Hold,
        problem: &str,
        reply: &Value<B>,
    ) -> String {
        self.mark(hold.seats(), Seat::Unchecked);
        self.describe(problem, hold.section, hold.seats[0], reply)
    }

    fn describe<B: AsRef<[u8]>>(
        &self,
        problem: &str,
        section: u16,
        seat: u32,
        got: &Value<B>,
    ) -> String {
        format!("{problem}: {} gave {}", self.tickets.key(section, seat).escape_ascii(), show(got))
    }
}

/// What is wrong, if anything, with the outcome of a request that needs all of a hold's seats.
fn problem_with(hold: &Hold, outcome: Option<bool>, times: Times) -> Option<&'static str> {
    match outcome {
        None => Some("torn transaction: its seats got different answers"),
        Some(true) if times.sent_ms > hold.gone_after_ms => Some("a hold outlived its time"),
        Some(false) if times.answered_ms < hold.safe_until_ms => {
            Some("lost write: a hold was gone before its time")
        }
        Some(_) => None,
    }
}

/// A rival's taken seat, and its free ones.
fn split_rival(rival: &Hold) -> (u32, &[u32]) {
    let last = usize::from(rival.count) - 1;
    (rival.seats[last], &rival.seats[..last])
}

/// Reads the answer to a conditional write. `None` if it is neither yes nor no.
fn succeeded<B: AsRef<[u8]>>(reply: &Value<B>) -> Option<bool> {
    match reply {
        Value::Simple(text) if text.as_ref() == b"OK" => Some(true),
        Value::Integer(1) => Some(true),
        Value::Null | Value::Integer(0) => Some(false),
        _ => None,
    }
}

/// `None` unless there are `count` answers and they agree.
fn all_succeeded<B: AsRef<[u8]>>(reply: &Value<B>, count: usize) -> Option<bool> {
    let answers = reply.as_array().unwrap_or(std::slice::from_ref(reply));
    let first = succeeded(answers.first()?)?;
    let agree = answers.iter().all(|answer| succeeded(answer) == Some(first));
    (agree && answers.len() == count).then_some(first)
}
