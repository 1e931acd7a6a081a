# OTLP's JSON stored `-0` as `0`

Found by an independent test of the clients. `1 / flow` was +Inf.

**Cause.** Neither an integer token nor a quoted decimal keeps that sign.

**Fix.** A zero takes its sign from its text. It costs nothing.

**Test.** `ExactNamesTest.aNegativeZeroKeepsItsSign`.
