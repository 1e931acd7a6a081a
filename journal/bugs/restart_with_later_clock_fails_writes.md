# Open: a storage node that restarts with a later clock fails waiting writes

**Found by** an independent test of [the fix for suspended gateways](suspended_gateway_misses_restart.md) (ba77da62), which caused it. 0.7.0 does not have it. That fix stays, since its bug was worse.

**How it shows.** A storage node returns with its wall clock a minute or an hour ahead. By the code, over 3 s is enough. The write in flight gets 504 after 4 s, and not 22.
Under load, 42 to 49 of about 90 writes got 503, "the gateway's clock has stood still". Nothing is lost.

**Cause.** `NodeClock.heard` compares wall clocks across a restart, so the gateway takes the node's leap for its own suspension.

**Left to try.** Check the leap against a node that did not restart. No fix was tried.
