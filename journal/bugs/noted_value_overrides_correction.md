# Open: a bucket's note overrides a later correction

Found by an independent test of the fix that [notes which samples show](rollup_changes_increase_of_corrected_pair.md). That fix brought it, and stays because its bug needs no change of retention.

**How it showed.** A skewed pair had a gap and a restart just after the rolled-up times. The raw period was lengthened, and the noted sample corrected. An export showed the correction, but `increase` stayed 37.25, where a twin with no rollup gave 12,059 or 24,069. The cutoff must lie between the last bucket and that sample, or the write is refused.

**Cause.** `CopyJoin.joinedAsNoted` puts the note's value in place of any sample at that time.

**Not yet tried.** Passing over the note where there is a correction. A correction from before the rollup can have such a note too, so the note may need the value that it replaced.

**Test.** The script of this name, which is expected to fail.
