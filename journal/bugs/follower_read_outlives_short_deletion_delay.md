# In the simulator, a follower's read meets a deleted file

Open. **Found by** the simulator: seeds 816, 91001736, 91005636, 91005756 and 95001876 of `NOBODY_IS_SLOW` fail `NoReadFails`. That is about 1 in 50 of that scenario's seeds. It was not tried on real processes.

**How it shows.** A follower's read is cut short, since a file that it needs is no longer in the store. The answer is an error.

**What is known.** These seeds have deletion delays of 0.2 to 2 s, where the default is 5 minutes. With 3 s, 100 of the scenario's seeds passed, three of these among them. So the follower probably lags by more than the delay.
Seeds 816 and 91001736 pass on 3275dace and fail on 573f04a7. Whether a change between those caused it, or only shifted the seeds, is not known.

**Why it is open.** There are two causes. A read that lasts longer than the delay is fixed: its node now tells the leader which objects it still reads.
A follower whose manifest is already older than the delay when a read begins is not. The check and its seeds are unchanged.
