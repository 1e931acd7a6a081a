# A write whose client shut its sending side was dropped

**How it showed.** A client sent a whole write, shut down its sending side and waited, as `nc -N` and some sensors do. Of 100 such writes at most one was answered, and 56 to 82 were stored.

**Cause.** The server closed on the client's FIN, and admission drops a write whose client has left.

**Fix.** A FIN does not say whether the client still waits, so it now depends on the request. Whole writes and probes are finished and answered. A query or an operator's change still ends with the FIN:
that is the only way to cancel the one, and the promised way to give up the other.

**Cost.** A write whose client timed out while it waited for admission is now stored, unless the connection was reset. It was always in doubt, and its deadlines still hold. Admission waits 4 s, and stock senders 5 s or more, so few are affected.
Telling the two kinds apart by how soon the FIN follows was not chosen, since it is a guess.

**Test.** `HttpServerTest.answersWholeWritesAfterItsClientHasEndedItsOutput`.
