# Open: a whole URL as a request's target gets 404

Found by an independent test of HTTP in 0.7.0.

**How it showed.** `POST http://HOST/write` gets 404, though HTTP/1.1 requires that form.

**Cause.** `HttpExchange.parseTarget` takes all before the `?` for the path. That is the finder's reading.

**Test.** The script `absolute_target_gets_404`, which is expected to fail.

**Not yet tried.** It should take the authority off, and use it in place of `Host`.
