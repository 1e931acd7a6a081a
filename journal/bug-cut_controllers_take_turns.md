# Open: `cut_controllers_take_turns`

It was admitted or suspected, and shown on real processes by an independent test. No fix has been tried. [Its script](../testing/known-bugs/scripts/cut_controllers_take_turns.py) says:

Two controllers that are cut only from each other take turns as the active one for as long as the cut lasts.

Promised (P6, P8; docs/promises.md): when one link is cut, requests that need it wait for about 5 s, and then the cluster settles.
Happens: each standby takes the other's silence for death, though all other nodes hear both. The control leaves the link whole. Needs nft.
