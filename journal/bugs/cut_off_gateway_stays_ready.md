# A gateway that was cut off stayed ready

Found by an independent test of 0.9.0 on real processes.

**How it showed.** It reached only its clients and the object store, failed every write (42 of 42 from 20 to 45 s), and answered `/ready` with 200 throughout.

**Cause.** Only the controller's verdict made a gateway unready, and that could not arrive. The lease was renewed from the store.

**Fix.** After 8 s without a controller a gateway pings the leaders that it knows, once a second. It is unready once it has missed most of them three times running, and ready again with the first round in which it does not. A third would be too few: with a zone and the only controller lost, all gateways would leave together. The 11 s outlast a stall of 10 s.

**Cost.** If all controllers and most storage nodes are down, no gateway is ready.

**Test.** `RollCallTest.aGatewayThatIsCutOffFromAllSaysSoItselfButNotOneThatOnlyLacksAController`, and the script of this name.
