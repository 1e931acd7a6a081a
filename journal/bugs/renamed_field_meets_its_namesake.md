# A field could have the name that its neighbour was renamed to

Found by an independent test of spellings. In `grid power_max=2,power_max::grid=3` one value was lost, and reads disagreed on which.

**Cause.** The renamed form was also a name that a line could give.

**Fix.** The parser refuses a line with a field of that form. Other names with `::`, such as `std::vector`, are taken. JSON lines and remote write still reach a renamed series by its name, as an import must.

**Not chosen.** Renaming the namesake too. That helps within one line, but not when the two come in different lines.

**Cost.** Such a line gets 400, also where nothing is renamed. One that 0.7.0 logged replays as it did there.

**Test.** `LineProtocolTest.aFieldCannotHaveTheNameOfASecondSpelling`.
