// BullMQ's settings from docs/job-queues.md.

import { Cluster } from "ioredis";
import { seed } from "./flow.js";

export const ignore = () => {};

export function options() {
  const seeds = [0, 1, 2].map((node) => ({ ...seed, port: seed.port + node }));
  const settings = { enableReadyCheck: false, redisOptions: { socketTimeout: 1500 } };
  const keep = { age: 3600, limit: 100 };
  return {
    connection: new Cluster(seeds, settings).on("error", ignore),
    prefix: process.env.TAG || "{pay}",
    removeOnComplete: keep,
    removeOnFail: keep,
  };
}
