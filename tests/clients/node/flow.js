// The part of the seat-hold flow that does not depend on the library. See ../README.md.

import { randomInt, randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";

const WORKERS = 4;
const SHOWS = 64;
const SEATS = 32;
const PAUSE_MS = 10;
const TAG = process.env.TAG ?? "";

export const HOLD_MS = 600_000;
export const HOLD_SCRIPT = readFileSync(new URL("../hold.lua", import.meta.url), "utf8");
export const seed = { host: process.argv.at(-2), port: Number(process.argv.at(-1)) };

/**
 * @typedef {object} Steps
 * @property {(seat: string, token: string) => Promise<unknown>} holdOne Gives the earlier holder.
 * @property {(seats: string[], token: string) => Promise<unknown>} holdAll Gives 1 or 0.
 * @property {(seats: string[], order: string, token: string) => Promise<unknown>} confirm
 * @property {(seats: string[], order: string) => Promise<unknown[]>} readBack
 *   Gives each seat's holder, the order's buyer, and the first seat's time to live.
 */

/** @param {Record<string, string | number>} event */
function report(event) {
  console.log(JSON.stringify(event));
}

/**
 * @param {Steps} steps
 * @param {number} worker
 */
async function round(steps, worker) {
  const show = `${TAG}{show:${Math.floor(Date.now() / 1000)}:${randomInt(SHOWS)}}`;
  const [first, token] = [randomInt(SEATS), randomUUID()];
  const seats = Array.from({ length: randomInt(1, 3) }, (_, i) => `${show}:seat:${first + i}`);
  const isHeld =
    seats.length === 1
      ? ((await steps.holdOne(seats[0], token)) ?? token) === token
      : (await steps.holdAll(seats, token)) === 1;
  if (!isHeld) {
    return;
  }
  for (const key of seats) {
    report({ kind: "held", key, token });
  }
  const order = `${show}:order:${token}`;
  await steps.confirm(seats, order, token);
  const replies = await steps.readBack(seats, order);
  if (!isDeepStrictEqual(replies, [...seats.map(() => token), token, -1])) {
    report({ kind: "wrong", detail: `${order} reads back as ${JSON.stringify(replies)}` });
  }
  report({ kind: "sold", key: order, worker });
}

/**
 * @param {Steps} steps
 * @param {number} worker
 */
async function work(steps, worker) {
  for (;;) {
    await round(steps, worker).catch((error) => report({ kind: "error", detail: String(error) }));
    await sleep(PAUSE_MS);
  }
}

/** @param {Steps} steps */
export function runFlow(steps) {
  for (let worker = 0; worker < WORKERS; worker++) {
    work(steps, worker);
  }
  process.stdin.on("end", () => process.exit()).resume();
}
