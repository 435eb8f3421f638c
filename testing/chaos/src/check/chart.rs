//! A chart as one sequential object: a string that is edited in parts, its receipts and its queues.

use braidstream_check::search::{Moment, Object};

use super::calls::Subject;
use super::queues::Queues;
use crate::history::{ChartRequest, Reply, Request, digest};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Chart {
    bytes: Vec<u8>,
    /// Bits, by the operations' indexes.
    receipts: u64,
    queues: Queues,
}

impl Subject for Chart {
    fn action(index: u8, request: Request, reply: Option<Reply>) -> Self::Action {
        (index, request, reply)
    }
}

impl Object for Chart {
    type Action = (u8, Request, Option<Reply>);

    fn apply(&mut self, &(index, request, reply): &Self::Action, _: Moment) -> bool {
        let right = match request {
            Request::Chart(request) => self.answer(request, index),
            Request::Read => {
                let all = Vec::from_iter(self.bytes.iter().copied().chain(self.queues.bytes()));
                Reply::Chart { digest: digest(&all), receipts: self.receipts }
            }
            _ => return false,
        };
        reply.is_none_or(|reply| reply == right)
    }
}

impl Chart {
    fn answer(&mut self, request: ChartRequest, index: u8) -> Reply {
        let me = index + 1;
        let number = match request {
            ChartRequest::Queue(request) => return self.queues.answer(request, me),
            ChartRequest::Announce { is_undone: true, .. } => return Reply::Undone,
            ChartRequest::Announce { .. } => {
                self.receipts |= 1u64.unbounded_shl(index.into());
                return self.answer(ChartRequest::Append, index);
            }
            ChartRequest::Append => {
                self.bytes.push(me);
                self.bytes.len()
            }
            ChartRequest::SetRange { offset } => {
                *self.grow_to(offset) = me;
                self.bytes.len()
            }
            ChartRequest::SetBit { offset, bit } => {
                let (old, mask) = (self.bit(offset), 0x80 >> (offset % 8));
                let byte = self.grow_to(offset / 8);
                *byte = if bit { *byte | mask } else { *byte & !mask };
                old.into()
            }
            ChartRequest::GetRange { first, last } => {
                let part = self.bytes.iter().take(usize::from(last) + 1).skip(first.into());
                return Reply::Part(digest(&Vec::from_iter(part.copied())));
            }
            ChartRequest::GetBit { offset } => self.bit(offset).into(),
            ChartRequest::BitCount => self.bits().filter(|bit| *bit).count(),
            ChartRequest::BitPos { bit } => match self.bits().position(|it| it == bit) {
                Some(position) => position,
                None if bit => return Reply::Number(-1),
                None => self.bytes.len() * 8,
            },
        };
        Reply::Number(number as i32)
    }

    fn grow_to(&mut self, offset: u8) -> &mut u8 {
        let offset = usize::from(offset);
        self.bytes.resize(self.bytes.len().max(offset + 1), 0);
        &mut self.bytes[offset]
    }

    fn bits(&self) -> impl Iterator<Item = bool> {
        self.bytes.iter().flat_map(|byte| (0..8).map(move |at| byte & 0x80 >> at != 0))
    }

    fn bit(&self, offset: u8) -> bool {
        self.bits().nth(offset.into()).unwrap_or(false)
    }
}
