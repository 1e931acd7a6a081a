# Open: `old_node_starts_as_it_is_forgotten`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/old_node_starts_as_it_is_forgotten.py) shows it.

An old node that starts just as it is forgotten is missed by `upgrade --finalize`, and runs on.

- Kind: Promise. Already admitted.
- Promise, and so expected: `upgrade --finalize` is refused while old nodes run.
- Trigger: A gateway of 0.5.0 is down during the upgrade, so the operator forgets it. It starts while the forgetting waits for a slow store, which then deletes the record that this start made. Finalizing succeeds though it runs. --control starts it just after it is forgotten.
- Got: BUG: finalizing gets 200 {"state":"finalized","format_level":3,"nodes":{"c1":3,"g1":3,"l1":3,"l2":3,"l3":3,"s1":3}} ; 7 s later the gateway of 0.5.0 is ready: True
- Runs: shown once on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: LevelStore.forget deletes every record of the id, newer ones too. No crash was seen in 7 s. Needs MinIO and SKERRY_LAST_BIN.
- 0.5.0: not run.
