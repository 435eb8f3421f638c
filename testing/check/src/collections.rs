//! A hash, a list and a sorted set, for [logged](crate::logged) histories.
//!
//! Each field of the hash is a place of its own in the [`State`], so it is held, expires and is judged as
//! a seat is. The list and the sorted set take one place each, whose value is their members in order.

use std::ops::Range;

use crate::logged::{Command, Item, State, UnixMillis, Value};
use crate::model::{KEYS, Reply};
use crate::resp;

pub const FIELDS: Range<usize> = KEYS..KEYS + 3;
pub const LIST: usize = FIELDS.end;
pub const SORTED_SET: usize = LIST + 1;
pub const PLACES: usize = SORTED_SET + 1;

const SEPARATOR: u8 = b' ';

pub fn members_of(item: Option<&Item>) -> Vec<Vec<u8>> {
    let members = item.into_iter().flat_map(|it| it.value.0.split(|&byte| byte == SEPARATOR));
    members.map(<[u8]>::to_vec).collect()
}

pub fn item_of(members: &[Vec<u8>]) -> Option<Item> {
    (!members.is_empty()).then(|| Item { value: members.join(&SEPARATOR).into(), expires_at: None })
}

/// A hash goes with its last live field, so a command on one field may delete the overdue others.
pub(crate) fn expire_hash(command: &Command, state: &mut State, now: UnixMillis) {
    let fields = &mut state[FIELDS];
    if FIELDS.contains(&command.key()) && fields.iter().flatten().all(|it| it.is_overdue(now)) {
        fields.fill(None);
    }
}

/// Writes what a field's command says, where a seat's would say `reply`.
pub(crate) fn reply_for_field(command: &Command, reply: Reply<Value>, out: &mut Vec<u8>) {
    match command {
        Command::Hold { .. } => resp::reply(Reply::Integer((reply == Reply::Ok).into()), out),
        Command::Pop(_) => {
            resp::array(1, out);
            resp::reply(reply, out);
        }
        _ => resp::reply(reply, out),
    }
}

/// Runs a command on the list or the sorted set.
pub(crate) fn run(command: &Command, item: &mut Option<Item>, out: &mut Vec<u8>) {
    let (mut members, is_list) = (members_of(item.as_ref()), command.key() == LIST);
    let mut reply_with = |members: &[Vec<u8>]| {
        resp::array(members.len(), out);
        members.iter().for_each(|member| resp::bulk(member, out));
    };
    match command {
        Command::Get(_) if is_list => reply_with(&members),
        Command::Get(_) => reply_with(members.get(2..).unwrap_or_default()),
        Command::Push { value, .. } if is_list => {
            members.push(value.0.to_vec());
            resp::reply(Reply::Integer(members.len() as i64), out);
        }
        Command::Push { value, .. } => {
            members.push(value.0.to_vec());
            members.sort();
            resp::reply(Reply::Integer(1), out);
        }
        Command::Pop(_) if is_list && members.is_empty() => resp::reply(Reply::Nil, out),
        Command::Pop(_) if is_list => resp::bulk(&members.remove(0), out),
        Command::Pop(_) if members.is_empty() => reply_with(&[]),
        Command::Pop(_) => reply_with(&[members.remove(0), b"0".to_vec()]),
        _ => unreachable!("{command:?} is for strings and fields"),
    }
    *item = item_of(&members);
}
