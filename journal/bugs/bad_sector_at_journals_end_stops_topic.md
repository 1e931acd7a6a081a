# An unreadable sector at a journal's end stops a topic after a loss of power

**Open.** Found by an independent test of the log. All three log machines restarted, and one could not read its journal's last sector. The topic waited until an operator acted, though two disks were whole.

**Cause.** A node gives a sector up only if a peer has every entry as far, and cannot tell how far that is.

**Why it stays.** The proposed fix gives the sector up once both peers answer with whole logs. But the node sees just the same if the error will pass, one peer is on an old disk and the other lagged. The sector then has the only copy of committed entries.
`UnreadableSectorTest.besideAnOldDiskAndOneThatIsBehindItIsNotGivenUp` is that run, and the planted bug `read-error-is-damage` is that fix. A loss of power takes the markers, which alone could show that the peers' disks are the latest. [Two earlier fixes](unreadable_sector_stops_log.md) lost points.

The node's log names the way out: an empty directory. The script of this name shows it.
