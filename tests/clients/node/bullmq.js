// Adds and works off BullMQ jobs on the slot of TAG. It answers each line of input with its counts,
// and adds no more after the line "stop".

import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Queue, Worker } from "bullmq";
import { ignore, options } from "./bullmq-options.js";

const queue = new Queue("pay", options()).on("error", ignore);
const done = new Set();
// A job whose hand-over was lost comes back once its lock has lapsed.
const recovery = { lockDuration: 2000, stalledInterval: 500, maxStalledCount: 100 };
new Worker("pay", async (job) => void done.add(job.id), {
  ...options(),
  ...recovery,
  concurrency: 4,
  runRetryDelay: 100,
}).on("error", ignore);

let added = 0;
let isStopping = false;
const adding = (async () => {
  for (; !isStopping; added++) {
    // With its id, a job that is added twice is queued once.
    while (!(await queue.add("pay", {}, { jobId: `order${added}` }).catch(ignore))) {
      await sleep(100);
    }
    await sleep(10);
  }
})();

for await (const line of createInterface({ input: process.stdin })) {
  if (line === "stop") {
    isStopping = true;
    await adding;
  }
  console.log(`${added} ${done.size}`);
}
