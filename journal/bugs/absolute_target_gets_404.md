# A whole URL as a request's target got 404

Found by an independent test of HTTP in 0.7.0. `POST http://HOST/write` got 404, though HTTP/1.1 requires that form.

**Cause.** `HttpExchange.parseTarget` took all before the `?` for the path.

**Fix.** It takes the scheme and host off, and that host counts in place of the `Host` header, also for the check against other sites' pages. A URL with a user in it still gets 404.

**Test.** `HttpServerTest.aWholeUrlIsATargetAndNamesTheHost`.
