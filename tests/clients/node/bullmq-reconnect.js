// A BullMQ worker waits for `connect()` when it resets its connection. That must end, even if the
// nodes pause just after they have given the slot map. The first arguments are their process ids.
// With the argument "stock" before them it keeps the ready check, and expects to be stuck.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { ignore, isStock, options } from "./bullmq-options.js";

const pids = process.argv.slice(isStock ? 3 : 2, -2);

/** @param {NodeJS.Signals} signal */
function signalNodes(signal) {
  for (const pid of pids) {
    process.kill(Number(pid), signal);
  }
}

// This blocks, so that the client sends nothing while threads still run on after the signal.
function pauseNodes() {
  do {
    signalNodes("SIGSTOP");
  } while (/[^T\s]/.test(String(execFileSync("ps", ["-L", "-o", "state=", ...pids]))));
}

const { connection } = options();
connection.options.enableReadyCheck = isStock;
await connection.ping();
await Promise.all([once(connection, "end"), connection.disconnect()]);
const paused = new Promise((resolve) => {
  connection.once("refresh", () => resolve(pauseNodes()));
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
