// Prints what becomes of ioredis's automatic pipeline, if its slot map changes while it is queued.

import { Cluster } from "ioredis";
import { seed } from "./flow.js";

const client = new Cluster([seed], { enableAutoPipelining: true });
const key = String(process.env.TAG);
await client.ping();
// This node's next pipeline is sent only once the slot of TAG has left, and this read is over.
client.blpop(key, 0).catch(() => {});
await new Promise(setImmediate);
const reads = Array.from({ length: 1000 }, (_, seat) => client.exists(`${seat}`).catch(String));
console.log(...new Set(await Promise.all(reads)));
process.exit();
