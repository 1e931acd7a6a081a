package io.skerry.cli.schema;

import io.skerry.cli.schema.Schema.Shape;
import io.skerry.cli.schema.Schema.Sort;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Finds the changes that would keep two releases from running together. Classes may be renamed. */
final class Compatibility {
  private record Visit(String before, String after, boolean stored) {}

  /** What the last release has and can do without, each as "stored formats: 'setting fills'". */
  private static final Set<String> RETIRED =
      Set.of("log.raft.PeerMessage: 'tag 33'", "log.raft.PeerMessage: 'tag 34'");

  private final Schema released;
  private final Schema current;
  private final Set<Visit> visited = new HashSet<>();
  private final Set<String> breaks = new TreeSet<>();

  private Compatibility(Schema released, Schema current) {
    this.released = released;
    this.current = current;
  }

  static List<String> breaks(Schema released, Schema current) {
    Compatibility check = new Compatibility(released, current);
    check.compareMembers("messages", released.messages(), current.messages(), false);
    check.compareMembers("stored formats", released.stored(), current.stored(), true);
    current
        .stored()
        .forEach(
            (name, type) -> {
              // A node leaves alone the settings that it does not know.
              if (!released.stored().containsKey(name) && !name.startsWith("setting ")) {
                check.requireNewLevel(type);
              }
            });
    return List.copyOf(check.breaks);
  }

  private void compareMembers(
      String owner, Map<String, String> before, Map<String, String> after, boolean stored) {
    before.forEach(
        (member, type) -> {
          String place = owner + ": '" + member + "'";
          if (RETIRED.contains(place)) {
            if (after.containsKey(member)) {
              breaks.add(place + " is retired");
            }
          } else if (!after.containsKey(member)) {
            breaks.add(place + " was removed, moved or renamed");
          } else if (!compareTypes(type, after.get(member), stored)) {
            breaks.add(place + " was " + type + " and is " + after.get(member));
          }
        });
  }

  /** Compares "Map<A,List<B>>" and the like word by word. */
  private boolean compareTypes(String before, String after, boolean stored) {
    String[] were = before.split("[<,>]", -1);
    String[] are = after.split("[<,>]", -1);
    boolean same = were.length == are.length;
    for (int i = 0; same && i < were.length; i++) {
      Shape was = released.types().get(were[i]);
      Shape is = current.types().get(are[i]);
      same = (was == null || is == null) ? were[i].equals(are[i]) : was.sort() == is.sort();
      if (same && was != null && is != null && visited.add(new Visit(were[i], are[i], stored))) {
        compareShapes(are[i], was, is, stored);
      }
    }
    return same;
  }

  private void compareShapes(String name, Shape was, Shape is, boolean stored) {
    compareMembers(name, was.members(), is.members(), stored);
    is.members()
        .forEach(
            (member, type) -> {
              String place = name + ": '" + member + "'";
              if (was.members().containsKey(member)) {
                return;
              }
              if (stored && is.sort() == Sort.KINDS) {
                requireNewLevel(type);
              } else if ((stored || is.sort() == Sort.CONSTANTS)
                  && !isNewLevel(is.gained().getOrDefault(member, 1))) {
                breaks.add(place + needsNewLevel());
              } else if (is.sort() == Sort.FIELDS && current.types().containsKey(type)) {
                breaks.add(place + " is missing from older records, so it must be Optional");
              }
            });
  }

  private void requireNewLevel(String type) {
    if (!isNewLevel(current.types().get(type).since())) {
      breaks.add(type + needsNewLevel());
    }
  }

  private boolean isNewLevel(int since) {
    return since > released.level() && since <= current.level();
  }

  private String needsNewLevel() {
    return " cannot be read by the last release: it needs @Since(%d), and Levels.OF_THIS_RELEASE must reach that"
        .formatted(released.level() + 1);
  }
}
