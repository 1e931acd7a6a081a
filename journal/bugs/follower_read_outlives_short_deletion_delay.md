# In the simulator, a follower's read meets a deleted file

Fixed in part. **Found by** the simulator: seeds 816, 91001736, 91005636, 91005756 and 95001876 of `NOBODY_IS_SLOW` fail `NoReadFails`. That is about 1 in 50 of that scenario's seeds. It was not tried on real processes.

**How it shows.** A follower's read is cut short, since a file that it needs is no longer in the store. The answer is an error.

**What is known.** These seeds have deletion delays of 0.2 to 2 s, where the default is 5 minutes. With 3 s, 100 of the scenario's seeds passed, three of these among them. So the follower probably lags by more than the delay.
Seeds 816 and 91001736 pass on 3275dace and fail on 573f04a7. Whether a change between those caused it, or only shifted the seeds, is not known.

**The causes.** A read that lasts longer than the delay now tells the leader which objects it still reads.
A follower's manifest may also be older than the delay when a read begins. The failure of one such region ended its node's whole scan, and so cut short any other region that was half sent.
A follower now refuses just that region, if it has yielded none of its series, and the gateway asks the next node. `ClusterReadTest` has the case.

**What is left.** If the follower has cached the part of a deleted file that the first series need, it finds out too late, and the export fails with an error. Asking the store about every file before each
export would only narrow that: a file can go between the answer and the first reminder. The manual lists it among the things that end an export.

The seeds above no longer show the fault, since the simulator's draws have shifted. Before the last change, 1,149 of the scenario's seeds met no deleted file, and neither did 187 with delays of 0.1 to 0.2 s.
So it is not known which of the two cases those seeds had.
