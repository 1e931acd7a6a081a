# Rows swapped under a resting pointer

Found by an independent test of the console in a browser.

**How it showed.** After 2.5 s on a Move button, the click asked to move another region.

**Cause.** The order was held only while the pointer moved. With over 200 regions, rows also shifted when one left the busiest 200.

**Fix** (970801a0). Rows keep their places while the pointer is on one of their buttons, and the regions that are shown stay shown.

**Test.** `ConsoleStateTest.rowsStayUnderAPointerThatRestsOnAButton`, seen to fail without the fix.

**Cost.** A table's order is old for as long as the pointer rests on a button; its figures are not. A problem that appears above still shifts the page, and the question before a move names the region.
