//! Reserves memory for a large reply before its request is sent (rule G6).
//!
//! Each call names the longest reply that it takes. A partition undoes one whose reply is longer, and
//! says how long that was. So a client that does not read holds up only its own requests.

use braidstream_node::{ReplyMemory, Request, Reservation};

use crate::gateway::header::ReplyLimit;

pub struct Replies {
    memory: ReplyMemory,
    /// By their connections' numbers.
    clients: Vec<Client>,
}

#[derive(Clone, Copy, Default)]
struct Client {
    /// What its next reply is expected to take. A wrong guess costs a second evaluation.
    reply_bytes: u32,
    last_sequence: u32,
    has_left: bool,
}

/// The room for one reply.
pub type Room = (ReplyLimit, Option<Box<Reservation>>);

impl Replies {
    pub fn new(memory: ReplyMemory) -> Self {
        Self { memory, clients: Vec::new() }
    }

    #[inline]
    pub fn note_request(&mut self, Request { ticket, .. }: Request) {
        let index = ticket.connection as usize;
        if index >= self.clients.len() {
            self.clients.resize(index + 1, Client::default());
        }
        let client = &mut self.clients[index];
        if client.has_left {
            *client = Client::default();
        }
        client.last_sequence = ticket.sequence;
    }

    #[inline]
    pub fn note_length(&mut self, request: Request, bytes: usize) {
        let expected = &mut self.clients[request.ticket.connection as usize].reply_bytes;
        *expected = (*expected - *expected / 4).max(bytes as u32);
    }

    pub fn note_departure(&mut self, connection: u32) {
        self.clients.get_mut(connection as usize).into_iter().for_each(|it| it.has_left = true);
    }

    /// Whether it would fetch a large reply for nobody.
    #[inline]
    pub fn is_pointless(&self, request: Request) -> bool {
        let client = self.clients[request.ticket.connection as usize];
        client.has_left && client.reply_bytes as usize > ReplyLimit::UNRESERVED.bytes()
    }

    /// `known_bytes` is what the reply took when the request was last undone. `None` if it must wait.
    #[inline]
    pub fn reserve(&self, Request { ticket, .. }: Request, known_bytes: u32) -> Option<Room> {
        let client = self.clients[ticket.connection as usize];
        let bytes = known_bytes.max(client.reply_bytes) as usize;
        if bytes <= ReplyLimit::UNRESERVED.bytes() {
            return Some((ReplyLimit::UNRESERVED, None));
        }
        // The value may have grown meanwhile.
        let limit = ReplyLimit::at_least(bytes + bytes / 8);
        let is_latest = ticket.sequence == client.last_sequence;
        Some((limit, Some(self.memory.reserve(ticket, limit.bytes(), is_latest)?.into())))
    }
}
