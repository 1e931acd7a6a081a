package io.skerry.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.sim.faults.CrossedChores;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The quick, fixed set of seeds. {@code sim/simulate} runs more. */
final class RunTest {
  private static Tally run(Scenario scenario, int seeds) {
    return LongStream.range(0, seeds)
        .parallel()
        .mapToObj(seed -> Run.of(seed, scenario))
        .reduce(Tally.ZERO, Tally::plus);
  }

  @Test
  void everyPromiseHoldsThroughChaos() {
    Tally tally = run(Scenario.CHAOS, 200);
    assertThat(tally.acknowledged()).isGreaterThan(10_000);
    assertThat(tally.reads()).isGreaterThan(2_000);
    assertThat(tally.fenced()).isPositive();
    assertThat(tally.newTables()).isPositive();
    assertThat(tally.settlings()).isPositive();
  }

  @Test
  void everyPromiseHoldsWhileSpilledFilesAreHarmed() {
    Tally tally = run(Scenario.SPILLS, 40);
    assertThat(tally.spills()).isGreaterThan(500);
    assertThat(tally.spillMerges()).isPositive();
    assertThat(tally.spillsLost()).isGreaterThan(20);
    assertThat(tally.splits()).isPositive();
  }

  @Test
  void movesAloneCauseNoError() {
    Tally tally = run(Scenario.MOVES, 10);
    assertThat(tally.moves()).isGreaterThan(100);
    assertThat(tally.refused() + tally.inDoubt()).isZero();
  }

  @Test
  void aStormOfReadsStopsNoWriteAndNoRule() {
    Tally tally = run(Scenario.READ_STORM, 4);

    assertThat(tally.acknowledged()).isPositive();
    assertThat(tally.refused() + tally.inDoubt()).isZero();
  }

  @Test
  void aFrozenLeaderIsFencedAndWritesPauseTwoSecondsAtMost() {
    assertThat(run(Scenario.FROZEN_LEADER, 30).fenced()).isPositive();
  }

  @Test
  void writesResumeWhenANodeDiesMidMove() {
    assertThat(run(Scenario.DEATH_MID_MOVE, 30).acknowledged()).isPositive();
  }

  @Test
  void writesResumeWhenANodeDiesMidSplit() {
    assertThat(run(Scenario.DEATH_MID_SPLIT, 12).splits()).isGreaterThan(12);
  }

  @Test
  void aDeleteDuringASplitTakesEveryEarlierWrite() {
    assertThat(run(Scenario.DELETE_MID_SPLIT, 12).splits()).isGreaterThan(12);
  }

  @Test
  void noCorrectedValueReturnsWhenRetentionIsLengthened() {
    assertThat(run(Scenario.LENGTHENED_RETENTION, 30).reads()).isPositive();
  }

  @Test
  void everyChoreMayBeginInTheWindowsOfEveryOther() {
    Tally tally =
        LongStream.range(0, CrossedChores.PAIRS)
            .parallel()
            .mapToObj(pair -> Run.of(8 * pair + 7, Scenario.CROSSED_CHORES))
            .reduce(Tally.ZERO, Tally::plus);
    assertThat(tally.splits()).isGreaterThan(20);
    assertThat(tally.moves()).isGreaterThan(20);
  }

  /** So that a new scenario cannot be left out. */
  @ParameterizedTest
  @EnumSource
  void everyScenarioRuns(Scenario scenario) {
    assertThat(Run.of(1_000, scenario).acknowledged()).isPositive();
  }

  @Test
  void splitsMeetEveryOtherKindOfTrouble() {
    for (Scenario scenario :
        List.of(Scenario.MOVES, Scenario.REMOVALS, Scenario.ROLLED_BACK_LOG, Scenario.RESTORE)) {
      assertThat(
              LongStream.iterate(0, seed -> seed + 1)
                  .filter(scenario::splits)
                  .limit(4)
                  .map(seed -> Run.of(seed, scenario).splits())
                  .sum())
          .as(scenario.name())
          .isPositive();
    }
  }

  @Test
  void aStoreOutageRefusesWritesButLeavesNoneInDoubt() {
    Tally tally = run(Scenario.STORE_OUTAGE, 6);
    assertThat(tally.refused()).isPositive();
    assertThat(tally.inDoubt()).isZero();
  }

  @Test
  void writesGoOnWhileNodesDieAndRestartInAStoreOutage() {
    assertThat(run(Scenario.FAULTS_IN_OUTAGE, 16).acknowledged()).isGreaterThan(5_000);
  }

  @Test
  void writesResumeWhenALeaderIsCutOffFromTheGateways() {
    Tally tally = run(Scenario.CUT_FROM_GATEWAYS, 20);
    assertThat(tally.acknowledged()).isPositive();
    assertThat(tally.inDoubt()).isZero();
  }

  @Test
  void aTwinOfALogNodeMakesNoSecondMajority() {
    assertThat(run(Scenario.TWIN_LOG_NODE, 10).acknowledged()).isPositive();
  }

  @Test
  void aLogNodeRejoinsWithoutADeadOneOnlyFromItsLatestDisk() {
    assertThat(run(Scenario.REJOIN, 36).acknowledged()).isPositive();
  }

  @Test
  void damageToEachLogNodeInTurnLosesNothing() {
    assertThat(run(Scenario.LATENT_DAMAGE, 10).acknowledged()).isPositive();
  }

  @Test
  void whatWasFlushedSurvivesARollbackOfEveryLogDisk() {
    assertThat(run(Scenario.ROLLED_BACK_LOG, 20).reads()).isGreaterThan(100);
  }

  @Test
  void theWritersExposeARollbackThatTheStoreDoesNot() {
    assertThat(run(Scenario.BRIEF_ROLLBACK, 12).acknowledged()).isPositive();
  }

  @Test
  void aDiskFromBeforeAForcedRecoveryDisplacesNoLaterWrite() {
    assertThat(run(Scenario.DISK_FROM_BEFORE_FORCE, 12).acknowledged()).isPositive();
  }

  @Test
  void aRollbackIsUndoneWithAllButOneOfTheLatestDisks() {
    assertThat(run(Scenario.UNDONE_ROLLBACK, 8).acknowledged()).isPositive();
  }

  @Test
  void whatWasFlushedOrBackedUpSurvivesARestore() {
    assertThat(run(Scenario.RESTORE, 20).reads()).isGreaterThan(40);
  }

  @Test
  void aLogNodeRestartsOnAnyDiskWhileAnotherIsDead() {
    assertThat(run(Scenario.RESTART_BESIDE_DEAD_LOG_NODE, 12).inDoubt()).isZero();
  }

  @Test
  void twoLostLogNodesNeedNoOperator() {
    assertThat(run(Scenario.TWO_LOG_NODES_LOST, 8).inDoubt()).isZero();
  }

  @Test
  void everyPromiseHoldsWhileTheLogsVotersChange() {
    assertThat(run(Scenario.VOTER_CHURN, 12).acknowledged()).isPositive();
  }

  @Test
  void manyRegionsFailOverFromADeepLogWithNoRefusal() {
    Tally tally = run(Scenario.DEEP_LOG, 6);
    assertThat(tally.acknowledged()).isGreaterThan(3_000);
    assertThat(tally.refused() + tally.inDoubt()).isZero();
  }

  @Test
  void aSeedReplaysExactly() {
    for (long seed = 0; seed < 10; seed++) {
      assertThat(Run.of(seed)).isEqualTo(Run.of(seed));
    }
  }
}
