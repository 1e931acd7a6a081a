package io.skerry.systemtests.history;

import static java.util.Objects.requireNonNull;

import io.skerry.systemtests.history.Event.Count;
import io.skerry.systemtests.history.Event.Inquest;
import io.skerry.systemtests.history.Event.Read;
import io.skerry.systemtests.history.Event.View;
import io.skerry.systemtests.history.Event.Write;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Holds every read of one writer's devices against that writer's requests.
 *
 * <p>A request in doubt may take effect later, separately on each device. But it does so only once,
 * so after any read has shown it, it must behave like an acknowledged one. And it cannot follow a
 * request that was sent after its 504, or 30 s after itself.
 */
final class ReadChecker {
  private static final long NEVER = Long.MAX_VALUE;
  private static final long LONGEST_DOUBT_MICROS = 30_000_000;

  private final List<Write> writes;
  private final List<Read> reads;
  private final List<Inquest> inquests;
  private final Findings findings;
  private final BitSet acknowledged = new BitSet();
  private final BitSet refused = new BitSet();
  private final BitSet doubted = new BitSet();
  private final NavigableMap<Long, Integer> byStart = new TreeMap<>();
  private final NavigableMap<Long, Integer> byEnd = new TreeMap<>();

  /** Takes the requests in order of number, and the reads in order of start. */
  ReadChecker(List<Write> writes, List<Read> reads, List<Inquest> inquests, Findings findings) {
    this.inquests = inquests;
    this.writes = writes;
    this.reads = reads;
    this.findings = findings;
    byStart.put(Long.MIN_VALUE, 0);
    byEnd.put(Long.MIN_VALUE, 0);
    for (Write write : writes) {
      (write.acknowledged() ? acknowledged : write.refused() ? refused : doubted)
          .set(write.number());
      byStart.put(write.start(), write.number());
      byEnd.put(write.end(), write.number());
    }
  }

  void checkReads() {
    for (int device = 0; device < reads.getLast().devices().size(); device++) {
      int number = device;
      List<Read> ofDevice =
          reads.stream().filter(read -> read.devices().containsKey(number)).toList();
      long[] firstShown = firstShown(ofDevice, device);
      for (Read read : ofDevice) {
        new Sight(read, device, firstShown).check();
      }
    }
  }

  void check(Count count) {
    int least = acknowledged.get(0, lastBefore(byEnd, count.start()) + 1).cardinality();
    int sent = lastBefore(byStart, count.end());
    int most = sent - refused.get(0, sent + 1).cardinality();
    String what = "writer %d: PromQL counted %s a device, not %d to %d";
    findings.test(
        Promise.FRESH_READS,
        count.perDevice() >= least,
        count.start(),
        () -> what.formatted(count.writer(), count.perDevice(), least, most));
    findings.test(
        Promise.EXACTLY_ONCE,
        count.perDevice() <= most,
        count.start(),
        () -> what.formatted(count.writer(), count.perDevice(), least, most));
  }

  /** Returns, for each request, when the earliest read that showed it ended. */
  private long[] firstShown(List<Read> ofDevice, int device) {
    long[] times = new long[writes.size() + 1];
    Arrays.fill(times, NEVER);
    for (Read read : ofDevice) {
      requireNonNull(read.devices().get(device)).entrySet().stream()
          .map(bit -> bit + read.from())
          .forEach(number -> times[number] = Math.min(times[number], read.end()));
    }
    return times;
  }

  private static int lastBefore(NavigableMap<Long, Integer> numbers, long time) {
    return numbers.headMap(time, false).lastEntry().getValue();
  }

  /** What one read showed of one device. Its bit sets are offset as the read's are. */
  private final class Sight {
    private final Read read;
    private final int device;
    private final long[] firstShown;
    private final View view;
    private final BitSet shown;

    Sight(Read read, int device, long[] firstShown) {
      this.read = read;
      this.device = device;
      this.firstShown = firstShown;
      this.view = requireNonNull(read.devices().get(device));
      this.shown = view.entrySet();
    }

    void check() {
      BitSet torn = BitSet.valueOf(view.echoes());
      torn.xor(shown);
      expectNone(Promise.WHOLE_BATCHES, torn, "has only one of the entry and the echo of");

      BitSet traces = upTo(refused, writes.size());
      traces.and(shown);
      expectNone(Promise.REFUSED_LEAVES_NO_TRACE, traces, "shows the refused");

      if (read.follower()) {
        int newest = read.from() + shown.length() - 1;
        expectNone(Promise.NO_GAP, absent(upTo(acknowledged, newest)), "skips the acknowledged");
      } else {
        checkFreshness();
      }
      checkRegister();
      checkLinks();
      checkDoubtsHaveEnded();
    }

    /** The next request would hide the register of one that lands too late, but not its entry. */
    private void checkDoubtsHaveEnded() {
      int newest = read.from() + shown.length() - 1;
      BitSet late = new BitSet();
      absent(upTo(doubted, newest)).stream()
          .filter(bit -> firstShown[read.from() + bit] != NEVER)
          .filter(bit -> !inDoubtAtStartOf(read.from() + bit, newest))
          .forEach(late::set);
      expectNone(Promise.DOUBT_ENDS, late, "shows request " + newest + " before the given-up");
    }

    private void checkFreshness() {
      Promise promise =
          inquests.stream()
              .filter(inquest -> inquest.start() <= read.start() && read.end() <= inquest.end())
              .map(Inquest::promise)
              .findFirst()
              .orElse(Promise.FRESH_READS);
      BitSet due = upTo(acknowledged, lastBefore(byEnd, read.start()));
      expectNone(promise, absent(due), "lacks the acknowledged");

      BitSet takenBack = new BitSet();
      for (int number = read.from(); number < firstShown.length; number++) {
        if (firstShown[number] < read.start() && !due.get(number - read.from())) {
          takenBack.set(number - read.from());
        }
      }
      expectNone(Promise.NO_PHANTOM, absent(takenBack), "lacks what an earlier read showed of");
    }

    private void checkRegister() {
      int value = view.register();
      boolean sent = value >= 0 && value <= lastBefore(byStart, read.end());
      expect(Promise.EXACTLY_ONCE, sent, "has a register that was never written");
      if (!sent) {
        return;
      }
      expect(Promise.REFUSED_LEAVES_NO_TRACE, !refused.get(value), "has a refused register");
      boolean whole = value < read.from() || shown.get(value - read.from());
      expect(Promise.WHOLE_BATCHES, whole, "has a register without its entry");

      int newest = shown.isEmpty() ? 0 : read.from() + shown.length() - 1;
      boolean mayHaveLandedLast = newest <= value || mayFollow(value, newest);
      expect(Promise.LAST_WRITE_WINS, mayHaveLandedLast, "shows request " + newest + " over it");
    }

    private void checkLinks() {
      BitSet revived = new BitSet();
      BitSet.valueOf(view.ownLinks()).stream()
          .filter(bit -> shown.get(bit + 1) && !mayFollow(read.from() + bit, read.from() + bit + 1))
          .forEach(revived::set);
      expectNone(Promise.LAST_WRITE_WINS, revived, "has revived the link of");
    }

    /** Returns whether a request can rightly have taken effect after a later one. */
    private boolean mayFollow(int earlier, int later) {
      return doubted.get(earlier)
          && inDoubtAtStartOf(earlier, later)
          && firstShown[earlier] > writes.get(later - 1).start();
    }

    private boolean inDoubtAtStartOf(int earlier, int later) {
      Write first = writes.get(earlier - 1);
      return !first.timedOut()
          && writes.get(later - 1).start() - first.start() <= LONGEST_DOUBT_MICROS;
    }

    private BitSet upTo(BitSet numbers, int last) {
      return numbers.get(read.from(), Math.max(read.from(), last + 1));
    }

    private BitSet absent(BitSet expected) {
      BitSet absent = (BitSet) expected.clone();
      absent.andNot(shown);
      return absent;
    }

    private void expectNone(Promise promise, BitSet wrong, String what) {
      int first = read.from() + wrong.nextSetBit(0);
      findings.test(
          promise,
          wrong.isEmpty(),
          read.start(),
          () -> "%s %s request %d (%d in all)".formatted(this, what, first, wrong.cardinality()));
    }

    private void expect(Promise promise, boolean kept, String what) {
      findings.test(
          promise,
          kept,
          read.start(),
          () -> "%s, with register %d, %s".formatted(this, view.register(), what));
    }

    @Override
    public String toString() {
      return "a %s read of writer %d, device %d"
          .formatted(read.follower() ? "follower" : "leader", read.writer(), device);
    }
  }
}
