# A command with `--tls-ca` could send its token in clear

Found by an independent test of TLS. **Cause.** A `--url` without a scheme always got `http://`.

**Fix** (d4d3b09d). With `--tls-ca` it gets `https://`. **Test.** `AdminCommandTest`, seen to fail without the fix.

**Cost.** A script that gave `--tls-ca` and a bare host for a gateway without TLS must write `http://`.
