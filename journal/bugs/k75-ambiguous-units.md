# `10M` meant ten months, and `6m` six minutes

Rank 3. Fixed.

`rebuild_delay = "10M"` passed `node --check`, and a dead node was then never rebuilt. `--drop-older-than 6m`, meant as months, dropped all but six minutes.

A check of configs, by a model, found it.

**Cause.** The duration parser takes `m` for minutes and `M` for months.

**Fix.** The config refuses `M`. It keeps `m`, which is its documented default, is in every generated file, and is not plausibly meant as months there.
`--drop-older-than` refuses both, since either reading is plausible and a drop cannot be undone.

**Tests.** `upkeep::an_age_that_could_be_minutes_or_months_is_refused` in `tests/backup`, and the table of bad settings in `crates/config/tests/file.rs`.
