# Huge OTLP attributes that differed shared a series

Found by an independent test of 610c2bd7, which brought it. Two meters sent ids past 2^63 that differed by one, as `intValue` in JSON.
The answer was 200, and one point overwrote the other. `9.223372036854776e+18` still got 400 for the whole body.

**Cause.** `OtlpJson` turned such a number into a float, and its check for one began just above 2^63.

**Fix** (e4c9be8d). An unquoted `intValue` that does not fit 64 signed bits keeps its digits, as text.

**Test.** `OtlpTest.hugeAttributesInJsonKeepEveryDigit`.

**Cost.** Inside an array or a map, such a number is now quoted in the label. No release stored one. No format or protocol changed.
