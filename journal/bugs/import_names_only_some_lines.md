# `import` named only some of the lines that it left out

Found by an independent test of the operator's tools.

**How it showed.** Of 1,000 lines past retention, 400 were named, with "and 149 more".

**Cause.** The command relayed the gateway's answer, which had 100 causes.

**Fix** (2ff96a52). An answer to JSON lines has up to 10,000 causes, cut to 120 characters after the first hundred, and the command sends no more lines
than that in a request. It prints one cause to a line. Sending the rest again in small requests would have charged a token twice.

**Left.** A token's limit on new series gives a count and an example, to which the command adds the request's first and last line. A gateway of 0.5.0 still names 100.

**Test.** `ArgumentsTest.anImportNamesEachLineThatItLeftOut`, which fails without the fix.

**Cost.** Such an answer can be a few MB.
