# One throttled prefix slowed a whole node

Found by an independent test of the fix that brought [one window](../one-window.md). It was never released.

- **How it showed.** A store of 200 ms answered 429 to the uploads of two of 160 regions. After a node's death, reads came back in 14.9 s. They took 1.8 s without the 429s, and 1.8 s on 0.9.0 with them.
- **Cause.** A throttled upload is repeated every second, and each refusal halved the window of the whole process.
- **Fix.** Up to eight refusals a second of requests that were refused before shrink nothing. Reads came back in 1.8 s.
- **Tried in vain.** Excusing every repeated refusal made 100 simulated heirs send 715,953 calls to a throttling store, in place of 80,023.
- **Cost.** They now send 95,111, and take as long as before. A prefix with more refusals than that still slows the node.
- **Test.** `SlowStoreTest.aKeyThatIsRefusedAgainAndAgainLeavesOthersTheirPlaces` fails without it. `CallWindowTest` bounds the calls that are sent.
