package io.skerry.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The table of docs/log.md, with a reserve of 1,600 bytes. */
class DiskSpaceTest {
  private static final long RESERVE = 1600;

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # free, uncommitted, plenty, spare, side files, appends, blocking appends
          3200,     0, true,  1600, 2400, 1400, 3100
          3199,     0, false, 1599, 2399, 1399, 3099
          3200,   200, true,  1400, 2400, 1100, 3100
          1600,     0, false,    0,  800,  600, 1500
           800,     0, false,    0,    0,  200,  700
           400,     0, false,    0, -400,    0,  300
           700,   100, false,    0, -100,    0,  600
           100,     0, false,    0, -700, -150,    0
          """)
  void usesStopInOrderAsTheDiskFills(
      long free,
      long uncommitted,
      boolean plenty,
      long spare,
      long sideFiles,
      long appends,
      long blockingAppends) {
    DiskSpace room = new DiskSpace(RESERVE, free, uncommitted);
    assertThat(room.report()).isEqualTo(new DiskReport(spare, plenty));
    assertThat(room.forSideFiles()).isEqualTo(sideFiles);
    assertThat(room.forAppends()).isEqualTo(appends);
    assertThat(room.forBlockingAppends()).isEqualTo(blockingAppends);
  }

  @ParameterizedTest
  @CsvSource({"0, 800", "1600, 800", "9600, 1800", "102399, 13399", "102400, " + Long.MAX_VALUE})
  void whatMayBeInFlightShrinksToHalfAReserve(long spare, long inFlight) {
    assertThat(new DiskSpace(RESERVE, 0, 0).forWritesInFlight(spare)).isEqualTo(inFlight);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          # case, append, backlog, free on the quorum, free on the fullest, topics, logged
          a lone append may exceed its share,   1400,   0,  3200,  3200, 4, true
          but must fit on the leader,           1401,   0,  3200,  3200, 4, false
          without plenty it has only its share,  176,   0,  3000,  3000, 4, false
          which it may fill,                     175,   0,  3000,  3000, 4, true
          a backlog counts toward the share,     101, 100,  3200,  3200, 4, false
          a backlog of an eighth of the reserve,  10, 200, 99999,  3200, 1, true
          and no more beside one short disk,      10, 201, 99999,  3200, 1, false
          but more if every disk is roomy,        10, 201, 99999, 99999, 1, true
          nothing goes into the reserve,           1,   0,  1600,  1600, 1, false
          """)
  void aLeaderLogsOnlyWhatAQuorumCanTake(
      String name,
      long bytes,
      long backlog,
      long quorumFree,
      long leastFree,
      int topics,
      boolean logged) {
    DiskSpace leader = new DiskSpace(RESERVE, quorumFree, 0);
    long leastSpare = new DiskSpace(RESERVE, leastFree, 0).spareBytes();
    var members = new DiskSpace.Members(leader.report(), leastSpare, topics);
    assertThat(leader.leaderMayLog(bytes, backlog, members)).isEqualTo(logged);
  }

  @ParameterizedTest
  @CsvSource({"3200, 3200, true", "3200, 3199, false", "3199, 1601, true", "0, 1600, false"})
  void theLeadNeverPassesToADiskThatWouldStopMore(long leader, long follower, boolean passes) {
    DiskReport report = new DiskSpace(RESERVE, follower, 0).report();
    assertThat(new DiskSpace(RESERVE, leader, 0).mayPassLeadTo(report)).isEqualTo(passes);
  }
}
