package io.skerry.storage.region;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets a few regions at a time read pages of the log, in turn. Each topic has its own slots, so one
 * that is down holds up no other.
 */
public final class ReplaySlots {
  private static final int SLOTS_PER_TOPIC = 3;

  private static final class Topic {
    final Deque<Runnable> waiting = new ArrayDeque<>();
    int taken;
    boolean granting;
  }

  private final Map<Integer, Topic> topics = new HashMap<>();

  /** Runs {@code reader}, now or later, with a slot that it must release. */
  void acquire(int topic, Runnable reader) {
    Topic slots = topics.computeIfAbsent(topic, _ -> new Topic());
    slots.waiting.add(reader);
    grant(slots);
  }

  void release(int topic) {
    Topic slots = topics.computeIfAbsent(topic, _ -> new Topic());
    slots.taken--;
    grant(slots);
  }

  private static void grant(Topic slots) {
    if (slots.granting) {
      return;
    }
    slots.granting = true;
    while (slots.taken < SLOTS_PER_TOPIC && !slots.waiting.isEmpty()) {
      slots.taken++;
      slots.waiting.remove().run();
    }
    slots.granting = false;
  }
}
