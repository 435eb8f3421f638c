// Sends ioredis pipelines of increments to each key of TAG. For each line of input, it prints how
// many were in order, and the replies of those that were not.

import { Cluster } from "ioredis";
import { seed } from "./flow.js";

const INCREMENTS = 20;
const client = new Cluster([seed], { redisOptions: { socketTimeout: 1500 } });
client.on("error", () => {});
/** @type {{ ordered: number, reordered: number[][] }} */
const tally = { ordered: 0, reordered: [] };

/** @param {string} key */
async function keepSending(key) {
  for (;;) {
    const pipeline = client.pipeline(Array.from({ length: INCREMENTS }, () => ["incr", key]));
    const replies = await pipeline.exec().catch(() => null);
    if (replies?.every(([error]) => !error)) {
      const counts = replies.map(([, count]) => Number(count));
      if (counts.every((count, index) => count > (counts[index - 1] ?? 0))) tally.ordered++;
      else tally.reordered.push(counts);
    }
    await new Promise((resume) => setTimeout(resume, 5));
  }
}

process.stdin.on("data", () => console.log(JSON.stringify(tally))).on("end", () => process.exit());
await Promise.all(String(process.env.TAG).split(" ").map(keepSending));
