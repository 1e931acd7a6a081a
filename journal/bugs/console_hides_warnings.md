# The console hid the warnings of an empty answer

Found by an independent review of the console.

**How it showed.** A query of expired points said only that no such metric exists, though the API had warned of retention. No `info` was ever shown.

**Cause.** The hint replaced the whole note, and `infos` was not read.

**Fix.** The note has the warnings, the infos and then the hint.

**Test.** `ConsoleStateTest.anEmptyAnswerKeepsItsWarningsAndInfosBesideTheConsolesHint`, in Chromium. It failed before the fix.
