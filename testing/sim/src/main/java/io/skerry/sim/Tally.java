package io.skerry.sim;

/** What runs did, which shows that they were not idle. Two runs of one seed have the same. */
public record Tally(
    long runs,
    long simulatedMillis,
    long messages,
    long acknowledged,
    long refused,
    long inDoubt,
    long reads,
    long moves,
    long splits,
    long fenced,
    long newTables,
    long settlings,
    long spills,
    long spillMerges,
    long spillsLost) {
  public static final Tally ZERO = new Tally(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);

  public Tally plus(Tally other) {
    return new Tally(
        runs + other.runs,
        simulatedMillis + other.simulatedMillis,
        messages + other.messages,
        acknowledged + other.acknowledged,
        refused + other.refused,
        inDoubt + other.inDoubt,
        reads + other.reads,
        moves + other.moves,
        splits + other.splits,
        fenced + other.fenced,
        newTables + other.newTables,
        settlings + other.settlings,
        spills + other.spills,
        spillMerges + other.spillMerges,
        spillsLost + other.spillsLost);
  }
}
