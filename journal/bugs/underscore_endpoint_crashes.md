# An underscore in the S3 endpoint gave a stack trace

Found by an independent test of the commands, after a report against MinIO.

**How it showed.** `--s3-endpoint http://object_store:9000` ended with a `NullPointerException`.

**Cause.** The check allowed underscores, but `java.net.URI` finds no host in such a URL.

**Fix.** A URL without a host is refused in one line that names the underscore. The JDK's HTTP client cannot call such a host.

**Test.** `CommandLineTest.mistakesBeforeAnyClusterRuns`.
