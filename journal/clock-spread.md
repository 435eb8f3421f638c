# Right clocks that differ

Fixed. [cluster-time-rules](cluster-time-rules.md#when-most-wall-clocks-are-set) describes the result. Models did all of this work.

## The problem

Three clocks showed -25, +25 and +25 ms. When the third stepped back, the median went to -25, and cluster time followed it. When it returned, the median
went forward by 50 ms, and that was recorded as a step. So each fault of one clock lengthened every hold by 50 ms, without limit.
Every test had given the right clocks exactly the same time.

The cause is that the median's move was taken for a move of most clocks.

## The design

| Rule | Before | Now |
|---|---|---|
| Going back | To the median | To the latest wall clock that is within 500 ms of the median. A member that does not answer may be 60 ms ahead of the median. |
| Raising the lag | Most leads are over 30 ms | Most are over 60 ms, and either most agree within 60 ms (500 ms if the leader has seen most move), or no clock within 500 ms has stayed behind |
| Catching up | To what most peers have reached by both clocks | The steady and the wall clocks vote apart, with the node's own wall clock, unless a peer's is over 500 ms behind |

The third rule closes a second way to the same fault. A frozen node caught up only to the earliest right clock. After two had frozen in turn, most steady clocks were there.

| Option | Why not |
|---|---|
| Only raise both thresholds to 60 ms | It does nothing for clocks that are 61 to 500 ms apart, which `status` calls healthy. |
| Raise both to 500 ms | A real step of 400 ms would refuse `TIME` for about an hour, and a reboot would end holds early by as much. |
| Each node remembers its usual lead, and reports only changes from it | Clocks can drift apart after that is noted. Most could then agree on a new time, with only one of them having moved, and `TIME` would stay refused. |
| Follow either way when most agree | One clock that goes between two camps is always part of a majority that agrees. |
| Never go back, and lower the lag for every step | It would delete the most code. But after NTP sets fast clocks right, an absolute hold would end before any clock showed its deadline. |

The first version of the third rule let the node's own wall clock vote at any distance. That reopened [the race at a lower lag](bugs/new-step-back-to-1970.md), and two of that bug's unit tests failed.

The first version of the second rule asked most clocks to agree within 60 ms. An independent tester, a model, found that clocks at 0, 200 and 400 ms then refused `TIME` for many minutes while
`status` said `healthy`, and so did 50 ms, 100 ms and an hour. The leader saw no step, and the nodes waited for one. Now the first is a step, and both use one function,
so in the second the nodes serve once all have answered.

At first that fix allowed 500 ms always. The simulator then found one wrong clock raising the lag beside a right one that was 203 ms ahead. We took freezes out of those seeds, which only hid it.
They are back, and the wider limit now needs the leader to have seen most clocks move. A new leader has seen none, so there `TIME` is refused, and `status` says why.

## What it costs

If most clocks go back by under 500 ms and one stays, the cluster does not follow at once. New holds wait out the difference, less 60 ms, and the steady clocks close it at 100 ppm.
A step forward of up to 60 ms is not recorded, where that was 30. Beside a dead node, one clock may then be over 90 ms ahead, and `TIME` is refused until the steady clocks have
made up the excess. Simulator seed 12,133 found the same with four nodes that all answered, with leads of 45 and 95 ms. So 30 ms is still enough when half of the members are over 60.

## What cannot be fixed

Suppose the clocks show 0, 400 and 0 ms, and the third then goes to 400. Most wall clocks now agree on a new time, which `TIME` must tell, so the lag rises.
No hold changes its length by that, and while the second clock answers, cluster time does not go back again.

Reboots can take it back, since a new boot has only its wall clock. The tester repeated such a step, and then reboots of the other two machines, with right clocks that a freeze had left 66 ms apart.
Each round lengthened holds by those 66 ms. We were wrong that this cannot be fixed: [the map now records the leads](clock-leads.md), which also replaced the second rule above.

If that second clock does not answer, the other two are all that anybody can see, and they are followed. That takes two faults in three machines, and clocks that are over 60 ms apart.

## Tests

The three that call `upset_the_median` in `tests/surroundings/clocks/slews.rs`, `a_small_lead_raises_the_lag_only_if_most_clocks_are_near_or_none_has_stayed` in the cluster crate,
`chaos --kinds clock-flap`, and the simulator's seeds whose right clocks differ.
