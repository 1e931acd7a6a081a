# The console covered its token field, and cut off its Drain buttons

Found by an independent review of the console.

**How it showed.** A refused action's note lay over the field for the token that it asked for. At 1280 px the log nodes' Drain buttons were out of view.

**Cause.** The note and the field were both at the top right. The table scrolled sideways.

**Fix.** The note is at the bottom of the page, and a row's button stays at the table's right edge.

**Test.** `ConsoleStateTest.aRefusedActionLeavesTheTokenFieldInView` and `aLogNodesDrainButtonFitsALaptopsScreen`. Both failed before the fix.

**A first attempt** put the note at the top left, where an independent test found that it covered the page's own error.
