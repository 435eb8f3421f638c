# Edits that are followed by more input have wrong dates

Rank 1. Fixed, but for pauses of under 1.25 s.

**Found by** a tester (a model) who tried to break [the order by arrival](../one-order-of-rules.md#a-close-that-never-arrives).

| How it showed | Cause | Fix |
|---|---|---|
| One `PING` behind an abandoned edit at a paused node let it undo a later one. | The kernel dates only a socket's last bytes. | A port thread notices a gap of 1.25 s between its turns. An edit that it reads next has the date of the gap's start. |
| A pipeline's edits were refused as overtaken after a change of leader, or beside another admin's pipeline. | All had the pipeline's date, and users share their dates by a hash. | An edit does not age while those ahead of it take up to 250 ms each. |
| With no fault, a pipeline's edits got `AMBIGUOUS` after 1.8 s. This was older. | The question that confirms an edit had the pipeline's date, so it was overdue. | That question is new, and time behind an edit does not count for later requests. |

To date an edit by when its socket was last empty would need no gap. But a pooled connection has been empty for minutes, so plain use would get errors.

**Cost.** An edit that was sent to a paused process is refused if the same thing was changed during the pause, even before it was sent.

**Tests.** `later_input_does_not_renew_an_edit_that_waits_in_a_paused_node` and `a_pipeline_of_edits_that_takes_seconds_is_served`, in `tests/gateway/edits.rs`.
