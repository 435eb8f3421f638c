# Java, Go, and a cart that spans sections

## The clients

We tested what Debian 12 and conda-forge package: Jedis 5.1, from `trino-server`, and redigo 1.8 with redisc 1.1. Neither lists a current go-redis, valkey-go or Lettuce that we found.
Jedis comes in a download of 750 MB, so these stay out of CI. They run the same flow and faults as the other libraries.

**Wrong guess:** that Jedis needs only short timeouts. With 1.5 s for a reply and 2 s for all retries, it had not left a frozen node after 60 s.
We believe that the limit ends before the attempt after which it fetches the slot map. With a refresh every 500 ms, it passes.
It raises `TRYAGAIN` to the application, 58 times in one restart of all nodes.

## The cart

A tag for each section spreads a show over the cluster, and makes a cart of two sections a transaction across slots.

| Option | Verdict |
|---|---|
| One tag for the show, or a gateway's database | Atomic, but one partition takes the whole sale. |
| Hold, and then confirm each section | A hold can expire between two confirmations. The test finds that: `['sold:…', None, None]`. |
| Renew the holds first | The same, after a longer stall. Not built. |
| **List the cart, pin the holds, decide in one write, and then confirm** | Chosen. It is two-phase commit, with a sweeper as the second coordinator. |

A purchase in three sections takes 12 requests, against 6. Three of them go to the event's list of carts, which is in one partition. Its rate was not measured.
The test kills or stalls the buyer before each request, and then races 400 carts through a node's death.
