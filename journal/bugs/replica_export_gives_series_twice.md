# An export by replica gave a series in two lines

**Found by** an independent test. The series had been written before and after its label became the replica label.

**Cause.** Old and new are two stored series, perhaps in two regions.

**Fix** (b0ce3481). A plain export reads the old series first, holds them in query memory, and joins each with its copy. If they do not fit it answers 422, and names `exact=true`, whose two lines say what they are.

**What failed.** The condition that parts old from new made overlapping selectors give a copy twice. 8c93e8bd mended that.

**Test.** `PairToolsTest.aPlainExportGivesEachSeriesOnce`.
