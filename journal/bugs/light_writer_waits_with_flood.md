# A light writer was refused with a flood from its address

Found by an independent test, on real processes.

**How it showed.** A flood over 997 series outran a slow store. A writer of 10 KB/s with the same address, client and request size got 503 six times of six.

**Cause.** No key of the flood was heavy, so the sender's flow to the whole region was, and the light writer was in that flow.

**Fix, in part** (a90baf2a). While such a flood is held back it seldom has the same keys twice, and a steady writer always does. A request with the keys of one that came within 16 s counts in a flow of its own.
That flow turns heavy at a 512th of the budget a second, so a flood cannot hide in it. In the script the writer's first request is still refused, and the other five take under 0.1 s.

**Test.** The gateway's `FloodNeighboursTest`: the writer's case fails without the fix, and another shows that a flood which repeats its keys is still held back.

**Cost.** Up to 1,024 entries for each limited region. A flood that repeats its keys gets about two more requests in through each gateway before that flow is heavy too.

**What cannot be done.** The script's flood is, byte for byte, 997 writers behind one proxy, each lighter than the light one. A first request for a new key looks the same from either, so to admit it is to admit a flood of new keys.
Likewise a flood that repeats 40 keys is 40 steady writers. Such writers need a token or a `User-Agent` of their own.

**Not built.** Telling senders by connection fails for a proxy's pool, and for clients that connect for each request.
