# Open: cached files cannot be read without their volume

Found by an independent test of queries in 0.7.0.

**How it showed.** In a store outage just after a move, a rule got 503 though all its files were cached.

**Cause.** A move fetches no volume, and a failed read of one is not answered from the files. That is the finder's reading.

**Test.** The script `cached_files_unreadable_without_volume`, which is expected to fail.

**Not yet tried.** The read could open the files when the volume cannot be had.
