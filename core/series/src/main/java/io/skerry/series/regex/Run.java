package io.skerry.series.regex;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One pass of a program over a text. It follows all paths at once, the preferred first, and enters
 * a state at most once at each place. So it takes at most the text's length times the program's
 * size, and no stack.
 */
final class Run {
  private static final int[] NO_MARKS = {};
  private static final int STEPS_PER_REPORT = 4096;

  /** States, each with the places that its path has marked. Paths share marks until they differ. */
  private static final class Paths {
    int[] states = new int[8];
    int[][] marks = new int[8][];
    int count;

    void add(int state, int[] marked) {
      if (count == states.length) {
        states = Arrays.copyOf(states, 2 * count);
        marks = Arrays.copyOf(marks, 2 * count);
      }
      states[count] = state;
      marks[count++] = marked;
    }
  }

  private final Program program;
  private final String text;

  /** For each state, one more than the place at which it was last entered. */
  private final int[] entered;

  private final Paths forks = new Paths();
  private int @Nullable [] accepted;
  private int steps;

  private Run(Program program, String text) {
    this.program = program;
    this.text = text;
    entered = new int[program.size()];
  }

  /** {@code onSteps} hears of the states entered, as it goes, and may throw. */
  static boolean matches(Program program, String text, IntConsumer onSteps) {
    return new Run(program, text).run(NO_MARKS, onSteps) != null;
  }

  /**
   * Where each group starts and ends, or -1 for one that took no part. Null unless the whole text
   * matches.
   */
  static int @Nullable [] capture(
      Program program, String text, int groupCount, IntConsumer onSteps) {
    int[] marks = new int[2 * (groupCount + 1)];
    Arrays.fill(marks, -1);
    marks[0] = 0;
    marks[1] = text.length();
    return new Run(program, text).run(marks, onSteps);
  }

  private int @Nullable [] run(int[] marks, IntConsumer onSteps) {
    var current = new Paths();
    var following = new Paths();
    follow(0, marks, 0, current);
    int at = 0;
    while (at < text.length() && current.count > 0) {
      if (steps >= STEPS_PER_REPORT) {
        onSteps.accept(steps);
        steps = 0;
      }
      int c = text.codePointAt(at);
      int folded = CaseFolding.fold(c);
      at += Character.charCount(c);
      following.count = 0;
      for (int path = 0; path < current.count; path++) {
        int state = current.states[path];
        boolean takes =
            switch (program.kind(state)) {
              case EXACT -> program.argument(state) == c;
              case FOLDED -> program.argument(state) == folded;
              default -> program.set(state).contains(c);
            };
        if (takes) {
          follow(program.next(state), current.marks[path], at, following);
        }
      }
      Paths spent = current;
      current = following;
      following = spent;
    }
    onSteps.accept(steps);
    return accepted;
  }

  /** Adds the states that take a character, of those that this one leads to without taking any. */
  private void follow(int first, int[] marksSoFar, int at, Paths into) {
    int state = first;
    int[] marks = marksSoFar;
    while (true) {
      boolean goesOn = false;
      if (entered[state] != at + 1) {
        entered[state] = at + 1;
        steps++;
        switch (program.kind(state)) {
          case EXACT, FOLDED, SET -> into.add(state, marks);
          case FORK -> {
            forks.add(program.argument(state), marks);
            goesOn = true;
          }
          case JUMP -> goesOn = true;
          case ANCHOR -> goesOn = program.anchor(state).holds(text, at);
          case MARK -> {
            if (marks.length > 0) {
              marks = marks.clone();
              marks[program.argument(state)] = at;
            }
            goesOn = true;
          }
          case STOP -> accepted = state == Program.ACCEPT && at == text.length() ? marks : accepted;
        }
      }
      if (goesOn) {
        state = program.next(state);
      } else if (forks.count > 0) {
        state = forks.states[--forks.count];
        marks = forks.marks[forks.count];
      } else {
        return;
      }
    }
  }
}
