# Open: a reloaded token's first loss raises no alert

Found by an independent test of alerts in 0.7.0.

**How it showed.** A token that a reload had added lost 1,000 lines. Its counter began at 1,000, so `increase` found nothing.

**Cause.** Counters are opened at 0 only for the tokens of the start. That is the finder's reading.

**Test.** The script `reloaded_token_misses_first_alert`, which is expected to fail.

**Not yet tried.** They should be opened after each reload.
