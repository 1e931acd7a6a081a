package io.skerry.storage.data;

import io.skerry.storage.manifest.Mark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A region's resend marks, as of its last applied entry.
 *
 * <p>The log may hold a part twice, since a new leader logs parts before it has replayed its
 * predecessor's. Marks are a pure function of the log, so every reader skips the same copies.
 */
public final class ResendWatermarks {
  /** A slot's generations form a list, newest first, that is nearly always one long. */
  private static final class Link {
    final long generation;
    long sequence;
    @Nullable Link older;

    Link(long generation, @Nullable Link older) {
      this.generation = generation;
      this.older = older;
    }
  }

  private @Nullable Link[] bySlot = new Link[0];

  ResendWatermarks(List<Mark> marks) {
    marks.forEach(mark -> advance(mark.slot(), mark.generation(), mark.sequence()));
  }

  /** The mark, or 0 if there is none. */
  public long sequence(int slot, long generation) {
    Link link = newest(slot);
    while (link != null && link.generation > generation) {
      link = link.older;
    }
    return link != null && link.generation == generation ? link.sequence : 0;
  }

  public boolean superseded(int slot, long generation) {
    Link link = newest(slot);
    return link != null && link.generation > generation;
  }

  /** Raises a mark, or returns false if the part is a repeat. */
  boolean advance(int slot, long generation, long sequence) {
    if (slot >= bySlot.length) {
      bySlot = Arrays.copyOf(bySlot, slot + 1);
    }
    Link newer = null;
    Link link = bySlot[slot];
    while (link != null && link.generation > generation) {
      newer = link;
      link = link.older;
    }
    if (link == null || link.generation != generation) {
      link = new Link(generation, link);
      if (newer == null) {
        bySlot[slot] = link;
      } else {
        newer.older = link;
      }
    }
    if (sequence <= link.sequence) {
      return false;
    }
    link.sequence = sequence;
    return true;
  }

  /** Forgets each slot's generations before the one given. */
  public void forgetBefore(List<Mark> marks) {
    for (Mark mark : marks) {
      for (Link link = newest(mark.slot()); link != null; link = link.older) {
        if (link.generation == mark.generation()) {
          link.older = null;
        }
      }
    }
  }

  /** All marks by slot, newest generation first. */
  List<Mark> toList() {
    List<Mark> marks = new ArrayList<>();
    for (int slot = 0; slot < bySlot.length; slot++) {
      for (Link link = bySlot[slot]; link != null; link = link.older) {
        marks.add(new Mark(slot, link.generation, link.sequence));
      }
    }
    return marks;
  }

  /** Keeps only each slot's newest mark, of a list in the order of {@link #toList}. */
  public static List<Mark> newestOnly(List<Mark> marks) {
    List<Mark> newest = new ArrayList<>();
    for (Mark mark : marks) {
      if (newest.isEmpty() || newest.getLast().slot() != mark.slot()) {
        newest.add(mark);
      }
    }
    return newest;
  }

  private @Nullable Link newest(int slot) {
    return slot < bySlot.length ? bySlot[slot] : null;
  }
}
