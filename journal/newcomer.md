# A newcomer's trial of the manual

The manual had just been cut by a quarter for 0.9.0. A reader who had not seen the project then explained a write, a read and a move from it, ran its commands, and only afterwards read the code. The reader was a model.

## What ran

All of it ran on four cores of a busy machine, with directories in place of S3.

| Trial | Result |
| --- | --- |
| The README from a fresh clone, without `testing/run` | The demo passed in 105 s with its build. The first `up` took 101 s with its training, and later ones 11 to 15 s |
| The package | `mvn -DskipTests verify` had made it after 13 minutes, with the linters. In a folder of its own, the demo passed in 38 s, and `up` took 9 s |
| The tutorial, from both | Its first command failed after the README's `up`, whose cluster has no partition label. On an empty directory all worked. Prometheus and Grafana were not tried |
| The commands for writing, querying, billing, removing, rollups, backup and limits | They worked. Without a terminal, retention and deletes need `--yes`. The limits need the named tokens, as their page says |

No product bug showed. The procedures of the runbook and of upgrading were compared with the uncut manual, and in part with the code, but were not run.

## What was wrong

The three explanations matched the code but for two details. A storage node acknowledges a part itself when the log's receipt may not arrive, and the log may confirm an epoch to the gateway.

| Page | Fault |
| --- | --- |
| Removing | It said that a restore leaves purged points out. That holds only after `delete --purge`, and not after the purge that follows every delete by itself |
| Runbook | The export of waiting writes had lost its steps: stop a log node, name the regions, and start it again. `lost-disk` had lost its need for a gateway and the store, and never said that it needs the finalize |
| Promises | The row on two log nodes said "one or both", without saying when which |
| Changelog | `--max-age` was not marked as needing the finalize. It told users of older releases to stop, though they can go one release at a time |
| Architecture | "Admits or refuses the whole request" contradicted a 400 that stores the good lines. Topic 0 and followers were missing from its terms |
| Limits | A limit holds for all gateways together only while they reach each other |
| Writing | Its first example had a fixed time, so the next page's query found nothing |

Most of these were conditions that a shorter sentence had dropped. Running the commands found only the tutorial's and the last, so compare a cut page with the old one too.

## Left as it is

- "Hold" means three things: a region that kills its leaders, a backup's claim on files, and a pause of rollups.
- `restore` says "never purged" of a delete that no operator purged, and "erased" of one that `--keep-deletes` kept.
- `mvn -Dquick -Prelease -DskipTests -pl edge/cli -am verify` skips the linters, and built a package in under 5 minutes. That package was not run.
