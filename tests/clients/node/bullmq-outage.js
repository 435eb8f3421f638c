// Prints what becomes of two jobs whose completion gets `AMBIGUOUS`, of which one was applied, of
// one whose completion passes the time limit if it also fetches, and of a client that hears of a
// node while it disconnects. The argument "stock" leaves out the recipe.

import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { Queue, Worker } from "bullmq";
import { ignore, isStock, options } from "./bullmq-options.js";
import { seed } from "./flow.js";

/** @param {import("bullmq").Job} job */
async function loseFirstCompletion(job) {
  const complete = job.moveToCompleted.bind(job);
  job.moveToCompleted = async (...args) => {
    if (job.name === "costly") {
      return args[2] ? Promise.reject(Error("ERR Script exceeded its limit")) : complete(...args);
    }
    job.moveToCompleted = complete;
    if (job.name === "applied") {
      await complete(...args);
    }
    throw new Error("AMBIGUOUS as the node would say");
  };
}

const queue = new Queue(`outage-${isStock}`, options());
new Worker(queue.name, loseFirstCompletion, { ...options(), runRetryDelay: 10 }).on(
  "error",
  ignore,
);
for (const name of ["applied", "lost", "costly"]) {
  const job = await queue.add(name, {});
  while (!["completed", "failed"].includes(await job.getState())) {
    await sleep(50);
  }
  console.log(await job.getState());
}

/** @type {any} Its pool is private. */
const connection = options().connection;
await connection.ping();
connection.disconnect();
connection.connectionPool.findOrCreate(seed);
const ended = once(connection, "end").then(() => "ended");
console.log(await Promise.race([ended, sleep(isStock ? 1500 : 30_000, "stuck")]));
process.exit();
