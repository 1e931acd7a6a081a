# A resource had one series in JSON and another in protobuf

Found by an independent test of the clients. A delta of 10 that was resent in the other encoding added up to 20.

**Cause.** A command line's digest was taken of its bytes as sent. JSON is rewritten as protobuf with four bytes for each length, so an array differed.

**Fix.** From format level 7 the digest is of the value with the shortest lengths. That is what most protobuf senders send, so their series go on.
The library could have re-encoded it, but builds an object for each element of up to 8 MiB.

**Cost.** A sender of `process.command_args` as JSON, or with padded lengths, begins new series once, at the finalize.

**Test.** `ExactNamesTest.commandArgumentsHaveOneDigestInBothEncodings`.
