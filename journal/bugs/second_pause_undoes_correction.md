# A second pause let old writes undo their corrections

Superseded by [one rule for the age of a request](../age-of-a-request.md).

Found by an independent test of the log and the write path. Writes lay for 33 s in a paused gateway's sockets. It ran for 5 ms, stood still for
1.5 s, and then stored 299 of 300 over their corrections.

**Cause.** `Pauses` took a request for old only if it was read within 1 s of the pause's end, by the clock. The second
pause used that second up, and was too short to be noticed itself. So was any run of pauses of under 3 s each.

**Fix** (b59f8c77). The second counts only between pulses that came on time. A pause of over 1 s begins it again, and such
pauses add up towards the 3 s at which they matter. Beginning again at every late pulse was rejected, unbuilt: a gateway
that is merely busy might then never take writes again.

**Tests.** `GatewayNodeTest.aSecondPauseDoesNotMakeAWaitingWriteNew` and `shortPausesWithNoTimeToReadBetweenThemAddUp`.

**Cost.** A gateway that stutters answers 503, and is not ready, for longer. No format or protocol changed. Speed was not measured.

**Not covered** (by reading). The pulse is the gateway loop's, every 500 ms. It does not see an HTTP thread that alone is
starved, or pauses that fall between pulses. A backlog that outlasts the second [is covered now](backlog_after_pause_undoes_correction.md).

Adding pauses up for good [refused too much](stuttering_gateway_refuses_all.md), and has been replaced.
