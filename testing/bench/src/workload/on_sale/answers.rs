//! Which answers the on-sale allows, and what each one teaches about the seats.

use braidstream_seats::resp::Value;
use rand::RngExt;

use super::venue::Seat;
use super::{CLOCK_SLACK_MS, Fate, Hold, OnSale, THINK_MS};
use crate::workload::text::show;
use crate::workload::{Effect, Times, Verdict};

impl OnSale {
    pub(super) fn check_hold<B: AsRef<[u8]>>(
        &mut self,
        mut hold: Hold,
        reply: &Value<B>,
        times: Times,
    ) -> Verdict {
        if succeeded(reply) != Some(true) {
            return Err(self.write_off(&hold, "free seat refused", reply));
        }
        let lifetime_ms = self.lifetime_ms(&hold, times.sent_ms);
        hold.safe_until_ms = (times.sent_ms + lifetime_ms).saturating_sub(CLOCK_SLACK_MS);
        hold.gone_after_ms = times.answered_ms + lifetime_ms + CLOCK_SLACK_MS;
        if hold.fate != Fate::Release {
            self.set_landmark(hold);
        }
        if matches!(hold.fate, Fate::Confirm | Fate::Release) {
            self.deciding
                .add(times.answered_ms + self.rng.random_range(self.scaled(THINK_MS)), hold);
        } else {
            self.let_expire(hold);
        }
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
        let problem = match all_succeeded(reply, hold.seats().len()) {
            None => "torn transaction: its seats got different answers",
            Some(true) if times.sent_ms > hold.gone_after_ms => "a hold outlived its time",
            Some(false) if times.answered_ms < hold.safe_until_ms => {
                "lost write: a hold was gone before its time"
            }
            Some(true) if hold.fate == Fate::Confirm => {
                self.mark(hold.seats(), Seat::Sold { serial: hold.serial });
                self.set_landmark(Hold { safe_until_ms: u32::MAX, ..hold });
                return Ok(Effect::Wrote);
            }
            Some(changed) => {
                self.free(hold.section, hold.seats());
                return Ok(if changed { Effect::Wrote } else { Effect::Refused });
            }
        };
        Err(self.write_off(&hold, problem, reply))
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
