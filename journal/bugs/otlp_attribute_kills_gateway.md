# Eight OTLP requests of 8 KB ended a gateway

Found by an independent test of the clients and connectors.

**How it showed.** Resources whose attributes were lists of the float 5e-324 got no answer, and the gateway ran out of heap.

**Cause.** A value was bounded as sent. Each float of 11 bytes was spelled as 326 digits, and the key's size was checked only after all had been joined.

**Fix** (62254091). A list is spelled into one buffer, and refused as soon as that passes the size of a key. That holds for resources, scopes and
points, and for escaped strings. What is spelled also counts towards [a limit on the request](empty_series_hold_large_parser.md).

**Test.** `DecodedCostTest.attributesAreNotSpelledOutPastTheSizeOfAKey`, which fails without the checks.

**Cost.** None known. Such a value never fitted a key.
