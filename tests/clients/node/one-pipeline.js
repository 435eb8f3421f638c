// Sets each key that it reads, in a pipeline on one node-redis client, and prints OK or the error.

import { createInterface } from "node:readline";
import { createCluster } from "redis";
import { seed } from "./flow.js";

const client = createCluster({ rootNodes: [{ socket: seed }] });
await client.connect();
for await (const key of createInterface({ input: process.stdin })) {
  const pipeline = client.multi().set(key, "set").execAsPipeline();
  console.log(await pipeline.then(String, String));
}
