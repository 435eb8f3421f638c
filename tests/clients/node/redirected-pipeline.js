// Each line of input has a key, and perhaps a process. It sends that key an ioredis pipeline, kills
// the process at the first MOVED, and prints the outcome. The setting is docs/clients.md#quirks'.

import { createInterface } from "node:readline";
import { Cluster } from "ioredis";
import { seed } from "./flow.js";

const INCREMENTS = 50;
let victim = 0;

/** ioredis calls this with the address in a MOVED, before it sends anything there. */
function natMap() {
  if (victim) process.kill(victim, "SIGKILL");
  victim = 0;
  return null;
}

const options = { natMap, retryDelayOnFailover: 0, redisOptions: { socketTimeout: 1500 } };
const client = new Cluster([seed], options).on("error", () => {});

/** @param {string} key */
async function increment(key) {
  const pipeline = client.pipeline(Array.from({ length: INCREMENTS }, () => ["incr", key]));
  const replies = await pipeline.exec().catch(() => null);
  if (!replies || replies.some(([error]) => error)) return "raised";
  const counts = replies.map(([, count]) => Number(count));
  return counts.every((count, index) => count > (counts[index - 1] ?? 0)) ? "ordered" : counts;
}

for await (const line of createInterface({ input: process.stdin })) {
  const [key = "", pid = 0] = line.split(" ");
  victim = Number(pid);
  const outcome = await increment(key);
  console.log(victim ? "not redirected" : String(outcome));
}
