package io.skerry.series.regex;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression as an automaton, with its repetitions written out. It starts at state 0. */
final class Program {
  /** The state that ends a match. */
  static final int ACCEPT = 1;

  /** What a state does. The first three take a character, and then go to the next state. */
  enum Kind {
    EXACT,
    FOLDED,
    SET,
    /** Goes to the next state for choice, and also to the state in its argument. */
    FORK,
    JUMP,
    ANCHOR,
    /** Notes the place in the slot that its argument names. */
    MARK,
    STOP
  }

  private static final Kind[] KINDS = Kind.values();
  private static final Node.Anchor[] ANCHORS = Node.Anchor.values();
  private static final int WIDTH = 3;
  private static final int ANY_LENGTH = Integer.MAX_VALUE;

  /** Each state's kind, next state and argument. */
  private final int[] states;

  private final CharSet[] sets;

  private Program(int[] states, CharSet[] sets) {
    this.states = states;
    this.sets = sets;
  }

  /** A program for any text. Null if it would have more than about this many states. */
  static @Nullable Program ofAtMost(Node tree, int statesMax) {
    var builder = new Builder(tree, ANY_LENGTH);
    while (builder.count <= statesMax) {
      if (!builder.step()) {
        return builder.build();
      }
    }
    return null;
  }

  static Program of(Node tree) {
    return forLength(tree, ANY_LENGTH);
  }

  /** One that is right only for texts of up to this length, and not in what it captures. */
  static Program forLength(Node tree, int length) {
    var builder = new Builder(tree, length);
    boolean more = true;
    while (more) {
      more = builder.step();
    }
    return builder.build();
  }

  int size() {
    return states.length / WIDTH;
  }

  Kind kind(int state) {
    return KINDS[states[WIDTH * state]];
  }

  int next(int state) {
    return states[WIDTH * state + 1];
  }

  int argument(int state) {
    return states[WIDTH * state + 2];
  }

  CharSet set(int state) {
    return sets[argument(state)];
  }

  Node.Anchor anchor(int state) {
    return ANCHORS[argument(state)];
  }

  private static final class Builder {
    /** A node that is to begin at one state and lead to another. */
    private record Task(Node node, int state, int next) {}

    private final int length;
    private final Deque<Task> tasks = new ArrayDeque<>();
    private final List<CharSet> sets = new ArrayList<>();
    private int[] states = new int[16 * WIDTH];
    private int count = ACCEPT + 1;

    Builder(Node tree, int length) {
      this.length = length;
      put(ACCEPT, Kind.STOP, 0, 0);
      tasks.push(new Task(tree, 0, ACCEPT));
    }

    Program build() {
      return new Program(Arrays.copyOf(states, WIDTH * count), sets.toArray(CharSet[]::new));
    }

    /** Writes one node, and leaves its children for later. False if none was left. */
    boolean step() {
      Task task = tasks.poll();
      if (task != null && task.node.shortest() > length) {
        put(task.state, Kind.STOP, 0, 0);
      } else if (task != null) {
        write(task.node, task.state, task.next);
      }
      return task != null;
    }

    @SuppressWarnings("EnumOrdinal")
    private void write(Node node, int state, int next) {
      switch (node) {
        case Node.Literal(int codePoint, boolean ignoresCase) ->
            put(state, ignoresCase ? Kind.FOLDED : Kind.EXACT, next, codePoint);
        case Node.OneOf(CharSet set) -> {
          put(state, Kind.SET, next, sets.size());
          sets.add(set);
        }
        case Node.Anchor anchor -> put(state, Kind.ANCHOR, next, anchor.ordinal());
        case Node.Sequence sequence -> {
          int first = next;
          for (Node part : sequence.parts().reversed()) {
            first = later(part, first);
          }
          put(state, Kind.JUMP, first, 0);
        }
        case Node.Choice choice -> {
          List<Node> options = choice.options();
          int rest = later(options.getLast(), next);
          for (int index = options.size() - 2; index >= 0; index--) {
            rest =
                put(index == 0 ? state : count++, Kind.FORK, later(options.get(index), next), rest);
          }
        }
        case Node.Capture capture -> {
          int end = put(count++, Kind.MARK, next, 2 * capture.number() + 1);
          put(state, Kind.MARK, later(capture.body(), end), 2 * capture.number());
        }
        case Node.Repeat repeat ->
            put(
                state,
                Kind.JUMP,
                repeat(length == ANY_LENGTH ? repeat : repeat.within(length), next),
                0);
      }
    }

    /** Gives the repetition's first state. */
    private int repeat(Node.Repeat repeat, int next) {
      Node body = repeat.body();
      int copies = repeat.min();
      int first = next;
      if (repeat.max() == Node.Repeat.UNBOUNDED) {
        int loop = count++;
        int turn = later(body, loop);
        fork(loop, repeat, turn, next);
        if (copies > 0) {
          copies--;
          first = turn;
        } else {
          // An empty turn must be able to leave by the loop, so it may not have come in by it.
          first = body.shortest() == 0 ? fork(count++, repeat, turn, next) : loop;
        }
      } else {
        for (int optional = copies; optional < repeat.max(); optional++) {
          first = fork(count++, repeat, later(body, first), next);
        }
      }
      for (int copy = 0; copy < copies; copy++) {
        first = later(body, first);
      }
      return first;
    }

    private int fork(int state, Node.Repeat repeat, int turn, int exit) {
      return repeat.greedy()
          ? put(state, Kind.FORK, turn, exit)
          : put(state, Kind.FORK, exit, turn);
    }

    /** Gives the state at which the node will begin. */
    private int later(Node node, int next) {
      tasks.push(new Task(node, count, next));
      return count++;
    }

    @SuppressWarnings("EnumOrdinal")
    private int put(int state, Kind kind, int next, int argument) {
      if (WIDTH * count > states.length) {
        states = Arrays.copyOf(states, 2 * WIDTH * count);
      }
      states[WIDTH * state] = kind.ordinal();
      states[WIDTH * state + 1] = next;
      states[WIDTH * state + 2] = argument;
      return state;
    }
  }
}
