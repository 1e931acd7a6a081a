# The evaluator of rules could get a client's token

Found by an independent test of tenants and tokens in 0.7.0.

**How it showed.** A client that had its token in `p=` as well as in the header had it passed on to `--rules-url`.

**Cause.** `RulesApi` copied every parameter.

**Fix.** acec5d3f leaves out `u` and `p`. No other code passes a client's parameters on.

**Test.** `TenantsApartTest.theEvaluatorOfRulesNeverSeesAToken`.
