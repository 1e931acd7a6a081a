# A shared file of settings changed an exported query

**Found by** an independent test of exports. 0.9.0 has it.

**How it showed.** `lookback = 1m`, meant for `init`, made `export --query 'sum(meter_kw)'` give 1 and not 15.

**Cause.** Settings go by an option's name, and two commands had one name with two meanings.

**Fix.** `export --lookback`, `unflushed --regions` and `move --to` come only from flags. `--match`, `--start` and `--end` still come from the environment and the file, since passing over one would widen a delete or a retention.

**Cost.** A program that set one of the three in the environment must give the flag.

**Test.** `ExportLimitsTest.aLookbackThatIsSetForInitIsNotTheExports`.

An independent check ran the script again, and it held.
