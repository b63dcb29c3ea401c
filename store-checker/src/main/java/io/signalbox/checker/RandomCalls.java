package io.signalbox.checker;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Query;
import io.signalbox.contract.Range;
import io.signalbox.contract.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Draws queries and transactions of every kind, over keys so few that they often meet. Each group
 * has plain keys, counters, a log of stamped keys, and a bell that only ever gets stamps.
 */
final class RandomCalls {
  static final int GROUPS = 24;
  private static final int PLAIN_KEYS = 12;
  private static final int COUNTERS = 2;
  private static final int MAX_SLOTS = 32;

  private final Keyspace keyspace;
  private final RandomGenerator random;
  private final boolean acrossGroups;

  RandomCalls(Keyspace keyspace, RandomGenerator random, boolean acrossGroups) {
    this.acrossGroups = acrossGroups;
    this.keyspace = keyspace;
    this.random = random;
  }

  List<Query> queries() {
    return Stream.generate(this::query).limit(1 + random.nextInt(3)).toList();
  }

  /** A transaction that depends on all that the queries asked. */
  Transaction transaction(long readVersion, List<Query> queries) {
    List<Key> keys = new ArrayList<>();
    List<Range> ranges = new ArrayList<>();
    for (Query query : queries) {
      switch (query) {
        case Query.Get get -> keys.add(get.key());
        case Query.Scan scan -> ranges.add(scan.range());
      }
    }
    int slots = random.nextInt(4) == 0 ? 1 + random.nextInt(MAX_SLOTS) : 1;
    List<Mutation> mutations =
        Stream.generate(() -> mutation(slots)).limit(1 + random.nextInt(4)).toList();
    return new Transaction(readVersion, keys, ranges, mutations, slots);
  }

  Key bell() {
    return keyspace.bell(group());
  }

  Key privateBell() {
    return keyspace.privateBell(random.nextLong());
  }

  private Query query() {
    int draw = random.nextInt(100);
    int limit = random.nextBoolean() ? 1 + random.nextInt(5) : 100;
    if (draw < 55) {
      return new Query.Get(plainKey(group()));
    } else if (draw < 65) {
      return new Query.Get(counter());
    } else if (draw < 70) {
      return new Query.Get(bell());
    } else if (draw < 85) {
      return new Query.Scan(plainRange(), limit);
    } else if (draw < 94) {
      return new Query.Scan(log(), limit);
    } else if (draw < 99 || !acrossGroups) {
      return new Query.Scan(keyspace.group(group()), limit);
    }
    return new Query.Scan(rangeAcrossGroups(), limit);
  }

  private Mutation mutation(int slots) {
    int draw = random.nextInt(200);
    int slot = random.nextInt(slots);
    if (draw < 60) {
      return new Mutation.Set(plainKey(group()), value());
    } else if (draw < 85) {
      return new Mutation.Clear(plainKey(group()));
    } else if (draw < 115) {
      return new Mutation.Add(counter(), random.nextLong());
    } else if (draw < 120) {
      return new Mutation.Add(plainKey(group()), random.nextLong());
    } else if (draw < 145) {
      return new Mutation.SetStampedKey(log().begin(), slot, bytes(random.nextInt(3)), value());
    } else if (draw < 165) {
      return new Mutation.SetStampedValue(plainKey(group()), slot, value());
    } else if (draw < 187) {
      return new Mutation.SetStampedValue(bell(), slot, new byte[0]);
    } else if (draw < 193) {
      return new Mutation.ClearRange(plainRange());
    } else if (draw < 199 || !acrossGroups) {
      return new Mutation.ClearRange(log());
    }
    return new Mutation.ClearRange(rangeAcrossGroups());
  }

  private int group() {
    return random.nextInt(GROUPS);
  }

  private Key plainKey(int group) {
    return plainKey(group, random.nextInt(PLAIN_KEYS));
  }

  private Key plainKey(int group, int index) {
    return keyspace.key(group, "key" + (char) ('a' + index));
  }

  private Key counter() {
    return keyspace.key(group(), "counter" + random.nextInt(COUNTERS));
  }

  private Range log() {
    return Range.startingWith(keyspace.key(group(), "log"));
  }

  private Range plainRange() {
    int group = group();
    int first = random.nextInt(PLAIN_KEYS);
    return new Range(plainKey(group, first), plainKey(group, first + 1 + random.nextInt(4)));
  }

  private Range rangeAcrossGroups() {
    int first = random.nextInt(GROUPS - 2);
    return new Range(plainKey(first), plainKey(first + 1 + random.nextInt(2)));
  }

  private byte[] value() {
    return bytes(random.nextInt(random.nextInt(100) == 0 ? 4000 : 40));
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
