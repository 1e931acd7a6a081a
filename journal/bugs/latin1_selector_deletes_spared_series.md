# A selector in Latin-1 deleted the series that it was to spare

**Found by.** An independent test of deletes, rules and read routes, on real processes at d00ab12f. 0.5.0 has it too.

**How it showed.** `{site!="Zürich"}` with `%FC` for the ü got 204, and deleted Zürich too. A retention rule was stored for a value that no series has.

**Cause.** URLs and forms were decoded with U+FFFD for each bad byte. Only the labels of a write looked for that character.

**Fix.** 2474b2e9 and d314e274. `SentText` decodes strictly, and the check in `WriteParameters` is gone.

| Where text comes in | Now |
| --- | --- |
| A path, raw or escaped | 400 |
| A parameter's value, in a URL or a form, whatever `charset` is declared | 400. A write is refused only for one that it reads, so not for `u` or `org` |
| A parameter's name | It is an unknown one, which every removal refuses |
| The body of InfluxDB's delete | The JSON parser already refused Latin-1. An escape for half a surrogate pair, as Python makes of a bad byte, became `?`, and is now refused |
| Headers | None holds a name or a selector. A token with a bad byte is an unknown one |
| The body of a write | Its parser already refused the line |

**What failed.** The first version refused before the handler ran. `WriteEndpointsTest` failed, since a write's refusal then lacked the words that keep InfluxDB's clients from repeating it.

**Test.** `HttpServerTest.bytesThatAreNotUtf8AreRefusedWhereverTheyStand` and `RemovalScopeTest.halfASurrogatePairSparesNothingAndIsRefused`. Both fail without the fix.

**Cost.** A parameter is decoded each time that it is read, which was not measured. A true U+FFFD in a write's `db` is now taken, as it is in a tag.
