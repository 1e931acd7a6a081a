# A node without tokens served a foreign `Host`

It was admitted in the project's own notes, and shown on real processes by an independent test.

**How it showed.** A delete with `Host` and `Origin` of `page.example` got 204. A browser sends that once a page has pointed its own name at loopback.

**Cause.** The server looked only at `Sec-Fetch-Site`, and to the browser such a request is not cross-site.

**Fix** (faa5f68e). `ForeignPages` runs before every route of every role. With neither tokens nor TLS, `Host` must be an IP address or a name that no outsider can own, or the name in
`--listen`. Two kinds of request may use any name: those to paths that need no token, and writes without an `Origin`. Browsers give every POST an `Origin`; agents give
none, and would drop their points on a 403.

**The same mistake.** Browsers send `Sec-Fetch-Site` only over TLS and to the usual names of loopback. So a page could post to `http://0.0.0.0:9400`, or to a plain
HTTP gateway whose password the browser remembers. Without that header, a change whose `Origin` is not its `Host` now gets 403, unless it has a `Bearer` or `Token` header, which no other site can set.

**Tests.** `HttpServerTest.withoutTokensOnlyThisMachinesNamesAreServed` and `anOriginTellsOfAnotherSiteWhereBrowsersSayNoMore`. Both failed without the fix. They send what
browsers are specified to send; no browser or DNS was used.

**Cost.** Reads and admin calls to a cluster without tokens get 403 under another name, as through a proxy that keeps `Host`. Behind a plain HTTP proxy that rewrites `Host`, so do the console's
actions. Tokens lift both.

**What it broke.** `QueryApiTest` wrote a query to a socket with `Host: test`, which now gets 403. It names `localhost` instead.

**Not chosen.** Refusing only requests that have an `Origin`: a page's GET to its own name has none, so it could still read.
