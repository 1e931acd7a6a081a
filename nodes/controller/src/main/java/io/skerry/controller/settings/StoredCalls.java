package io.skerry.controller.settings;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Setting;
import io.skerry.base.format.Since;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage.Call;
import io.skerry.control.wire.ControlMessage.Serial;
import io.skerry.series.retention.Deletion;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The calls whose changes the settings already have, as far as anyone can still repeat them. They
 * are stored in the same version as the change, so no call runs twice, whichever controller gets
 * it. An instance serves one change of the settings.
 *
 * <p>A proxy may deliver a delete again, as a new call. So each delete also leaves the {@linkplain
 * Deletion#requestKey keys} of its client's id and of the empty id. For example, a delete of {@code
 * m} with the id {@code a} stops later deletes of {@code m} with that id or none, but not with
 * {@code b}.
 */
final class StoredCalls {
  /** A process is dropped once this many others have changed the settings since it last did. */
  private static final int PROCESSES_KEPT = 256;

  /** A client's id has no floor, so it is kept for a time. */
  static final Duration KEYS_KEPT_FOR = Duration.ofDays(7);

  /** With this many that are too young to drop, no more ids are taken. */
  static final int KEYS_MAX = 65_536;

  /** These stay whatever the clock says. */
  private static final int LATEST_KEYS_KEPT = 4096;

  /**
   * Callers, and the keys of each kind, are oldest first.
   *
   * @param keyHours when each request key came, in hours since 1970. A key without one is new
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
  private final long hour;

  /** The hour of each request key, oldest first: those of clients' ids, and of the empty id. */
  private final SequencedMap<Long, Long> namedKeys = new LinkedHashMap<>();

  private final SequencedMap<Long, Long> unnamedKeys = new LinkedHashMap<>();

  StoredCalls(ClusterSettings settings, long wallMillis) {
    hour = Duration.ofMillis(wallMillis).toHours();
    Stored stored = settings.get(SETTING);
    for (int index = 0; index < stored.requestKeys.size(); index++) {
      long key = stored.requestKeys.get(index);
      (key % 2 == 0 ? unnamedKeys : namedKeys)
          .put(key, index < stored.keyHours.size() ? stored.keyHours.get(index) : hour);
    }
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
    return namedKeys.containsKey(requestKeyOf(call)) || call.serial().filter(this::has).isPresent();
  }

  private boolean has(Serial serial) {
    Window window = byProcess.get(serial.process());
    return window != null
        && (serial.number() < window.floor || window.numbers.contains(serial.number()));
  }

  /** Whether a delete with these selectors and bounds has run, with whatever id. */
  boolean hasRun(Deletion deletion) {
    return unnamedKeys.containsKey(deletion.requestKey(""));
  }

  /** Drops the request keys that have had their time, and says whether the call's own would fit. */
  boolean makeRoomFor(Call call) {
    for (SequencedMap<Long, Long> keys : List.of(namedKeys, unnamedKeys)) {
      while (keys.size() > LATEST_KEYS_KEPT
          && keys.firstEntry().getValue() < hour - KEYS_KEPT_FOR.toHours()) {
        keys.pollFirstEntry();
      }
    }
    return requestKeyOf(call) == 0 || namedKeys.size() < KEYS_MAX;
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
    long key = requestKeyOf(call);
    if (key != 0) {
      namedKeys.put(key, hour);
    }
  }

  /** The oldest gives way, since refusing every delete would be worse than a very late copy. */
  void addRun(Deletion deletion) {
    unnamedKeys.putLast(deletion.requestKey(""), hour);
    if (unnamedKeys.size() > KEYS_MAX) {
      unnamedKeys.pollFirstEntry();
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
    List<Long> keys =
        Stream.concat(namedKeys.keySet().stream(), unnamedKeys.keySet().stream()).toList();
    List<Long> hours =
        Stream.concat(namedKeys.values().stream(), unnamedKeys.values().stream()).toList();
    return callers.isEmpty() ? settings : settings.with(SETTING, new Stored(callers, keys, hours));
  }
}
