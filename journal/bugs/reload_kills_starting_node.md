# A reload ended a node that was starting

Found by an independent test of deployments of 0.7.0.

**How it showed.** SIGHUP in a node's first seconds ended it, which systemd counts as a clean exit.

**Cause.** Neither the launcher nor the JVM caught the signal until the node had read its credentials.

**Fix.** Since [a node can now catch an ignored signal](nohup_keeps_revoked_token.md), e32df937 has the launcher ignore it. The node installs its handler before it reads the files, and a signal during that reading has them read again, so no reload is lost.

**Test.** `DeploymentTest.reloadsDoNotEndANodeThatIsStarting` signals a node from its first JVM until it listens.

**Left.** The launcher's first milliseconds, while it finds the JDK, and a first build in a checkout, come before it knows the command.
