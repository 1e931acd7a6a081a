# A form ended at its first `#`

Found by an independent test of deletes, retention and tokens.

**How it showed.** `curl -d` sends a `#` as typed. A dry run with `extra_label=flat=12#b&end=…&dry_run=true` answered 204, and
deleted every point of `flat="12"`. A query with a PromQL comment lost its `time`.

**Cause.** Netty's `QueryStringDecoder` takes `#` for the start of a URL's fragment, also when it is given a form.

**Fix** (5667a21e). `HttpExchange` escapes `#` before it decodes, in forms and in targets, so it is an ordinary character.

**The same mistake.** Most admin calls never read their body. `POST /admin/regions/0/move` with `to=s2` in a form had no `to`, so the
controller chose the target. Now every route either hands its body to a parser (the writes and `/api/v2/delete`), or reads it as a
form and refuses anything else. [The other decoders](gzip_tail_silently_dropped.md) were gone through too.

**Tests.** `HttpServerTest.aHashEndsNeitherAFormNorATarget` and `aBodyThatNoHandlerWouldReadIsRefused`, and
`WriteEndpointsTest.anAdminCallReadsItsWholeBody`. Each failed without the fix.

**Cost.** A body that is not a form, such as `{}`, gets 400 on a call that used to ignore it. No format or protocol changed.

**Not chosen.** A 400 for a raw `#`. Forms allow it, and the sender's meaning is plain. A `#` in a URL that is given to curl never
leaves the client, so no server can help there.
