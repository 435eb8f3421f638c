# On slow links, freezes take cluster time down for good

Open. A model did this work.

## The problem

Three seeds of the data simulator failed. Each has links of up to 30 ms, a minority of wall clocks that is always 263 to 372 ms off, and three storms of freezes.

| Seed | Failure | Freezes | Of 35 ms or less | Steady clocks that no fault had struck |
|---|---|---|---|---|
| 14,931 | A change's time was 125 ms before it was sent. The bound is 100. | 39 | 18 | Nodes 5 and 6 had gone back by 36 and 33 ms after the first storm |
| 41,332 | The lag rose to 77 ms | 36 | 5 | Nodes 4 and 9 went back by 42 and 32 ms |
| 1,379 | As the first, with 109 ms | Not traced | | |

In 14,931 the write was sent at 13,029 ms. Node 4 asked for the time 6 ms later, and its steady clock was 74 ms behind, so the request counted from 68 ms
before it was sent. Its stamp was node 0's answer, 57 ms before that, where 60 are allowed. Together that is 125. The bound leaves only 40 ms for the first part.

In 41,332 the recorded leads of all ten members had grown, by 34 to 115 ms. That looks like a step of most wall clocks.

## The cause

1. A thawed node moves to what its peers' answers say, which is one delay old.
2. It [goes on to its wall clock](new-freezes-lose-time.md) only if that is within a round trip. Once its peers are behind that clock too, it is not.
3. When most steady clocks are behind, those that were right go back to them.
4. The next thawed node starts from there. Only the correction for drift gives time back, at 100 ppm.

Two guesses were wrong. The first was that these are [freezes too short to notice](clock-leads.md#what-cannot-be-fixed). In 41,332 those sum to 49 ms over four machines,
and at most 16 on one. But nodes 6 and 8 came out of freezes of 8 s, which they noticed, 58 and 60 ms behind. So nothing shows that no node can know, and the checks stay.
The second was that it takes clocks that are far apart.

## Options

`c0b6b845` has them, and a simulator with only freezes and steps of a minority, five or seven members, and three storms. Its variables are `X` for the option,
`RC` for the clocks, and `ND=30` for the links. These are the failures among seeds 10,000 to 10,199. An empty cell was not run.

| `X` | Option | Equal clocks (`eq`) | Within 60 ms (`w`) | A minority at `-300` | At `300` |
|---|---|---|---|---|---|
| 0 | As it is | 0 | 9 | 5 | 3 |
| 1 | A thawed node goes on to a wall clock within two round trips | | 0 | 0 | 0 |
| 2 | A clock does not go back by 60 ms or less if most wall clocks have reached it | | 2 | | |
| 4 | A thawed node goes on to its wall clock less its first lead | | 9 | | |
| 6 | The last two together | | 1 | | |

Option 1 is the one to pursue. It is not adopted yet because its cost is unmeasured: freezes could take up twice as large a step of the wall clocks,
which ends holds early. These runs have no step of most clocks. Today's fault only loses time.

Withholding the stamp was rejected on paper. When 14,931 failed, five of seven wall clocks were wrong, so no majority showed the loss. Holds would be late all the same.
