# Open: a paused gateway refuses a token that is under its limit

Found by an independent test of limits in 0.7.0.

**How it showed.** After a pause of 15 s, a gateway refused for 20 s a token that used nine tenths of its rate.

**Cause.** Other gateways' delayed reports are charged all at once, without credit for the time that has passed. That is the finder's reading.

**Test.** The script `paused_gateway_refuses_token_under_limit`, which is expected to fail.

**Not yet tried.** Reports could carry their time.
