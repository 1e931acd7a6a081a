# A long renamed series could not be imported

Found by an independent test of exports. With a measurement and a field of 700 bytes each, the second spelling's name had over 2,049 bytes, and `skerry import` left it out.

**Cause.** The limit allowed for two names, and a renamed one has three.

**Fix.** The limit is 3,075 bytes. It costs nothing.

**Test.** `JsonLinesTest.theLongestNameThatIsKeptApartIsTaken`.
