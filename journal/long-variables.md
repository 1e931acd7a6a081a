# Queries that list a whole fleet

## The problem

Grafana spells out a variable's "All" as `site=~"(a|b|…)"`, and asks for a dependent variable's values by GET. With 1,500 sites that got 414, which Grafana shows as an empty list. With 7,000, a panel's query got 400. Prometheus answers both, and the manual's own fleet has 40,000 sites.

## The design

A URL and a query may now have 1 MiB. Raising [the query's limit](query-input-limits.md) alone would have allowed sixteen times as many selectors and matchers. So the old 65,536 characters still hold outside of quotes, and only strings can be longer.
A delete keeps the old limit in full, since its selectors go into the settings of every node.

Long URLs were already charged to the budget for heads. But Netty searches an unfinished line from its start after each read, so a sender that drips 1 MiB would cost the square of that. `RequestDecoder` now searches only the new bytes. That was found by reading.
In a later test, 400 connections dripped such URLs into a gateway with a heap of 1.25 GiB. It closed all but 37, used 8 CPU-seconds, and answered writes and queries within 0.15 s meanwhile.

Telling users to set a custom "All" value was the other choice. It is faster, but no fix for a default.

`LongVariablesTest` asks for label values, series and a sum with 40,000 sites whose names need escapes.
