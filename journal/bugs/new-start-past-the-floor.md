# A founder's steady clock started 1 ms ahead

It broke no promise. Fixed.

**Found by** the data simulator, as seed 701250 at `f7790548`. A model traced it.

**How it showed.** A hold began 1 ms after its reply, though no clock was wrong. The checker allows no error until one is.

**Cause.** A steady clock started at least 1 ms after the floor, so that it was never 0. One founder had its first map in the very millisecond of the first floor.

**Fix.** It may start at the floor itself, unless that is 0.

**Test.** `a_process_that_starts_in_the_floors_millisecond_is_not_ahead`.
