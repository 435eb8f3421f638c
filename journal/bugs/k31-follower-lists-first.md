# Each restart of a follower on S3 lost half a minute of moments

Rank 3. Fixed.

With a week of files in the bucket, 28 s around each restart of the follower could not be restored.

An independent tester of the outside interfaces, a model, found it.

**Cause.** The follower listed 1.2 million files before it connected, and nodes keep an observer's changes for 10 s.

**Fix.** It reads `head`, follows at once, and lists meanwhile. A missing file still stops it, and it reports success only once the listing is done.
A single run still lists first.

**Test.** `bucket::a_follower_starts_before_the_place_is_listed_and_stops_if_a_file_is_missing` in `tests/backup`.
