# Open: `light_writers_first_request_refused`

Found by an independent test. A live writer is now [told from a flood of back-fill](../live-first.md). When both have points of the same age, nothing in a first request tells it from the flood's, and it gets a clean 503. [Its script](../../testing/known-bugs/scripts/light_writers_first_request_refused.py) shows it, and the finder's note follows.

- Kind: left open by a90baf2a.
- Trigger: light writers share address and request size with a flood over many keys.
- Expected: 204 at once. Got: the first request of each of four writers gets 503, after 2 to 4 s.
- Runs: 1 of 1, and the first request of light_writer_waits_with_flood shows it too. Control holds. 0.5.0: not run.
- Cause: `RegionLimit.returns` needs an earlier request with the same keys within 16 s.

**Why it stays.** Take a flood whose every request has a new key. A light writer's first request then equals one of the flood's in address, token, agent, size, age and novelty, so any rule treats both alike. Letting in keys that the region has never seen would pass this script, whose flood repeats 997 keys, but not help a real device, which is known. It was not built. The writer's resend passes, and so does one with its own token.
