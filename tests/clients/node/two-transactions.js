// Sends two transactions in one ioredis pipeline, and prints the results. A blocking read between
// them lasts until the slot of TAG moves.

import { Cluster } from "ioredis";
import { seed } from "./flow.js";

const key = String(process.env.TAG);
const client = new Cluster([seed]);
await client.ping();
/** @type {any} Its types leave out `multi`. */
const pipeline = client.pipeline();
pipeline.multi().incr(key).exec();
pipeline.blpop(`{${key}}never`, 0);
pipeline.multi().incr(key).exec();
console.log(String((await pipeline.exec())?.at(-1)));
process.exit();
