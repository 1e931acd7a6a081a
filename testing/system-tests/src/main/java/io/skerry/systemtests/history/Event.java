package io.skerry.systemtests.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.net.URI;
import java.util.BitSet;
import java.util.Map;

/**
 * Something that a client did or saw. Times are microseconds on the recorder's one clock.
 *
 * <p>Each writer sends numbered requests one after the other, and never repeats one. Request n
 * gives each of the writer's devices one batch, in which every value is n: an <em>entry</em> and an
 * <em>echo</em> at time n, a <em>link</em> at times n and n - 1, and a <em>register</em> at a time
 * that every request overwrites. So a lost, torn, doubled or revived batch all show, and a revived
 * one leaves its link behind even once the register has moved on.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
  long start();

  /** A request. The status is HTTP's, or one of the constants. */
  record Write(int writer, int number, URI gateway, long start, long end, int status)
      implements Event {
    static final int UNREACHABLE = -1;
    static final int NO_ANSWER = -2;

    /** An impatient writer hung up, and went on to its next request. */
    static final int GAVE_UP = -3;

    boolean acknowledged() {
      return status == 204;
    }

    boolean timedOut() {
      return status == 504;
    }

    boolean refused() {
      return status == 503 || status == UNREACHABLE;
    }
  }

  /** A complete export of some of a writer's devices, from request {@code from} onwards. */
  record Read(
      int writer, boolean follower, int from, long start, long end, Map<Integer, View> devices)
      implements Event {}

  /** An export or a count that ended in an error, or was broken off. */
  record FailedRead(int writer, long start, long end, String why) implements Event {}

  /**
   * What a read showed of one device.
   *
   * @param entries the words of a bit set, in which bit i stands for request {@code from + i}
   * @param ownLinks the requests whose link has not been overwritten by the next request
   * @param register the register's value, or 0 if it was absent
   */
  record View(long[] entries, long[] echoes, long[] ownLinks, int register) {
    BitSet entrySet() {
      return BitSet.valueOf(entries);
    }
  }

  /** A PromQL count of all a writer's entries, divided by its number of devices. */
  record Count(int writer, long start, long end, double perDevice) implements Event {}

  /** Why a request was not acknowledged. No rule uses it: it is for whoever studies a failure. */
  record Excuse(int writer, long start, String body) implements Event {}

  /** An answer that its client could judge alone, whatever else happened. */
  record Ruling(long start, Promise promise, boolean kept, String what) implements Event {}

  /** A span in which everything was read, to see whether a certain promise had been kept. */
  record Inquest(long start, long end, Promise promise) implements Event {}

  /** A span in which a node was frozen, or else cut off. It excuses only requests to that node. */
  record Away(URI node, long start, long end, boolean frozen) implements Event {

    long microsOf(Write write) {
      long shared = Math.min(end, write.end()) - Math.max(start, write.start());
      return node.equals(write.gateway()) ? Math.max(0, shared) : 0;
    }
  }

  /** A span in which the cluster was disturbed. */
  record Fault(String name, long start, long end, Expectation expectation) implements Event {

    boolean overlaps(long from, long to) {
      return from <= end && to >= start;
    }
  }
}
