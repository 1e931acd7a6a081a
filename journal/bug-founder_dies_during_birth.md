# Open: `founder_dies_during_birth`

Found by an independent test. No fix has been tried. [Its script](../testing/known-bugs/scripts/founder_dies_during_birth.py) shows it, and the finder's note follows.

Kind: hang for good after one log node's death.
Trigger: a split adds a topic, and a founder is killed after it has answered the other two, before they have recovered. With `--outage` the store refuses the birth for 12 s, and the founder dies 10 s before the birth is stored.
Expected: the topic starts without it, and a spare replaces it. Got: the split stays `splitting`, two healthy log nodes are unready, flush gives no answer, `forget` gets 409, and /admin/problems is empty. Writes go on.
Runs: plain 1 of 1, `--outage` 2 of 2; control holds. 0.5.0 has it too (`--outage`, 1 of 1). Left over by 4c501275, not brought by it.
Cause (by reading): Recovery.responses never expire, so giveBirth names a founder that has long been silent, and the recovery after the birth asks every stored voter. The journal names the plain case, and says that it takes under a second: it lasts for as long as the birth's put is slow or fails.
Expiring the answers before a birth would close the long window. The short one is known_log_restart_soon_after_death.
