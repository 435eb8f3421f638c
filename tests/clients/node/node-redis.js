// The seat-hold flow on node-redis.

import { createCluster, defineScript } from "redis";
import { HOLD_MS, HOLD_SCRIPT, runFlow, seed } from "./flow.js";

const hold = defineScript({
  SCRIPT: HOLD_SCRIPT,
  /**
   * @param {import("redis").CommandParser} parser
   * @param {string[]} seats
   * @param {string} token
   */
  parseCommand(parser, seats, token) {
    parser.pushKeysLength(seats);
    parser.push(token, String(HOLD_MS));
  },
  /** @param {number} reply */
  transformReply: (reply) => reply,
});

const client = createCluster({
  rootNodes: [{ socket: seed }],
  // A dead node sends no `MOVED`, and by default it fetches the map only after 5 s of redialing.
  topologyRefreshOnReconnectionAttemptStrategy: 100,
  defaults: {
    // By default it never reconnects after this timeout, which also ends idle connections.
    socket: { socketTimeout: 1500, connectTimeout: 1500, reconnectStrategy: 100 },
    pingInterval: 500,
    disableOfflineQueue: true,
  },
  scripts: { hold },
});
// Without a listener, a lost connection would end the process. Commands report their own errors.
client.on("error", () => {});
await client.connect();

runFlow({
  holdOne: (seat, token) =>
    client.set(seat, token, {
      condition: "NX",
      GET: true,
      expiration: { type: "PX", value: HOLD_MS },
    }),
  holdAll: (seats, token) => client.hold(seats, token),
  confirm(seats, order, token) {
    const transaction = client.multi();
    for (const seat of seats) {
      transaction.persist(seat);
    }
    return transaction.hSet(order, "buyer", token).exec();
  },
  // Commands issued in one tick go out as one pipeline.
  readBack: (seats, order) =>
    Promise.all([
      ...seats.map((seat) => client.get(seat)),
      client.hGet(order, "buyer"),
      client.pTTL(seats[0]),
    ]),
});
