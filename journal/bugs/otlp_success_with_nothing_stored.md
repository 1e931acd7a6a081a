# OTLP answered 200 when a limit had left out every point

Found by an independent test of real clients.

**How it showed.** A token's limit on new series left out all five points of a request, and the answer was 200. Micrometer reads only the status.

**Cause.** The gateway adds a `target_info` sample for each resource, and counted it among the request's points. It was a known series, so one point "was stored".

**Fix** (afe4f987). An OTLP answer counts only the sender's own points, both those stored and those left out (`Sender.ownPoints`). The limit still
counts `target_info`, since it is a stored series.

**Test.** `LimitsTest.anOtlpRequestIsJudgedWithoutTheTargetInfoThatTheGatewayAdds`, which fails without the fix.

**Cost.** One pass over an OTLP request's rows. The first form also missed [a sender's own `target_info`](otlp_own_target_info_not_counted.md).

**Tried.** A default method on `Style`. Error Prone refused it: the interface's constants would then be initialised with its subclasses, which can deadlock.
