// A BullMQ worker waits for `connect()` when it resets its connection. That must end, even if the
// nodes pause just after they have given the slot map. The first arguments are their process ids.
// With the argument "stock" before them it keeps the ready check, and expects to be stuck.

import assert from "node:assert/strict";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { ignore, isStock, options } from "./bullmq-options.js";

/** @param {NodeJS.Signals} signal */
function signalNodes(signal) {
  for (const pid of process.argv.slice(isStock ? 3 : 2, -2)) {
    process.kill(Number(pid), signal);
  }
}

const { connection } = options();
connection.options.enableReadyCheck = isStock;
await connection.ping();
await Promise.all([once(connection, "end"), connection.disconnect()]);
const paused = new Promise((resolve) => {
  connection.once("refresh", () => resolve(signalNodes("SIGSTOP")));
});
const connected = connection.connect().catch(ignore);
await paused;
await sleep(2000);
signalNodes("SIGCONT");
if (isStock) {
  await connection.ping();
  assert.equal(await Promise.race([connected, sleep(1000, "stuck")]), "stuck");
  process.exit();
}
assert.notEqual(await Promise.race([connected, sleep(30_000, "stuck")]), "stuck");
process.exit();
