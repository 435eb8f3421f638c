//! Puts a section's operations in the terms of the [checker](braidstream_check).

use braidstream_check::model::{self, COUNTER};
use braidstream_check::replies::Exchange;
use braidstream_check::search::{self, Call, Object, Verdict};
use braidstream_check::seats::{Command, Seats, Transaction};

use crate::history::{Buyer, Contents, FREE, Operation, Reply, Request};

/// An object that a section can be.
pub trait Subject: Object {
    /// `reply` is `None` if the outcome is unknown.
    fn action(index: u8, request: Request, reply: Option<Reply>) -> Self::Action;
}

pub fn exchange(operation: &Operation, partition: u16, pipeline: u64) -> Exchange {
    Exchange {
        connection: operation.connection.into(),
        partition,
        pipeline,
        is_write: operation.request.is_write(),
        sent_at: operation.sent_at,
        ended_at: operation.ended_at(),
        outcome: operation.reply.outcome(),
    }
}

/// `operations` are one section's, in the order in which they were sent.
pub fn judge<S: Subject>(operations: &[Operation]) -> Verdict {
    let call = |(index, it): (u8, &Operation)| Call {
        exchange: exchange(it, 0, 0),
        stale_at: (it.request == Request::StaleRead).then_some(it.node),
        action: S::action(index, it.request, Some(it.reply).filter(|reply| reply.is_answer())),
    };
    search::judge::<S>(&Vec::from_iter((0..).zip(operations).map(call)))
}

impl Subject for Seats {
    fn action(index: u8, request: Request, reply: Option<Reply>) -> Transaction {
        let replies = reply.map(|reply| replies(request, reply));
        match (commands(request, u32::from(index) + 1), replies) {
            (Some(commands), None) => {
                Transaction(commands.into_iter().map(|it| (it, None)).collect())
            }
            (Some(commands), Some(Some(replies))) => {
                Transaction(commands.into_iter().zip(replies).collect())
            }
            // No state gives this reply.
            _ => Transaction(vec![(Command::Get(0), Some(model::Reply::Ok))]),
        }
    }
}

fn commands(request: Request, value: u32) -> Option<Vec<Command>> {
    let key = |seat: u8| usize::from(seat & 1);
    Some(match request {
        Request::Hold { seat, life } => {
            vec![Command::Get(key(seat)), Command::Hold { key: key(seat), value, lifetime: life }]
        }
        Request::HoldBoth { life } => vec![Command::HoldPair { value, lifetime: life }],
        Request::Confirm { seat, holder } => {
            vec![Command::Swap { key: key(seat), expected: holder.into(), value }]
        }
        Request::Release { seat, holder } => {
            vec![Command::Release { key: key(seat), expected: holder.into() }]
        }
        Request::Count => vec![Command::Increment],
        Request::Assign => {
            vec![Command::Put { key: 0, value }, Command::Put { key: 1, value }, Command::Increment]
        }
        Request::Clear => vec![Command::Pop(0), Command::Pop(1), Command::Increment],
        Request::Read | Request::StaleRead => [0, 1, COUNTER].map(Command::Get).into(),
        Request::Chart(_) => return None,
    })
}

/// What the reply says of each of the request's [`commands`]. `None` if it is not of their kind.
fn replies(request: Request, reply: Reply) -> Option<Vec<Option<model::Reply<u32>>>> {
    use model::Reply::{Integer, Nil, Ok, Value};
    let holder = |buyer: Buyer| Some(if buyer == FREE { Nil } else { Value(buyer.into()) });
    Some(match (request, reply) {
        (Request::Hold { .. }, Reply::Holder(buyer)) => vec![holder(buyer), None],
        (Request::Confirm { .. }, Reply::Applied(yes)) => vec![Some(if yes { Ok } else { Nil })],
        (Request::HoldBoth { .. } | Request::Release { .. }, Reply::Applied(yes)) => {
            vec![Some(Integer(yes.into()))]
        }
        (Request::Count, Reply::Counted(count)) => vec![Some(Integer(count.into()))],
        (Request::Assign | Request::Clear, Reply::Counted(count)) => {
            vec![None, None, Some(Integer(count.into()))]
        }
        (Request::Read | Request::StaleRead, Reply::Contents(Contents { seats, count })) => {
            vec![
                holder(seats[0]),
                holder(seats[1]),
                Some(if count == 0 { Nil } else { Value(count) }),
            ]
        }
        _ => return None,
    })
}
