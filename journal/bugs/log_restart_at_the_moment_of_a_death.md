[Fixed in 0.9.0](../log-rejoin.md#a-marker-in-memory). This note is from before that.

# Open: `log_restart_at_the_moment_of_a_death`

Found by an independent test. No fix has been tried. [Its script](../../testing/known-bugs/scripts/fixed/log_restart_at_the_moment_of_a_death.py) shows it, and the finder's note follows.

Kind: hang until the dead node is back. OPEN: what is left of known_log_restart_soon_after_death, whose journal has the argument that it must wait. BUG 1 of 1; control holds 1 of 1.
