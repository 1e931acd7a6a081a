# An empty or repeated tenant header reached other dbs

Found by an independent test of tenants and tokens in 0.7.0.

**How it showed.** With `X-Scope-OrgID` empty, an export showed every db. With an empty one before the one that a proxy appended, a client read and overwrote another tenant's points. With two names, the first counted.

**Cause.** `Tenants` wrapped each route, read only the first header, and took an empty one for none.

**Fix.** acec5d3f deletes the wrapper. `HttpServer.authorize` confines the caller where it checks the token, before any body is read, so no route can be left out. Differing values get 400, for `Authorization` too. So does an empty header, unless the token is confined anyway.
A comma is refused as well, since a proxy may fold two headers into one. Such a request used to be stored under a db named `two, one`.

**Test.** `TenantsApartTest` takes the gateway's own table of routes, and tries each with four kinds of token and ten forms of the headers. It fails with the old reading of the header.

**Cost.** A client that sent an empty header to mean every db must leave it out. A db with a comma in its name needs `db=`. `TokenSightTest` had asserted that an empty header reads every db, and now wants 400.
