// BullMQ's settings from examples/bullmq/README.md.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { Worker } from "bullmq";
import { Cluster } from "ioredis";
import { seed } from "./flow.js";

export const ignore = () => {};
export const isStock = process.argv.includes("stock");
/** It logs in as a user whose scripts may take longer, and needs no recipe for backlogs. */
export const hasUser = process.argv.includes("user");

/**
 * Runs a block of that page's code.
 * @param {string} start
 * @param {Record<string, unknown>} variables
 */
export function runRecipe(start, variables) {
  const page = new URL("../../../examples/bullmq/README.md", import.meta.url);
  const manual = readFileSync(page, "utf8");
  const recipe = manual.split(/```(?:js\n)?/).find((block) => block.startsWith(start));
  assert(recipe);
  new Function(...Object.keys(variables), recipe)(...Object.values(variables));
}

if (!isStock) {
  runRecipe("const { disconnect }", { Cluster, Worker });
}

export function options() {
  const seeds = [0, 1, 2].map((node) => ({ ...seed, port: seed.port + node }));
  const login = hasUser ? { username: "bullmq", password: "secret" } : {};
  const settings = { enableReadyCheck: false, redisOptions: { socketTimeout: 1500, ...login } };
  const keep = { age: 3600, limit: 100 };
  return {
    connection: new Cluster(seeds, settings).on("error", ignore),
    prefix: process.env.TAG || "{pay}",
    removeOnComplete: keep,
    removeOnFail: keep,
  };
}
