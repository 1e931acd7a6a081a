package io.skerry.storage.services;

import io.skerry.base.env.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * Runs long jobs on the loop, one after another and a step in each turn, so that heartbeats and
 * other regions' writes pass in between.
 */
public final class Turns {
  private final Loop loop;
  private final Deque<BooleanSupplier> jobs = new ArrayDeque<>();

  public Turns(Loop loop) {
    this.loop = loop;
  }

  /** Adds a job, which takes a step at each call and says whether it has another. */
  public void add(BooleanSupplier job) {
    jobs.add(job);
    if (jobs.size() == 1) {
      loop.after(Duration.ZERO, this::step);
    }
  }

  private void step() {
    if (!jobs.getFirst().getAsBoolean()) {
      jobs.removeFirst();
    }
    if (!jobs.isEmpty()) {
      loop.after(Duration.ZERO, this::step);
    }
  }
}
