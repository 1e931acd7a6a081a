# A controller that the store refused stayed active

Found by an independent test of the operator's tools.

**How it showed.** The store answered the active controller alone with 403. A restarted gateway took no write, deletes got 503, a healthy standby stood by, and no problem was listed.

**Cause.** Only storage nodes were checked for their link to the store. The controller logged its failures and tried again for ever.

**Fix** (83a64a7f). After a failed call, `StoreAccess` has all controllers probe the store every 2 s. Standbys that pass while the active one has failed three rounds running get no more answers, and one claims the next epoch as after any silence. So the fence is the usual one, and nothing moves when the store fails them all. The failure is listed as a problem.

**Test.** `StoreAccessTest`, seen to fail without the fix, for a store that refuses and one that is silent.

**Cost.** None on a healthy cluster. A failed listing or conditional put now makes a storage node a suspect too, which costs a round of probes. There is no new message, but a standby of 0.5.0 answers no probe, and so does not take over.

**Considered and dropped.** Falling silent to all standbys after any failure, as when the log is stuck. In an outage of the store they would trade places, and a new controller needs the store for its settings.

**Left.** Nothing is noticed until one of the controller's own calls fails. If no controller can read the store, a gateway that starts cannot be identified, and says that no controller is active. The first test of the listed problem asked such a gateway, and failed for that reason.
