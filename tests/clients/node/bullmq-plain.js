// Adds and works off jobs with BullMQ's own settings, at the URL in its argument. It answers each line
// of input with how many it has added and run, and adds no more after the line "stop".

import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Queue, Worker } from "bullmq";

const options = { connection: { url: process.argv[2] } };
const [queue, done] = [new Queue("pay", options), new Set()];
const worker = new Worker("pay", async () => {}, { ...options, concurrency: 4 });
worker.on("active", (job) => {
  if (done.has(job.data.order)) {
    console.error(`order ${job.data.order} ran twice`);
    process.exit(1);
  }
  done.add(job.data.order);
});

let added = 0;
let isStopping = false;
const adding = (async () => {
  for (; !isStopping; added++) {
    await queue.add("pay", { order: added });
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
