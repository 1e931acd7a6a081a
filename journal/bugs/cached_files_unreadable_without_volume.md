# Cached files could not be read without their volume

Found by an independent test of queries in 0.7.0.

**How it showed.** In a store outage just after a move, a rule got 503 though all its files were cached.

**Cause.** A move fetches the newest files and not their volume, and a read asked the volume first.

**Fix.** A read does not ask a volume that is not cached if all the files that it could rule out are.

| Not chosen | Why |
| --- | --- |
| Fetch the volume in the move | It mends only moves. The cache can evict a volume too |
| Open the files once the volume's read has failed | A silent store would first hold the rule for 30 s, and a throttled one would get a call for each file in place of one |

**Test.** `VolumesTest.cachedFilesAreReadWithoutFetchingTheirVolume`, seen to fail without the fix.

**Cost.** Such a read opens each of those files, until the node writes a new volume or a longer read fetches this one. It was not measured.
