# The names in refused JSON stayed in a gateway

Found by an independent test of 0.9.0. Requests of OTLP as JSON, with unknown members whose names had 49 KB, each got 400. A gateway with 640 MiB exited after about 14.

**Cause.** Jackson keeps up to 6,000 names in a table of its factory, which all requests shared. A parser that meets a new name copies the table.

**Fix.** A factory serves one request, and only 8 KiB of JSON lines, so that the copies stay small too. An InfluxDB delete gets a mapper of its own. Turning the table off was not tried: Jackson then reads bytes through a `Reader`, and JSON lines need its offsets in bytes and its check of UTF-8.

**Test.** `JsonDialectTest`.
