# A node dropped settings that came through a pipe

Found by an independent test of the fixes to the commands. 0.5.0 has it too.

**How it showed.** `skerry gateway --config <(…)` ran with none of those settings, and so took writes without a token.

**Cause.** The launcher starts a JVM to ask for the node's options, and that one drains the pipe.

**Fix** (3b720dfe). That first JVM refuses settings from anything but a regular file. Other commands run once, and may still use a pipe.

**Test.** `ArgumentsTest.aNodeRefusesSettingsThatItCouldReadOnlyOnce`, which fails without the fix.

**Cost.** None.
