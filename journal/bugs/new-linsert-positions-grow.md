# `LINSERT` in the very middle makes a small list too costly to search

Rank 2. Fixed. **Found by** a tester of the clients' commands, a model.

After 13,000 such insertions of tiny elements, `LPOS` and `LREM` of the last one passed a request's limit on searching. The node took over 300 MiB.

**Cause.** Halving the same gap added a digit of 8 bytes about every ninth time. Positions were never renumbered, and a search pays for their length.

**Fix.** An insertion that needs a further digit, past the second, spreads the elements around it evenly: up to about 240 on each side, or 128 KiB.
Positions then grow by a few bits for each such stretch. A window that widens until it has room would bound them, but its cost has no bound.
A spread position can have any digits, so `position_between` now goes one digit deeper where it used to give up.
A 0.6.0 node still gives up, and refused 38 of a second tester's 15,000 insertions in a mixed cluster. So a spread position's last digit keeps away from the ends of its range.

**Cost.** Such an insertion rewrites up to about 480 rows, which `tail` shows as removed and added. Elements of tens of kilobytes are hardly spread, but their own size limits a search far sooner.

**Tests.** `a_list_can_be_searched_after_many_insertions_in_its_very_middle`, `spread_positions_leave_their_last_digits_room_to_count` and `there_is_room_beside_spread_positions_whatever_their_digits`.
