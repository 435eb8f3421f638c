// Works off a few jobs beside 100,000 old ones that are due for removal. Each must run once.
// With the argument "stock" it trims by count, and prints BullMQ's first error.
// With "user" it trims by count too, and must succeed.

import assert from "node:assert/strict";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { Queue, Worker } from "bullmq";
import { hasUser, ignore, isStock, options } from "./bullmq-options.js";

const [OLD_JOBS, BATCH, JOBS] = [hasUser ? 40_000 : 100_000, 5_000, 10];
const { connection, prefix } = options();
const queue = new Queue(isStock ? "counted" : `backlog-${hasUser}`, { connection, prefix });
for (let first = 0; first < OLD_JOBS; first += BATCH) {
  const entries = Array.from({ length: BATCH }, (_, i) => [1, `old${first + i}`]);
  await connection.zadd(queue.toKey("completed"), ...entries.flat());
}
await queue.addBulk(Array(JOBS).fill({ name: "new", opts: { attempts: 3 } }));

const byCount = { ...options(), removeOnComplete: { count: 10 } };
if (isStock) {
  console.log(String(await once(new Worker(queue.name, async () => {}, byCount), "error")));
  process.exit();
}
let runs = 0;
new Worker(queue.name, async () => void runs++, hasUser ? byCount : options()).on("error", ignore);
while (await queue.getJobCountByTypes("waiting", "active", "delayed")) {
  await sleep(100);
}
assert.deepEqual([runs, await queue.getFailedCount()], [JOBS, 0]);
assert((await queue.getCompletedCount()) < OLD_JOBS);
process.exit();
