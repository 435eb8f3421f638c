// The seat-hold flow on ioredis or its fork iovalkey, which the first argument names.

import { HOLD_MS, HOLD_SCRIPT, runFlow, seed } from "./flow.js";

const { Cluster } = /** @type {typeof import("ioredis")} */ (await import(process.argv[2]));

/** @typedef {import("ioredis").Cluster} Client */
const client = /** @type {Client & { hold(...words: (string | number)[]): Promise<number> }} */ (
  new Cluster([seed], { redisOptions: { socketTimeout: 1500 } })
);
// Commands report their own errors.
client.on("error", () => {});
client.defineCommand("hold", { lua: HOLD_SCRIPT });

/** @param {import("ioredis").ChainableCommander} batch */
async function execute(batch) {
  const outcomes = await batch.exec();
  if (outcomes === null) {
    throw new Error("the transaction was discarded");
  }
  return outcomes.map(([error, reply]) => {
    if (error) {
      throw error;
    }
    return reply;
  });
}

runFlow({
  holdOne: (seat, token) => client.set(seat, token, "PX", HOLD_MS, "NX", "GET"),
  holdAll: (seats, token) => client.hold(seats.length, ...seats, token, HOLD_MS),
  confirm(seats, order, token) {
    const transaction = seats.reduce((queued, seat) => queued.persist(seat), client.multi());
    return execute(transaction.hset(order, "buyer", token));
  },
  readBack(seats, order) {
    const pipeline = seats.reduce((queued, seat) => queued.get(seat), client.pipeline());
    return execute(pipeline.hget(order, "buyer").pttl(seats[0]));
  },
});
