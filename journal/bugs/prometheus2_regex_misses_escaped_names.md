# Prometheus 2 found no escaped metric by a regular expression

**Found by** an independent test of clients and connectors. 0.9.0 has it.

**How it showed.** `{__name__=~"U__http_2e_sent|U__http_2e_lost"}` gave nothing, and `!~` did not leave such a name out.

**Cause.** The storage nodes tried the expression on the stored name, while the client knows only the escaped one.

**Fix.** The gateway lists the selected metrics whose names need escapes, and tries the expression on their escaped forms. It reads those that pass by a list, and all other names by the expression.

**Cost.** One more listing for such a read, and only from Prometheus 2. An expression that was written for the stored name no longer matches, as it would not in Prometheus' own samples.

**Test.** `EvaluatorsTest.prometheus2GetsAndSelectsOtherNamesEscaped`, through a real Prometheus. It had expected `odd.+` to match `U__odd__v_2e_x`.

An independent check found the changed test stricter than before: `odd.+` rightly gives 1 + 4, the old sum of 7 is still asserted by `(U__)?odd.+`, and two cases are new. The script held again.
