// With only a connection, plain or for a cluster, BullMQ fails before it has a job.

import assert from "node:assert/strict";
import { once } from "node:events";
import { Queue, Worker } from "bullmq";
import { Cluster } from "ioredis";
import { seed } from "./flow.js";

for (const connection of [seed, new Cluster([seed])]) {
  const queue = new Queue("plain", { connection }).on("error", () => {});
  await assert.rejects(queue.add("pay", {}), /CROSSSLOT|MOVED/);
  const worker = new Worker("plain", async () => {}, { connection }).on("error", () => {});
  assert.match(String(await once(worker, "error")), /CROSSSLOT|MOVED/);
}
process.exit();
