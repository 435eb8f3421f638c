// ioredis and node-redis give up many watches with `UNWATCH`, and buy a seat after each.

import assert from "node:assert/strict";
import { Cluster } from "ioredis";
import { createCluster } from "redis";
import { seed } from "./flow.js";

const login = { username: "watch", password: "none" };
const ioredis = new Cluster([seed], { redisOptions: login });
const nodeRedis = createCluster({ rootNodes: [{ socket: seed }], defaults: login });
await nodeRedis.connect();
for (let round = 0; round < 30; round++) {
  const seat = `unwatched${round}`;
  await ioredis.watch(seat);
  await ioredis.unwatch();
  assert.equal(await ioredis.unwatch(), "OK");
  await ioredis.watch(seat);
  assert(await ioredis.multi().set(seat, "ann").exec());
  await ioredis.pipeline().unwatch().watch(seat).get(seat).exec();
  assert(await ioredis.multi().set(seat, "ada").exec());

  await nodeRedis.sendCommand(seat, false, ["WATCH", seat]);
  await nodeRedis.sendCommand(seat, false, ["UNWATCH"]);
  assert.equal(await nodeRedis.sendCommand(seat, false, ["UNWATCH"]), "OK");
  await nodeRedis.sendCommand(seat, false, ["WATCH", seat]);
  await nodeRedis.multi().set(seat, "bob").exec();
}
process.exit();
