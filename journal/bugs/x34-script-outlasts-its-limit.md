# A script could take 200 ms

Rank 3. Fixed.

One `ZREMRANGEBYRANK` of 95,000 members in a script took 180 to 240 ms, against a promised 85.

**Found by** a tester of commands, a model.

**Cause.** An edit of a collection checked the time while it charged for its elements, and not while it wrote them.

**Fix.** It checks before each element, and the script is undone if its time has run out.

**Test.** `a_long_edit_stops_when_its_scripts_time_is_up`.
