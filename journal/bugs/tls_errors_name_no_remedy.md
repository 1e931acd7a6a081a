# The command's errors on TLS named no remedy

Found by an independent test of the manual.

**How it showed.** With `http://` to a gateway with TLS it said only "Unexpected end of file from server". With `https://` and no authority, it did not name `--tls-ca`.

**Cause.** It passed Java's message on.

**Fix.** It adds the likely remedy to both.

**Test.** `DeploymentTest`, which asks for `status` in both ways.
