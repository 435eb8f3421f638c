//! Turns the source's replies about a stream into elements.

use braidstream_seats::resp::OwnedReply;
use braidstream_seats::table::stream::{Consumer, Delivery, Group, Id, Name, State, encode_entry};

use super::collection::{Collection, Page};

impl Collection<'_> {
    /// Takes `XINFO STREAM key FULL`. Servers before Redis 7 lack some of its fields.
    pub fn take_outline(&mut self, info: &OwnedReply) -> Option<()> {
        let state = State {
            last_id: id_in(field(info, "last-generated-id")?)?,
            max_deleted_id: field(info, "max-deleted-entry-id").and_then(id_in).unwrap_or_default(),
            entries_added: number(info, "entries-added").or(number(info, "length"))?,
        };
        self.hold(&Name::State.encode(), &state.encode());
        self.pages.push(Page::Entries(Id::ZERO));
        for info in field(info, "groups")?.as_array()? {
            let name = field(info, "name")?.as_bytes()?;
            let last_delivered_id = id_in(field(info, "last-delivered-id")?)?;
            let group = Group { last_delivered_id, entries_read: number(info, "entries-read") };
            self.hold(&Name::Group(name).encode(), &group.encode());
            self.pages.push(Page::Pending(name.into(), Id::ZERO));
            for info in field(info, "consumers")?.as_array()? {
                let (seen_at, active_at) =
                    (number(info, "seen-time")?, number(info, "active-time"));
                let name = Name::Consumer(name, field(info, "name")?.as_bytes()?);
                self.hold(&name.encode(), &Consumer { seen_at, active_at }.encode());
            }
        }
        Some(())
    }

    /// Takes a page of `XRANGE`.
    pub fn take_entries(&mut self, entries: &[OwnedReply]) -> Option<()> {
        for entry in entries {
            let [id, words] = entry.as_array()? else { return None };
            let pairs = words.as_array()?.as_chunks().0.iter();
            let fields = pairs.map(|[name, value]| name.as_bytes().zip(value.as_bytes()));
            let fields = encode_entry(fields.collect::<Option<Vec<_>>>()?.into_iter());
            self.hold(&Name::Entry(id_in(id)?).encode(), &fields);
        }
        self.pages.extend(self.next_start(entries).map(Page::Entries));
        Some(())
    }

    /// Takes a page of `XPENDING`.
    pub fn take_pending(&mut self, rows: &[OwnedReply], group: Vec<u8>, now: u64) -> Option<()> {
        for row in rows {
            let [id, consumer, idle, count] = row.as_array()? else { return None };
            let delivery = Delivery {
                time: now.saturating_sub(idle.as_integer()? as u64),
                count: count.as_integer()? as u64,
                consumer: consumer.as_bytes()?,
            };
            self.hold(&Name::Pending(&group, id_in(id)?).encode(), &delivery.encode());
        }
        self.pages.extend(self.next_start(rows).map(|start| Page::Pending(group, start)));
        Some(())
    }

    /// `None` after the last page.
    fn next_start(&self, rows: &[OwnedReply]) -> Option<Id> {
        id_in(rows.get(self.step - 1)?.as_array()?.first()?)?.next()
    }
}

fn field<'a>(info: &'a OwnedReply, name: &str) -> Option<&'a OwnedReply> {
    let mut pairs = info.as_array()?.as_chunks().0.iter();
    pairs.find_map(|[key, value]| (key.as_str() == Some(name)).then_some(value))
}

fn number(info: &OwnedReply, name: &str) -> Option<u64> {
    field(info, name)?.as_integer()?.try_into().ok()
}

fn id_in(reply: &OwnedReply) -> Option<Id> {
    Id::parse(reply.as_bytes()?, 0)
}
