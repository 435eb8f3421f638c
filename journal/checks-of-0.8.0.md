# The checks of 0.8.0

Testers who had written none of the fixes tried to break them. They were models.

## Upgrades, disks and operators

These ran real processes of `a4813f5d` on three cores of a crowded machine, with files in memory. So no sync was real, and a reboot was a deleted boot record. The scripts are not in the repository.
The load wrote strings, holds, hashes, sorted sets, sets, lists and streams, and knew which values each could have.

| What | Runs | Result |
|---|---|---|
| The scripts that had shown the bugs of old disks, second clusters, bad sectors, draws, upgrades, marks, `PUBLISH` and waiting workers | 15 | All exit with 0. The upgrade by new machines began from 0.7.0. |
| A rolling upgrade of five nodes from 0.7.0, with data on disk, kills, a step back to 0.7.0, a kill of all and a removal half way | 2, with 49,501 acknowledged writes | No key differs in the cluster or in a restore, nor any string in `tail`. The cluster version became 3, and 0.7.0 then refused the folder. A backup of 0.7.0 restores whole. |
| One of 3 or 5 nodes comes back intact, old, empty or reverted, another has lagged, and a third stays away. With and without `trust_boot_record`, and with spoilt `peers.json`. No `vouch` named a disk that only the operator knew to be old. | 54 | No loss. 0.7.0 lost committed writes at its third such revert. |
| Rolling restarts of 3, 5 and 8 nodes, and each of three racks cut off, paused and lost | 3 | None needed an operator. |
| `found` three times at once, killed at five moments, on emptied nodes, in a read-only folder, through a link, and with spoilt tokens | 10 clusters | Only `--again` founded one twice. |
| Old snapshots at the first addresses, after 75 moves | 6 starts | They sold nothing. |
| Bad sectors in every checkpoint file of one to three nodes, then `mend`, restarts and merges. 7 runs had files of 0.7.0, 6 a bad sector in the manifest, and 6 a stale copy that returned after `mend`, and a backup. | 25, of 1,510 keys | No wrong, old or deleted value. Keys went only with `--accept-data-loss`. |
| `restore --until` around crashes, absent nodes and steps back | 6, with 66 restores | 48 were right, and all 18 of times that came twice were refused. 0.7.0 gave a wrong turn in 2 runs of 4. |
| `wait-for-clock` against a mock of `adjtimex` | 7 | It returns only within 20 ms. No real NTP daemon ran. |

| Found | Outcome |
|---|---|
| `vouch` for an old disk lost a change of the map, though a named peer had the mark that shows it. Where the boot record overruled it, it reported success. | [Fixed](trusting-the-boot-record.md#the-operators-word). With no such mark, a false word still does that. |
| `status` offers `vouch` for folders that are empty or known to be old, and beside a node that had lost its vote before the others died. | Open. The command refuses the first two. In the third it succeeds, and the cluster goes on waiting. |
| In 6 of the 25 runs with bad sectors, a partition needed `force-election`. Half of those had files of 0.7.0. | [Known](gaps-in-runs.md#what-is-left). We traced only repeats of one run: its newest runs had 256 KiB of entries, too many for an outline, and the sectors at both footers were bad. The damage was aimed at indexes and footers. |

Not tried: a process that is reverted as it runs, a real hypervisor, five copies, sectors that fail with `EIO`, and an upgrade with TLS or S3.
