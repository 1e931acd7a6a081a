# A notice about an unknown region ended a gateway

Found by an independent test of 0.9.0. A region split while a gateway was cut off. As the network returned, a child's table started again, and the gateway exited.

**Cause.** A leader tells every gateway of that, and `KeyNumbers.forget` indexed its arrays by a region that it had not heard of.

**Fix.** The gateway has no numbers of such a region, so it ignores the notice. The other kinds of notice were safe already, and the test sends those too. Catching whatever a notice throws was no option, since the gateway would go on with half-changed state.

**Test.** `PackingTest.noticesOfARegionThatItHasNotHeardOfChangeNothing`.
