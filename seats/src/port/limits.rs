//! Every bound of the port. `docs/commands.md` lists the main ones that a client can meet.

use std::time::Duration;

/// What one `read` takes, and so about what a connection gets before the next one's turn.
pub const READ_BYTES: usize = 64 << 10;
/// The most requests that a connection starts in one turn.
pub const TURN_REQUESTS: usize = 256;
/// A turn ends after this long. The connection then gets its next one behind those that were quick.
pub const TURN_TIME: Duration = Duration::from_millis(1);
/// How long a round goes on giving turns to connections that are behind.
pub const BACKLOG_TIME: Duration = Duration::from_micros(500);
/// While the node has enough to do, those turns only refuse requests that have waited this long.
pub const OVERDUE: Duration = Duration::from_millis(1_500);
/// That gets this fraction of the time, since the shards and the checkpoints need the same cores.
pub const TIME_PER_SHEDDING: u32 = 8;
/// Backlogs then rest. The node is asked again this often...
pub const REST_CHECK_INTERVAL: Duration = Duration::from_millis(1);
/// ...and they get a round after this, since other connections may keep it busy for good.
pub const LONGEST_REST: Duration = Duration::from_millis(40);
/// A batch leaves at this size, so that the node works while the port reads on.
pub const BATCH_REQUESTS: usize = 1024;

/// Replies are not held back once there are this many bytes of them.
pub const HELD_BYTES: usize = 64 << 10;

/// A connection is not read while it has this many requests open...
pub const CONNECTION_REQUESTS: usize = 4096;
/// ...or while those, with replies of its usual size, come to this many bytes...
pub const CONNECTION_FLIGHT_BYTES: usize = 32 << 20;
/// ...or while this much waits for it to read. Many clients write a whole pipeline before they
/// read any of it, and a small bound would deadlock them.
pub const CONNECTION_UNSENT_BYTES: usize = 64 << 20;
/// The fewest that it may have at the node, after many have been refused there for waiting too long.
pub const MIN_WINDOW: usize = 16;
/// With each such refusal, the port itself refuses the connection's requests that have waited this long.
/// That is cheaper, and those that do go on have a third of their time left.
pub const PORT_PATIENCE: Duration = Duration::from_secs(1);
/// A wait for its connection's turn makes a request no older than this. The node needs the rest of its
/// time, since it has a full queue...
pub const COUNTED_TURN_WAIT: Duration = Duration::from_millis(250);
/// ...unless it has answered that connection nothing for this long. Then it is stalled, and not busy.
pub const SILENCE: Duration = Duration::from_millis(500);
/// What a reply is taken to weigh until a connection has had some.
pub const FIRST_REPLY_ESTIMATE: usize = 128 << 10;
/// How long a connection that is closing, or past [`CONNECTION_UNSENT_BYTES`], may read nothing.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a connection may read nothing while it holds reply memory that another's request waits for.
pub const SHORTAGE_STALL_TIMEOUT: Duration = Duration::from_millis(500);
/// How often connections are checked against [`SHORTAGE_STALL_TIMEOUT`].
pub const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A request's wait behind this much of its own pipeline counts against its time limit. So input
/// is read this far ahead, while memory is plentiful.
pub const PIPELINE_BYTES: usize = 2 << 20;
/// A request over this size is *long*. While memory is short, the rest of it is read only in its turn.
pub const LONG_REQUEST_BYTES: usize = 128 << 10;
/// No long request gets a turn while the node holds this many bytes of those that have had theirs.
pub const LONG_FLIGHT_BYTES: usize = 8 << 20;
/// How long a thread waits for the senders of long requests, in all, between two sweeps.
pub const LONG_WAIT_BUDGET: Duration = Duration::from_millis(250);
/// A shorter wait is not worth a batch of its own.
pub const NEGLIGIBLE_WAIT: Duration = Duration::from_millis(25);

/// With this many of a thread's requests at the node, its connections queue for their turn.
/// Those with little open may use a reserve of as many again, so that others cannot shut them out.
pub const THREAD_REQUESTS: usize = 32 << 10;
pub const THREAD_REQUEST_BYTES: usize = 64 << 20;
/// One connection may have open this fraction of what is left of the reserve.
pub const RESERVE_SHARES: usize = 128;
/// A listing asks this many partitions at once even on a thread that has no room.
pub const MIN_ROUND_REQUESTS: usize = 4;
/// The longest reply for which the node reserves no memory.
pub const UNRESERVED_REPLY_BYTES: usize = 4 << 10;
/// Buffers shrink back to this when they are no longer needed. If memory is short, or the connection
/// has gone quiet, they are freed.
pub const KEPT_BUFFER_BYTES: usize = 16 << 10;

/// The longest request, and the most unsent replies, before a connection has given the password.
pub const UNAUTHENTICATED_BYTES: usize = 16 << 10;
/// The longest name of a client, of its library or of its version, and the longest pattern of `KEYS`.
pub const NAME_BYTES: usize = 1024;
/// `KEYS` is refused on a node that serves more.
pub const LISTED_KEYS: i64 = 100_000;
/// What one connection's subscriptions may take, with this much for each beside its name.
pub const SUBSCRIPTION_BYTES: usize = 4 << 20;
pub const SUBSCRIPTION_OVERHEAD_BYTES: usize = 256;
/// What a connection may still publish while the other nodes are behind, so that a light publisher
/// does not wait for another's flood.
pub const EXCESS_PUBLISHED_BYTES: usize = 16 << 10;
/// How often a thread asks whether they have caught up.
pub const THROTTLE_CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// Admin requests of one thread that may be unanswered.
pub const THREAD_ADMIN_REQUESTS: usize = 256;
/// The script cache forgets its oldest scripts past either of these.
pub const CACHED_SCRIPTS: usize = 10_000;
pub const CACHED_SCRIPT_BYTES: usize = 64 << 20;

/// While clients are being refused, those that have been silent this long are closed.
pub const IDLE_WHEN_FULL: Duration = Duration::from_secs(30);

/// How long input is discarded after the last reply. Closing with input unread would reset the
/// connection, and could cost the client the error that tells it why.
pub const LINGER: Duration = Duration::from_secs(2);
/// How long a client has to read the reply to a write, before its connection may close. Nothing but
/// its own close shows that it has, and a reset would make its library drop that reply and resend.
pub const READ_TIME: Duration = Duration::from_secs(5);
/// How often timeouts are checked.
pub const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// Both of those, while the port is stopping.
pub const STOP_INTERVAL: Duration = Duration::from_millis(50);
/// How long a stop waits for a good moment to close a connection.
pub const PARTING_TIME: Duration = Duration::from_secs(1);
/// How long a stop goes on with a pipeline. What it has started by then is still answered in time.
pub const PIPELINE_TIME: Duration = Duration::from_secs(3);
/// A pipeline comes in pieces, and nothing marks its end. After this much silence a stop starts no more.
pub const PIPELINE_GAP: Duration = Duration::from_millis(250);
/// Its sender may only have paused, so for this long redis-py still gets a reply to whatever it sends.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// redis-py writes a pipeline in pieces of over this size, so a longer request may be one by itself.
pub const PIECE_BYTES: usize = 6_000;
/// A stop ends after this long: more than a node takes to answer, and then [`READ_TIME`].
pub const ANSWER_TIME: Duration = Duration::from_secs(3).saturating_add(READ_TIME);
/// The same for a gateway, which tries a request for 10 s, and may then wait 4 s for its last answer.
pub const GATEWAY_ANSWER_TIME: Duration = Duration::from_secs(15).saturating_add(READ_TIME);
/// A library that was served this recently keeps a stopping node from exiting, until it is redirected.
pub const RECENT_USE: Duration = Duration::from_secs(5);
