// Reads through node-redis's client-side cache. Its arguments are "cluster" or "plain", and a URL. It
// answers each line of input with the value of that key, or with an empty line after an error.

import { createInterface } from "node:readline";
import { createClient, createCluster } from "redis";

const [kind, url] = process.argv.slice(2);
const clientSideCache = { ttl: 0, maxEntries: 1000 };
const client =
  kind === "cluster"
    ? createCluster({ rootNodes: [{ url }], RESP: 3, clientSideCache })
    : createClient({ url, RESP: 3, clientSideCache });
client.on("error", () => {});
await client.connect();

for await (const key of createInterface({ input: process.stdin })) {
  console.log(await client.get(key).catch(() => ""));
}
