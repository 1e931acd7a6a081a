package io.skerry.controller.settings;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.FormatLevel;
import io.skerry.base.cluster.Setting;
import io.skerry.base.format.Since;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage.Call;
import io.skerry.control.wire.ControlMessage.Serial;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeSet;

/**
 * The calls whose changes the settings already have, as far as anyone can still repeat them. They
 * are stored in the same version as the change, so no call runs twice, whichever controller gets
 * it. An instance serves one change of the settings.
 */
final class StoredCalls {
  /** A process is dropped once this many others have changed the settings since it last did. */
  private static final int PROCESSES_KEPT = 256;

  /** A client's id has no floor, so it is kept for a time. */
  static final Duration KEYS_KEPT_FOR = Duration.ofDays(7);

  /** With this many that are too young to drop, no more are taken. */
  static final int KEYS_MAX = 65_536;

  /** These stay whatever the clock says. */
  private static final int LATEST_KEYS_KEPT = 4096;

  /**
   * The lists are oldest first.
   *
   * @param keyHours when each request key came, in hours since 1970. A key without one is new
   */
  @Since(4)
  record Stored(
      List<Caller> callers, List<Long> requestKeys, @Since(HOURS_LEVEL) List<Long> keyHours) {}

  private static final int HOURS_LEVEL = 5;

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
  private final SequencedSet<Long> requestKeys;

  /** Those of the first request keys. */
  private final Deque<Long> keyHours;

  StoredCalls(ClusterSettings settings) {

    Stored stored = settings.get(SETTING);
    requestKeys = new LinkedHashSet<>(stored.requestKeys);
    keyHours = new ArrayDeque<>(stored.keyHours);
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
    return requestKeys.contains(requestKeyOf(call)) || call.serial().filter(this::has).isPresent();
  }

  private boolean has(Serial serial) {
    Window window = byProcess.get(serial.process());
    return window != null
        && (serial.number() < window.floor || window.numbers.contains(serial.number()));
  }

  /** Drops the request keys that have had their time, and says whether the call's own would fit. */
  boolean makeRoomFor(Call call, long wallMillis) {
    long oldestHour = Duration.ofMillis(wallMillis).minus(KEYS_KEPT_FOR).toHours();
    while (requestKeys.size() > LATEST_KEYS_KEPT
        && !keyHours.isEmpty()
        && keyHours.getFirst() < oldestHour) {
      keyHours.removeFirst();
      requestKeys.removeFirst();
    }
    return requestKeyOf(call) == 0 || requestKeys.size() < KEYS_MAX;
  }

  /**
   * Starts the time of each new request key. Until the format level allows that, none is dropped.
   */
  void dateNewKeys(long wallMillis, FormatLevel formats) {
    while (formats.level() >= HOURS_LEVEL && keyHours.size() < requestKeys.size()) {
      keyHours.add(Duration.ofMillis(wallMillis).toHours());
    }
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
      requestKeys.add(key);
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
    return callers.isEmpty()
        ? settings
        : settings.with(
            SETTING, new Stored(callers, List.copyOf(requestKeys), List.copyOf(keyHours)));
  }
}
