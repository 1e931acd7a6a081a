# Open: `gzip_empty_members_hold_parser`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/gzip_empty_members_hold_parser.py) shows it.

A gzip body of very many empty members holds up other large writes, for about 20 s on a `--small` gateway.

- Kind: Hang. Already admitted.
- Promise, and so expected: no one request stops the others, and a write that is not admitted in 4 s gets 503.
- Trigger: A gzip body of 30 MB has 1.5 million empty members. It yields nothing, so no limit counts it, but it keeps the thread for large requests of a --small gateway busy for 20 s, and another sender's ordinary write of 5 MB waits with no answer. --control sends as many bytes in one member.
- Got: BUG: a body of 30000000 bytes got 204, and the gateway used 19.2 s of CPU; an ordinary write behind it got 503 after 17.0 s
- Runs: shown twice on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: Gzip.decompressStream counts only output. A default gateway took 3.6 s of CPU for the same body, and the other write got 204 in 1.8 s.
- 0.5.0: not run.
