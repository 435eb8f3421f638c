// Expects `clean` to fail on a long queue of waiting jobs, since its script searches all of it.
// The ids are long, so that even the fastest machine meets the limit on bytes searched.

import assert from "node:assert/strict";
import { Queue } from "bullmq";
import { options } from "./bullmq-options.js";

const [JOBS, BATCH, ID_BYTES] = [65_536, 256, 1024];
const { connection, prefix } = options();
const queue = new Queue("long", { connection, prefix });
const key = queue.toKey("wait");
for (let first = 0; first < JOBS; first += BATCH) {
  const ids = Array.from({ length: BATCH }, (_, i) => String(first + i).padStart(ID_BYTES, "x"));
  await connection.lpush(key, ...ids);
}
const waiting = await queue.getWaitingCount();
await assert.rejects(queue.clean(0, 1, "wait"), /exceeded its limit|may search/);
assert.equal(await queue.getWaitingCount(), waiting);
process.exit();
