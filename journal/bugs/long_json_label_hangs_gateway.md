# A long label spun a gateway's thread for good

Found by an independent test of 0.9.0. A JSON line with a label of 32,761 bytes got no answer. After ten, the gateway took no write.

**Cause.** That of [the label that crossed dbs](long_json_label_crosses_dbs.md). The misread length was negative, and led back to the label's own start.

**Fix.** The same.

**Test.** `LongLabelsTest`.
