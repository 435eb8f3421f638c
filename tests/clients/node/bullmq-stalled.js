// Takes back thousands of jobs whose workers have died, with the recipe of examples/bullmq.
// With the argument "stock" it has none, and prints BullMQ's first error.
// With "user" it has none either, and must succeed.

import assert from "node:assert/strict";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { Queue, Worker } from "bullmq";
import { hasUser, isStock, options, runRecipe } from "./bullmq-options.js";

const [JOBS, BATCH] = [hasUser ? 2_000 : 4_000, 100];
const [name, settings] = [isStock ? "stranded" : `stalled-${hasUser}`, options()];
const queue = new Queue(name, settings);
const dead = new Worker(name, null, { ...settings, lockDuration: 100 });
for (let taken = 0; taken < JOBS; taken += BATCH) {
  const jobs = await queue.addBulk(Array(BATCH).fill({ name: "pay" }));
  await Promise.all(jobs.map(() => dead.getNextJob("dead", { block: false })));
}
assert.equal(await queue.getActiveCount(), JOBS);

/** @type {unknown[]} */
const runs = [];
const quick = { ...settings, concurrency: 50, stalledInterval: 200 };
const worker = new Worker(name, async (job) => void runs.push(job.id), quick);
if (isStock) {
  console.log(String(await once(worker, "error")));
  process.exit();
}
if (!hasUser) {
  runRecipe("worker.on", { worker, connection: settings.connection });
}
while (await queue.getJobCountByTypes("waiting", "active")) {
  await sleep(100);
}
assert.deepEqual([runs.length, new Set(runs).size], [JOBS, JOBS]);
process.exit();
