# Reads of the whole cluster ignored the tenant header

Found by an independent test of tenants and tokens in 0.7.0.

**How it showed.** With `X-Scope-OrgID: one`, `/admin/queries/top` showed another tenant's queries, and `/admin/store/object` gave its data file.

**Cause.** Routes that cannot keep to a db refused the header only if the method was not GET or HEAD.

**Fix.** acec5d3f removes that exception. They refuse the header as they refuse a confined token.

**Test.** `TenantsApartTest` wants a refusal from every such route.

**Cost.** `/metrics` refuses the header too, on every kind of node, and so do the console's calls. A proxy must not add it for operators.
