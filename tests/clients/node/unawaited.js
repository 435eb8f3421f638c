// For each line of input, it sends increments of that key in one tick through ioredis, with no
// pipeline, and prints whether they took effect in order.

import { createInterface } from "node:readline";
import { Cluster } from "ioredis";
import { seed } from "./flow.js";

const INCREMENTS = 100;
const client = new Cluster([seed]).on("error", () => {});
for await (const key of createInterface({ input: process.stdin })) {
  const counts = await Promise.all(Array.from({ length: INCREMENTS }, () => client.incr(key)));
  const isOrdered = counts.every((count, index) => count > (counts[index - 1] ?? 0));
  console.log(isOrdered ? "ordered" : "reordered");
}
