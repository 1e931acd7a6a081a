# The audit remembers each delete

## The problem

A delete runs once, however late a copy comes. 0.9.0 kept a hash of each in the settings, and had to drop some: after seven days by the controller's clock, or after 65,536 others. Either let [a copy](bugs/late_delete_runs_again_after_many_others.md) [run again](bugs/fast_clock_lets_late_delete_run_again.md).
A stock client's copy carries no time and no number, so nothing bounds how late it can be. Every delete must be remembered for good, and one db's must not use up another's room.

## Options

Only the last was built. The others' numbers are worked out, not measured.

| Option | Verdict |
| --- | --- |
| Keep the keys in the settings, and refuse at 65,536 | A cluster could never delete again after that many, which one tenant sends in a minute. It is the rule only until the finalize |
| Age them by the cluster's running time | It mends the clock, but still forgets |
| A Bloom filter in the settings, with a refusal for each hit | 1 MB refuses 2% of new deletes after a million, and most after four. One tenant can fill it |
| An object for each key | Two more uploads for each delete, and backups would have to copy them all |
| **The keys go in the delete's line of the audit** | Chosen. That line is already stored in the same version as the delete, kept for good, backed up and restored. No limit and no clock are left |

## How it works

`PastDeletes` has a Bloom filter for each of 64 groups of the audit's pages, in at most 8 MiB. A new key seldom needs a page, and a known one needs its group's. The filters have 32 bits a key up to two million keys. Beyond that they cost more reads, and are never wrong.

The look-up runs inside the change of the settings, so it sees exactly the deletes that this version has. A look before the change would have needed a second one within it.

A restored cluster knows the deletes that its audit has: those in its backup, and those that it kept or erased. One that `--undo-deletes` undid is new to it. An erasure that `--undo-erasure` undid still counts as run, as any delete does after `restore --match`.

## Running a delete again

`skerry delete` [drew a random id](bugs/late_copy_of_drawn_id_deletes_again.md) after a 409, so a command and its repeat were two deletes.

The first idea was an id that is derived from the last run. That fails if the repeat finds nothing to take: it never uses the id, and the held copy runs later. Letting every later run use the id up fails the other way, since a live command could then succeed and take nothing.
So `follows:N` is a condition. The delete runs only if N is still the latest line with its selectors and bounds, and a repeat that takes nothing has a line too. Otherwise it is a repeat like one without an id.

## Cost

- Up to 22 bytes in each line of the audit, from format level 7. The settings stop growing, and keep the keys that they had at the finalize.
- The first delete after a takeover reads the whole audit, 16 pages at a time, and later deletes wait for it. That took [6 to 17 s for 105,000 deletes](bugs/first_delete_holds_up_settings.md). A page has about 50 deletes or more. A repeat of an old delete reads a 64th of it, and many repeats together can read it all.
- Each page with keys is [stored twice](bugs/damaged_audit_page_lets_delete_run_again.md). If both are damaged it is passed over with a warning, so its deletes could run again. To refuse instead would stop every delete for good.
- Until the finalize no run has an id to follow, so `skerry delete` passes the 409 on and needs `--request-id`. What 0.9.0 has already forgotten stays forgotten.
