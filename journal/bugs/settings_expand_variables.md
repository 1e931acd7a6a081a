# Settings were expanded as templates

Found by an independent test of the operator's tools.

**How it showed.** `start = ${FROM}`, with no such variable, counted as no start, and the delete took everything. `tls-cert = ${CERT}` gave plain HTTP.
A selector or token with `$$` lost a `$`.

**Cause.** Settings reach picocli as defaults, in which it expands `${NAME}`. The manual never offered that.

**Fix** (e1cf3e5b). `Settings` escapes each `$`. Turning the expansion off altogether would have broken the help's `${DEFAULT-VALUE}`.

**Test.** `ArgumentsTest.settingsAreTakenAsTheyStand`, which fails on 0.5.0.

**Cost.** A file that relied on the expansion now gets an error, or the text as it stands. The changelog has the step.
