package io.skerry.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each rule of the checker can fail, and none fails a history that the promises allow. */
class HistoryCheckerTest {
  private static final long SECOND = 1_000_000;
  private static final URI ONE = URI.create("http://localhost:1");
  private static final URI OTHER = URI.create("http://localhost:2");

  private final History history = new History();
  private long clock;
  private int requests;

  @Test
  void allowsALaggingFollowerAndADoubtThatLandsLate() {
    write(204, Event.Write.NO_ANSWER, 503, 204);
    follower(1, 1);
    leader(4, 1, 4);
    leader(2, 1, 2, 4);
    count(3);
    assertThat(broken()).isEmpty();
  }

  @Test
  void catchesALostWrite() {
    write(204, 204);
    leader(2, 2);
    history.add(new Event.Inquest(0, clock, Promise.DURABLE));
    assertThat(broken()).containsExactly(Promise.DURABLE);
  }

  @Test
  void catchesAWriteThatOverwritesOneSentAfterIts504() {
    write(504, 204);
    leader(1, 1, 2);
    assertThat(broken()).containsExactly(Promise.LAST_WRITE_WINS);
  }

  @Test
  void catchesReadsThatANeighbourHoldsUp() {
    write(204);
    clock += 11 * SECOND;
    leader(1, 1);
    history.add(new Event.Fault("neighbour", 0, clock, Expectation.BYSTANDER));
    assertThat(broken()).containsExactly(Promise.OTHERS_GO_ON);
  }

  @Test
  void catchesAStaleRead() {
    write(204, 204);
    leader(1, 1);
    leader(2, 1, 2);
    assertThat(broken()).containsExactly(Promise.FRESH_READS);
  }

  @Test
  void catchesARevivedValue() {
    write(204, 204);
    leader(1, 1, 2);
    assertThat(broken()).containsExactly(Promise.LAST_WRITE_WINS);
  }

  @Test
  void catchesADoubtThatLandsTwice() {
    write(Event.Write.NO_ANSWER);
    leader(1, 1);
    write(204);
    leader(1, 1, 2);
    assertThat(broken()).containsExactly(Promise.LAST_WRITE_WINS);
  }

  @Test
  void catchesARevivalThatALaterWriteCovered() {
    write(204, 204, 204);
    read(false, new Event.View(bits(1, 2, 3), bits(1, 2, 3), bits(1, 3), 3));
    assertThat(broken()).containsExactly(Promise.LAST_WRITE_WINS);
  }

  @Test
  void catchesAWriteThatShowsAndVanishes() {
    write(204, 504);
    follower(2, 1, 2);
    leader(1, 1);
    assertThat(broken()).containsExactly(Promise.NO_PHANTOM);
  }

  @Test
  void catchesAFollowersGap() {
    write(204, 204);
    follower(2, 2);
    leader(2, 1, 2);
    assertThat(broken()).containsExactly(Promise.NO_GAP);
  }

  @Test
  void catchesHalfABatch() {
    write(204, 504);
    read(false, new Event.View(bits(1, 2), bits(1), bits(), 2));
    assertThat(broken()).containsExactly(Promise.WHOLE_BATCHES);
  }

  @Test
  void catchesATraceOfARefusal() {
    write(503, 204);
    leader(2, 1, 2);
    assertThat(broken()).containsExactly(Promise.REFUSED_LEAVES_NO_TRACE);
  }

  @Test
  void catchesCountsThatAreTooLowAndTooHigh() {
    write(204, 204);
    count(1.5);
    count(2.5);
    leader(2, 1, 2);
    assertThat(broken()).containsExactly(Promise.EXACTLY_ONCE, Promise.FRESH_READS);
  }

  @Test
  void catchesALateAnswer() {
    history.add(new Event.Write(0, 1, ONE, 0, clock += 31 * SECOND, 204));
    leader(1, 1);
    assertThat(broken()).containsExactly(Promise.ANSWERED_IN_TIME);
  }

  @Test
  void addsRefusalsUpToOnePauseAndAllowsNoneDuringMoves() {
    write(503, 503, 503, 503, 503, 204);
    leader(6, 6);
    history.add(new Event.Fault("moves", 0, clock, Expectation.INVISIBLE));
    assertThat(new HistoryChecker(history).check().broken())
        .containsExactly(Promise.SHORT_PAUSE, Promise.RIGHT_STATUS);
  }

  @Test
  void catchesAnAbandonedWriteThatOverwritesOneSent30SecondsLater() {
    write(Event.Write.GAVE_UP);
    clock += 29 * SECOND;
    write(204);
    leader(1, 1, 2);
    assertThat(broken()).containsExactly(Promise.LAST_WRITE_WINS);
  }

  @Test
  void catchesALateLandingThatALaterWriteCovered() {
    write(Event.Write.GAVE_UP, 503);
    clock += 27 * SECOND;
    write(204);
    leader(3, 3);
    write(204);
    leader(4, 1, 3, 4);
    assertThat(broken()).containsExactly(Promise.DOUBT_ENDS);
  }

  @Test
  void allowsAFailedReadInAnOutageButNotInAMove() {
    write(204);
    history.add(new Event.FailedRead(0, tick(), tick(), "503"));
    leader(1, 1);
    assertThat(brokenIn(Expectation.INVISIBLE)).containsExactly(Promise.READS_SUCCEED);
    assertThat(broken()).isEmpty();
  }

  @Test
  void excusesALateAnswerOnlyForTheTimeThatItsOwnGatewayWasFrozen() {
    history.add(new Event.Write(0, 1, ONE, 0, clock += 34 * SECOND, 204));
    leader(1, 1);
    history.add(new Event.Away(OTHER, 0, 30 * SECOND, true));
    history.add(new Event.Away(ONE, 10 * SECOND, 30 * SECOND, false));
    history.add(new Event.Away(ONE, 0, 3 * SECOND, true));
    assertThat(broken()).containsExactly(Promise.ANSWERED_IN_TIME);
    history.add(new Event.Away(ONE, 4 * SECOND, 6 * SECOND, true));
    assertThat(broken()).isEmpty();
  }

  @Test
  void boundsThePausesOfWritersOnHealthyGateways() {
    write(503);
    history.add(new Event.Write(0, ++requests, OTHER, tick(), clock += 20 * SECOND, 504));
    write(204);
    history.add(new Event.Away(OTHER, 0, Long.MAX_VALUE, true));
    leader(3, 3);
    assertThat(brokenIn(Expectation.RESUMES_IN_10_S)).isEmpty();
    write(503, 503, 503, 503, 503, 204);
    assertThat(brokenIn(Expectation.RESUMES_IN_10_S)).containsExactly(Promise.SHORT_PAUSE);
  }

  private Set<Promise> broken() {
    return brokenIn(Expectation.OUTAGE);
  }

  private Set<Promise> brokenIn(Expectation expectation) {
    history.add(new Event.Fault("anything", 0, clock, expectation));
    return new HistoryChecker(history).check().broken();
  }

  private void write(int... statuses) {
    for (int status : statuses) {
      history.add(new Event.Write(0, ++requests, ONE, tick(), tick(), status));
    }
  }

  private void leader(int register, int... entries) {
    read(false, new Event.View(bits(entries), bits(entries), bits(), register));
  }

  private void follower(int register, int... entries) {
    read(true, new Event.View(bits(entries), bits(entries), bits(), register));
  }

  private void read(boolean follower, Event.View view) {
    history.add(new Event.Read(0, follower, 1, tick(), tick(), Map.of(0, view)));
  }

  private void count(double perDevice) {
    history.add(new Event.Count(0, tick(), tick(), perDevice));
  }

  private long tick() {
    return clock += SECOND;
  }

  private static long[] bits(int... numbers) {
    BitSet bits = new BitSet();
    for (int number : numbers) {
      bits.set(number - 1);
    }
    return bits.toLongArray();
  }
}
