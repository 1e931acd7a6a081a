# A half-written file of authorities was taken

Found by an independent test of deployments of 0.7.0.

**How it showed.** A reload while `--tls-ca` ended within its second certificate gave 200. The gateway then refused that authority's nodes.

**Cause.** Netty's PEM reader passes over an unfinished last block.

**Fix.** In f10d314e `PemFile` reads each of the three files once, refuses one that ends within a block, and gives Netty those very bytes.

**Test.** `OwnCertificateTest.aFileThatEndsWithinACertificateIsRefused`.

**Not taken.** The JDK's reader was not used for whole files, since they may hold a key beside the certificates.

**No fix.** A file that is cut between two certificates is a valid shorter file.
