package io.skerry.controller.settings;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Setting;
import io.skerry.base.format.Since;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage.Call;
import io.skerry.control.wire.ControlMessage.Serial;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The calls whose changes the settings already have, as far as anyone can still repeat them. They
 * are stored in the same version as the change, so no call runs twice, whichever controller gets
 * it. An instance serves one change of the settings.
 *
 * <p>Below format level 7 the {@linkplain DeleteBooks keys of deletes} are stored here too, and
 * they stay for good.
 */
final class StoredCalls {
  /** A process is dropped once this many others have changed the settings since it last did. */
  private static final int PROCESSES_KEPT = 256;

  /** With this many request keys of either kind, no more of that kind are taken. */
  static final int KEYS_MAX = 65_536;

  /**
   * Callers, and the keys of each kind, are oldest first.
   *
   * @param keyHours left empty. Releases before 0.10.0 dropped keys by their age
   */
  @Since(4)
  record Stored(List<Caller> callers, List<Long> requestKeys, @Since(5) List<Long> keyHours) {}

  /**
   * One gateway process.
   *
   * @param floor it has given up, or had answered, all its calls below this number
   * @param numbers its stored calls from the floor on
   */
  record Caller(long process, long floor, List<Long> numbers) {}

  static final Setting<Stored> SETTING =
      Setting.of("calls", Stored.class, new Stored(List.of(), List.of(), List.of()));

  private static final class Window {
    final NavigableSet<Long> numbers = new TreeSet<>();
    long floor;
  }

  private final SequencedMap<Long, Window> byProcess = new LinkedHashMap<>();

  /** The request keys of clients' ids, and of the empty id. */
  private final Set<Long> namedKeys = new LinkedHashSet<>();

  private final Set<Long> unnamedKeys = new LinkedHashSet<>();

  StoredCalls(ClusterSettings settings) {
    Stored stored = settings.get(SETTING);
    stored.requestKeys.forEach(this::addKey);
    for (Caller caller : stored.callers) {
      Window window = new Window();
      window.floor = caller.floor;
      window.numbers.addAll(caller.numbers);
      byProcess.put(caller.process, window);
    }
  }

  /** That of a delete whose client gave it an id; otherwise 0. */
  static long requestKeyOf(Call call) {
    return call.request() instanceof AdminRequest.Delete delete ? delete.requestKey() : 0;
  }

  boolean has(Call call) {
    return hasKey(requestKeyOf(call)) || call.serial().filter(this::has).isPresent();
  }

  private boolean has(Serial serial) {
    Window window = byProcess.get(serial.process());
    return window != null
        && (serial.number() < window.floor || window.numbers.contains(serial.number()));
  }

  boolean hasKey(long key) {
    return kindOf(key).contains(key);
  }

  boolean hasRoomFor(long key) {
    return hasKey(key) || kindOf(key).size() < KEYS_MAX;
  }

  void addKey(long key) {
    kindOf(key).add(key);
  }

  private Set<Long> kindOf(long key) {
    return key % 2 == 0 ? unnamedKeys : namedKeys;
  }

  void add(Call call) {
    Serial serial = call.serial().orElseThrow();
    Window window = byProcess.computeIfAbsent(serial.process(), _ -> new Window());
    window.numbers.add(serial.number());
    window.floor = Math.max(window.floor, serial.floor());
    window.numbers.headSet(window.floor).clear();
    byProcess.putLast(serial.process(), window);
    if (byProcess.size() > PROCESSES_KEPT) {
      byProcess.pollFirstEntry();
    }
  }

  ClusterSettings storedIn(ClusterSettings settings) {
    List<Caller> callers =
        byProcess.entrySet().stream()
            .map(
                each ->
                    new Caller(
                        each.getKey(), each.getValue().floor, List.copyOf(each.getValue().numbers)))
            .toList();
    List<Long> keys = Stream.concat(namedKeys.stream(), unnamedKeys.stream()).toList();
    return callers.isEmpty()
        ? settings
        : settings.with(SETTING, new Stored(callers, keys, List.of()));
  }
}
