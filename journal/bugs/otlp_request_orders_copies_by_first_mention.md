# In one OTLP request, a replica's sample replaced its later correction

**Found by** an independent test of the write path.

**Cause.** OTLP's values are gathered into a row for each label set and time. A replica's copy and the unmarked series have different label sets, though their values replace each other.
So a correction could join a row that an earlier metric had begun, ahead of the sample that it corrects.

**Fix.** A row takes no more values once the other kind of its series has had one. It costs a pass over each new label set, and only with a replica label.
Keeping each metric's rows in order, whatever their labels, was set aside on paper: senders that list their points in another order for each metric would lose all gathering.

**Test.** `OtlpTest.aReplicasValueAndAnUnmarkedOneKeepTheirOrder`. The finder's script showed the bug before, and holds with and without its control.
