# format_query gave an info call that did not parse

Found by an independent test of queries in 0.7.0.

**How it showed.** `info(x, {__name__="build_info"})` came back as `info(x, build_info)`.

**Cause.** The printer moves a plain name in front of the braces, and `info` takes only braces.

**Fix.** 59f319e6 prints that argument in braces, also when they are empty or the call takes several lines.

**Test.** `PrinterTest`.
