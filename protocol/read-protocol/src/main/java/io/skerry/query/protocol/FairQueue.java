package io.skerry.query.protocol;

import io.skerry.query.protocol.ReadClient.Rank;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * A queue in which clients take turns. Of the turns that a rank shares with lower ones, those get
 * one in a round, which is 16 unless it is told otherwise. Within a rank the tokens take turns, and
 * within a token the senders. One sender's items stay in order.
 */
public final class FairQueue<T> {
  public static final int TURNS_PER_ROUND = 16;

  /** One token's items of one rank. The sender whose turn it is comes first. */
  private static final class TokenQueue<T> {
    final SequencedMap<Integer, SequencedSet<T>> senders = new LinkedHashMap<>();
    int size;
  }

  private static final class RankQueue<T> {
    final SequencedMap<String, TokenQueue<T>> tokens = new LinkedHashMap<>();
    int size;
    int turnsInRound;
  }

  private final List<RankQueue<T>> ranks = new ArrayList<>();
  private int size;

  public FairQueue() {
    for (Rank _ : Rank.values()) {
      ranks.add(new RankQueue<>());
    }
  }

  public int size() {
    return size;
  }

  public int size(Rank rank) {
    return ranks.get(rank.ordinal()).size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** Whether it has an item of this rank or a higher one. */
  public boolean hasAnyFrom(Rank rank) {
    for (int higher = 0; higher <= rank.ordinal(); higher++) {
      if (ranks.get(higher).size > 0) {
        return true;
      }
    }
    return false;
  }

  public void addLast(ReadClient client, T item) {
    countIn(client).addLast(item);
  }

  /** Puts an item ahead of its own sender's others. */
  public void addFirst(ReadClient client, T item) {
    countIn(client).addFirst(item);
  }

  private SequencedSet<T> countIn(ReadClient client) {
    RankQueue<T> rank = ranks.get(client.rank().ordinal());
    TokenQueue<T> token = rank.tokens.computeIfAbsent(client.token(), _ -> new TokenQueue<>());
    size++;
    rank.size++;
    token.size++;
    return token.senders.computeIfAbsent(client.sender(), _ -> new LinkedHashSet<>());
  }

  /** Takes the item whose turn it is. There must be one. */
  public T removeNext() {
    return removeNext(TURNS_PER_ROUND);
  }

  /** The same, with another length of a round. */
  public T removeNext(int turnsPerRound) {
    int lower = size;
    for (Rank rank : Rank.values()) {
      RankQueue<T> queue = ranks.get(rank.ordinal());
      lower -= queue.size;
      if (queue.size > 0 && (lower == 0 || ++queue.turnsInRound % turnsPerRound != 0)) {
        return removeNext(rank);
      }
    }
    throw new IllegalStateException("the queue is empty");
  }

  /** Takes the item of this rank whose turn it is. There must be one. */
  public T removeNext(Rank rank) {
    RankQueue<T> queue = ranks.get(rank.ordinal());
    var token = queue.tokens.firstEntry();
    var sender = token.getValue().senders.firstEntry();
    queue.tokens.putLast(token.getKey(), token.getValue());
    token.getValue().senders.putLast(sender.getKey(), sender.getValue());
    T item = sender.getValue().getFirst();
    remove(new ReadClient(rank, token.getKey(), sender.getKey()), item);
    return item;
  }

  /** Does nothing if the item is not in the queue. */
  public void remove(ReadClient client, T item) {
    RankQueue<T> rank = ranks.get(client.rank().ordinal());
    TokenQueue<T> token = rank.tokens.get(client.token());
    SequencedSet<T> items = token == null ? null : token.senders.get(client.sender());
    if (items == null || !items.remove(item)) {
      return;
    }
    size--;
    rank.size--;
    if (--Objects.requireNonNull(token).size == 0) {
      rank.tokens.remove(client.token());
    } else if (items.isEmpty()) {
      token.senders.remove(client.sender());
    }
  }

  /** The last item of the busiest sender of the rank's busiest token. There must be one. */
  public T lastOfBusiest(Rank rank) {
    TokenQueue<T> token =
        Collections.max(
            ranks.get(rank.ordinal()).tokens.values(), Comparator.comparingInt(each -> each.size));
    return Collections.max(token.senders.values(), Comparator.comparingInt(SequencedSet::size))
        .getLast();
  }

  public List<T> items() {
    return ranks.stream()
        .flatMap(rank -> rank.tokens.values().stream())
        .flatMap(token -> token.senders.values().stream())
        .flatMap(SequencedSet::stream)
        .toList();
  }
}
