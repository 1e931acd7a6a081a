# A flag turned off the switch that the settings had turned on

Found by an independent test of the operator's tools.

**How it showed.** With `dry-run = true` in the file, `skerry delete --dry-run --yes` deleted. Every switch behaved so.

**Cause.** Settings reach picocli as defaults, and picocli gives a switch that is named the opposite of its default.

**Fix** (e1cf3e5b). `Settings` gives no default to a switch that the command line names.

**Test.** `ArgumentsTest.aSwitchThatIsOnInTheSettingsStaysOnWithItsFlag`, which fails on 0.5.0.

**Cost.** None.

**Considered and dropped.** Turning settings into flags before parsing, which would also have ended [their expansion](settings_expand_variables.md).
`backup` and `restore` ask whether an option was typed, so one file could no longer have served every command.
