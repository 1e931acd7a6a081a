# `info` gave a series another resource's labels

Found by an independent test of the clients. Of two containers of one image, the one without a tariff got the other's. With equal times the query failed, and so it did for two dbs with one job.

**Cause.** `info` matched by job, instance and the hash of the descriptions, and took the newest. Resources that differ in any other attribute have the same three.

**Fix.** `TargetInfos` leaves out another db's info series, and an OTLP resource's that contradicts the series. Of the rest it takes the one of which the series lacks fewest labels, and then shares most.
A resource with no hash is known by the series having all of its labels. Other info series behave as in Prometheus, where a label of the series may differ from its target's.

**Not chosen.** A hash of all attributes would rename every stored series.

**Cost.** A series is compared with those info series of its job that share its value of the label which varies most. The first version compared it with all, which is quadratic for a fleet. A sum that has dropped the labels which tell resources apart still gets the newest of those that fit best.

**Test.** `SendersLabelsTest.infoGivesNoSeriesTheLabelsOfAnotherResourceOrDb` and `infoOfAScrapedTargetIsThatOfItsDb`.

An independent test found its script's case right, but [not a query with matchers](info_matcher_gives_other_resources_labels.md).
