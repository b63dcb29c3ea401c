package io.signalbox.server.schema.sessions;

import static io.signalbox.server.schema.keys.Keyspace.AGES;
import static io.signalbox.server.schema.keys.Keyspace.CLAIM;
import static io.signalbox.server.schema.keys.Keyspace.PRESENT;
import static io.signalbox.server.schema.keys.Keyspace.TICK;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.runtime.Address;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.RangeRead;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.keys.Versionstamps;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The table of every session's last heartbeat, which is scanned to find the sessions that are due
 * to expire. The class also has the membership table, in which servers publish their ticks, their
 * clocks and their claims on slices of the index.
 *
 * <p>Heartbeats are written blind, so a late one replaces whatever is in its row. From the format
 * 0.3 on, a connection that resumes a session therefore has a row of its own, and the session lives
 * as long as any of its rows says. That connection's first heartbeat removes the others.
 */
public final class ExpiryIndex {
  /** The index is cut into this many slices, so that expirers can share out a lost rack. */
  public static final int SLICES = 16;

  /**
   * A session expires this much later than its timeout says. In return one heartbeat in the store
   * stands for all the requests of that long, and a busy session need not write one for each.
   */
  public static final Duration SLACK = Duration.ofMillis(1500);

  /**
   * Whatever its date, a heartbeat lasts this long from its commit. It may have replaced that of a
   * handshake whose client is still going round the servers.
   */
  private static final Duration LEAST_LIFE = Duration.ofSeconds(3);

  /**
   * The heartbeat of a {@linkplain HeartbeatDate#gatedBehind gated} handshake lasts this much
   * longer, so that on slow disks it still covers its client's next attempt.
   */
  private static final Duration GRACE = Duration.ofMillis(750);

  /** The row of a session's first connection, and of every heartbeat that is no connection's. */
  public static final long SHARED_ROW = -1;

  /** In place of a timeout, marks a session that has ended and has nothing left but watches. */
  private static final int ONLY_WATCHES = -1;

  /** Since 0.3, the flag of a tick whose load is followed by a wall clock. */
  private static final int HAS_WALL_CLOCK = 2;

  private static final int MAX_PERIODS_ONE_BY_ONE = 64;

  private static final List<Key> SLICE_KEYS =
      IntStream.range(0, SLICES).mapToObj(Keyspace::heartbeats).toList();

  private final Versionstamps versionstamps;

  public ExpiryIndex(Versionstamps versionstamps) {
    this.versionstamps = versionstamps;
  }

  /** How long after its last heartbeat a session expires. */
  public static long lifetimeNanos(int timeoutMillis) {
    return SLACK.toNanos() + nanos(timeoutMillis);
  }

  /**
   * One row of the index.
   *
   * @param owner the epoch of the connection whose own row it is, or {@link #SHARED_ROW}
   */
  public record Beat(long owner, long versionstamp, Optional<HeartbeatDate> date) {
    private long nanosLeft(long lifetimeNanos, LongUnaryOperator nanosSince) {
      long committedNanos = nanosSince.applyAsLong(versionstamp);
      long sentNanos = date.map(it -> it.ageNanos(nanosSince)).orElse(committedNanos);
      return Math.min(
          lifetimeNanos - committedNanos,
          Math.max(lifetimeNanos - sentNanos, LEAST_LIFE.toNanos() - committedNanos));
    }

    /**
     * A connection's later heartbeats may be dated a little earlier, but name no earlier tick, and
     * come after its attach has committed. An abandoned handshake's may be replaced by any.
     */
    private long nanosAssured(long epoch, long lifetimeNanos, LongUnaryOperator nanosSince) {
      if (!(date.orElse(null) instanceof HeartbeatDate dated) || dated.epoch() != epoch) {
        return 0;
      } else if (dated.isOfHandshake()) {
        return owner == epoch ? nanosLeft(lifetimeNanos, nanosSince) : 0;
      }
      return lifetimeNanos - nanosSince.applyAsLong(dated.tickVersion());
    }

    private long graceNanos() {
      return date.isPresent() && date.get().gatedBehind() != 0 ? GRACE.toNanos() : 0;
    }

    private Beat datedOnlyIfOf(long epoch) {
      return new Beat(owner, versionstamp, date.filter(it -> it.epoch() == epoch));
    }
  }

  /**
   * What the index has on one session. The timeout is a hint for the expirer; the session's state
   * decides.
   *
   * @param versionstamp that of its newest row
   * @param received the client is known to have every event through this zxid
   * @param limit counts only in the {@link ImportLock.State#LOADED_EPOCH}, whose row holds it
   */
  public record Heartbeat(
      long session,
      long versionstamp,
      int timeoutMillis,
      long received,
      long limit,
      List<Beat> beats) {
    /**
     * The same, as it counts for a session in this state. Unless its connection has a row of its
     * own, an earlier one's heartbeat may have replaced a newer one, and counts from its commit.
     */
    public Heartbeat in(SessionState state) {
      List<Beat> counted =
          beats.stream().anyMatch(beat -> beat.owner == state.epoch())
              ? beats
              : beats.stream().map(beat -> beat.datedOnlyIfOf(state.epoch())).toList();
      return new Heartbeat(session, versionstamp, state.timeoutMillis(), received, limit, counted);
    }

    /** The same, as it counts if no client could come before the versionstamp. */
    public Heartbeat notBefore(long opened) {
      if (versionstamp >= opened || timeoutMillis <= 0) {
        return this;
      }
      List<Beat> atOpening = List.of(new Beat(SHARED_ROW, opened, Optional.empty()));
      return new Heartbeat(session, opened, timeoutMillis, received, limit, atOpening);
    }

    /** How long until it is due at most, given how old versions are at least. */
    public long nanosLeft(LongUnaryOperator nanosSince) {
      long leftNanos = Long.MIN_VALUE;
      for (Beat beat : beats) {
        long lifetimeNanos = lifetimeNanos(timeoutMillis) + beat.graceNanos();
        leftNanos = Math.max(leftNanos, beat.nanosLeft(lifetimeNanos, nanosSince));
      }
      return leftNanos;
    }

    /**
     * How long until it is due at least, given how old versions are at most. No heartbeat that is
     * still on its way can shorten that.
     *
     * @param epoch that of the session's last connection
     */
    public long nanosAssured(long epoch, int leastTimeoutMillis, LongUnaryOperator nanosSince) {
      long lifetimeNanos = lifetimeNanos(leastTimeoutMillis);
      return beats.stream()
          .mapToLong(
              beat -> beat.nanosAssured(epoch, lifetimeNanos + beat.graceNanos(), nanosSince))
          .max()
          .orElse(0);
    }

    /** Whether that connection was shown this password, and writes nothing until it is pinged. */
    public boolean isGatedBehind(long epoch, byte[] password) {
      return beats.stream()
          .filter(beat -> beat.owner == epoch)
          .flatMap(beat -> beat.date.stream())
          .anyMatch(date -> date.gatedBehind() == Passwords.fingerprint(password));
    }

    /** That date, or a later one if it would else shorten the shared row by replacing it. */
    public HeartbeatDate notBeforeSharedRow(HeartbeatDate date) {
      for (Beat beat : beats) {
        if (beat.owner == SHARED_ROW) {
          return date.notBefore(beat.date.orElse(new HeartbeatDate(0, 0, 0, beat.versionstamp)));
        }
      }
      return date;
    }

    private Heartbeat with(Heartbeat other) {
      Heartbeat newest = other.versionstamp > versionstamp ? other : this;
      return new Heartbeat(
          session,
          newest.versionstamp,
          newest.timeoutMillis,
          Math.max(received, other.received),
          Math.max(limit, other.limit),
          Stream.concat(beats.stream(), other.beats.stream()).toList());
    }

    public boolean hasOnlyWatches() {
      return timeoutMillis == ONLY_WATCHES;
    }
  }

  /**
   * Everything up to the version was at least this old.
   *
   * @param forgivenNanos the longest wait for a slow commit that was left out of that
   */
  public record Age(long version, long nanos, long forgivenNanos) {}

  /** Ages as they were before the commit that has the versionstamp, which is zero if none has. */
  public record Publication(long versionstamp, List<Age> ages) {
    public static final Publication NONE = new Publication(0, List.of());
  }

  /**
   * What servers tell each other.
   *
   * @param ages as they were before the commit that has {@code agesStamp}
   * @param claims for each slice, the versionstamp of the last claim on it, or zero
   */
  public record Membership(
      long agesVersionstamp, List<Age> ages, long[] claims, List<LastTick> ticks) {}

  /** A server's last sign of life. */
  public record LastTick(
      ServerMember member, long versionstamp, ServerLoad load, OptionalLong wallMillis) {
    public LastTick(ServerMember member, long versionstamp, ServerLoad load) {
      this(member, versionstamp, load, OptionalLong.empty());
    }
  }

  public void writeHeartbeat(
      long session, int timeoutMillis, long received, TransactionBuilder into) {
    writeHeartbeat(session, SHARED_ROW, timeoutMillis, received, Optional.empty(), into);
  }

  /**
   * A date, and a row of a connection's own, need the format of 0.3. Without a date, a heartbeat
   * counts from its commit.
   */
  public void writeHeartbeat(
      long session,
      long row,
      int timeoutMillis,
      long received,
      Optional<HeartbeatDate> date,
      TransactionBuilder into) {
    int dateBytes = date.isPresent() ? date.get().bytes() : 0;
    ByteBuffer value = ByteBuffer.allocate(Integer.BYTES + Long.BYTES + dateBytes);
    value.putInt(timeoutMillis).putLong(received);
    if (date.isPresent()) {
      date.get().encode(value);
    }
    into.add(new Mutation.SetVersionstampedValue(heartbeatKey(session, row), 0, value.array()));
  }

  /** Lets {@link #abortPeriods} abort the heartbeats that a loop has sent in this period. */
  public void dependOnPeriod(long server, long period, TransactionBuilder into) {
    into.dependOn(periodKey(server, period));
  }

  /**
   * Keeps them from committing after this transaction. If the periods are very many, it may also
   * abort whatever else that server has under way.
   */
  public void abortPeriods(long server, long from, long until, TransactionBuilder into) {
    if (until - from > MAX_PERIODS_ONE_BY_ONE) {
      Range all = new Range(periodKey(server, from), periodKey(server, until));
      into.add(new Mutation.ClearRange(all));
      return;
    }
    for (long period = from; period < until; period++) {
      into.add(new Mutation.Clear(periodKey(server, period)));
    }
  }

  /** Keeps an ended session in the index, so that an expirer comes back for its watches. */
  public void noteOnlyWatches(long session, TransactionBuilder into) {
    writeHeartbeat(session, ONLY_WATCHES, Long.MAX_VALUE, into);
  }

  public void forget(long session, TransactionBuilder into) {
    forget(session, SHARED_ROW, into);
  }

  public void forget(long session, long row, TransactionBuilder into) {
    into.add(new Mutation.Clear(heartbeatKey(session, row)));
  }

  /** Leaves the session only its shared row. One that a late heartbeat adds falls due in time. */
  public void forgetOwnRows(Heartbeat heartbeat, TransactionBuilder into) {
    for (Beat beat : heartbeat.beats) {
      if (beat.owner != SHARED_ROW) {
        forget(heartbeat.session, beat.owner, into);
      }
    }
  }

  /** An earlier connection's heartbeat does not matter, since that connection has been fenced. */
  public void dependOnHeartbeat(long session, long epoch, TransactionBuilder into) {
    into.dependOn(heartbeatKey(session));
    into.dependOn(heartbeatKey(session, epoch));
  }

  public void dependOnSlice(int slice, TransactionBuilder into) {
    into.dependOn(Range.startingWith(Keyspace.heartbeats(slice)));
  }

  /** The session's heartbeat, or none. */
  public RangeRead<List<Heartbeat>> heartbeat(long session) {
    return heartbeats(Range.startingWith(heartbeatKey(session)));
  }

  public RangeRead<List<Heartbeat>> slice(int slice) {
    return heartbeats(Range.startingWith(Keyspace.heartbeats(slice)));
  }

  public RangeRead<Membership> membership() {
    return new RangeRead<>(
        Keyspace.through(Keyspace.membership(AGES), TICK), RangeRead.ALL, this::membership);
  }

  /** Claims a slice. Of those who try from the same membership table, conflicts let one win. */
  public void claim(int slice, TransactionBuilder into) {
    Key claim = Keyspace.membership(CLAIM).append((byte) slice);
    into.dependOn(claim);
    into.add(new Mutation.SetVersionstampedValue(claim, 0, PRESENT));
  }

  public void tick(ServerMember member, ServerLoad load, TransactionBuilder into) {
    tick(member, load, OptionalLong.empty(), into);
  }

  /** The wall clock needs the format of 0.3. */
  public void tick(
      ServerMember member, ServerLoad load, OptionalLong wallMillis, TransactionBuilder into) {
    byte[] address = member.address().toString().getBytes(UTF_8);
    ByteBuffer value =
        ByteBuffer.allocate(
            ServerLoad.BYTES + (wallMillis.isPresent() ? Long.BYTES : 0) + address.length);
    load.encode(value, wallMillis.isPresent() ? HAS_WALL_CLOCK : 0);
    wallMillis.ifPresent(value::putLong);
    into.add(new Mutation.SetVersionstampedValue(tickKey(member), 0, value.put(address).array()));
  }

  public void forget(ServerMember member, TransactionBuilder into) {
    into.add(new Mutation.Clear(tickKey(member)));
  }

  /** Forgets a server that has fallen silent, and aborts the heartbeats that it has under way. */
  public void evict(ServerMember member, TransactionBuilder into) {
    forget(member, into);
    into.add(new Mutation.Clear(evictionKey(member.id())));
  }

  public void dependOnMembership(long server, TransactionBuilder into) {
    into.dependOn(evictionKey(server));
  }

  public void publish(List<Age> ages, TransactionBuilder into) {
    publish(Keyspace.membership(AGES), ages, into);
  }

  /** Publishes the ages of a slice's long sessions. The key is new in the format 0.3. */
  public void publish(int slice, List<Age> ages, TransactionBuilder into) {
    publish(Keyspace.agesOfSlice(slice), ages, into);
  }

  public RangeRead<Publication> published(int slice) {
    return new RangeRead<>(
        Range.startingWith(Keyspace.agesOfSlice(slice)),
        1,
        rows -> {
          if (rows.isEmpty()) {
            return Publication.NONE;
          }
          ByteBuffer value = ByteBuffer.wrap(rows.getFirst().value());
          return new Publication(versionstamps.get(value), ages(value));
        });
  }

  private static List<Age> ages(ByteBuffer value) {
    List<Age> ages = new ArrayList<>();
    while (value.hasRemaining()) {
      ages.add(new Age(value.getLong(), nanos(value.getInt()), nanos(value.getInt())));
    }
    return ages;
  }

  private static void publish(Key key, List<Age> ages, TransactionBuilder into) {
    ByteBuffer value = ByteBuffer.allocate(2 * Long.BYTES * ages.size());
    for (Age age : ages) {
      value.putLong(age.version()).putInt(millis(age.nanos())).putInt(millis(age.forgivenNanos()));
    }
    into.dependOn(key);
    into.add(new Mutation.SetVersionstampedValue(key, 0, value.array()));
  }

  private static int millis(long nanos) {
    return Math.clamp(NANOSECONDS.toMillis(nanos), 0, Integer.MAX_VALUE);
  }

  private static long nanos(int millis) {
    return MILLISECONDS.toNanos(millis);
  }

  private Membership membership(List<Row> rows) {
    long agesVersionstamp = 0;
    List<Age> ages = List.of();
    long[] claims = new long[SLICES];
    List<LastTick> ticks = new ArrayList<>();
    for (Row row : rows) {
      ByteBuffer value = ByteBuffer.wrap(row.value());
      long versionstamp = versionstamps.get(value);
      switch (Keyspace.item(row.key())) {
        case AGES -> {
          agesVersionstamp = versionstamp;
          ages = ages(value);
        }
        case CLAIM -> claims[row.key().bytes()[row.key().length() - 1]] = versionstamp;
        default -> {
          ServerLoad load = ServerLoad.decode(value);
          boolean hasWallClock = (value.get(value.position() - 1) & HAS_WALL_CLOCK) != 0;
          var wallMillis = hasWallClock ? OptionalLong.of(value.getLong()) : OptionalLong.empty();
          Address address = Address.parse(UTF_8.decode(value).toString());
          ticks.add(
              new LastTick(
                  new ServerMember(Keyspace.lastId(row.key()), address),
                  versionstamp,
                  load,
                  wallMillis));
        }
      }
    }
    return new Membership(agesVersionstamp, ages, claims, ticks);
  }

  private RangeRead<List<Heartbeat>> heartbeats(Range range) {
    return new RangeRead<>(range, RangeRead.ALL, this::decodeHeartbeats);
  }

  private List<Heartbeat> decodeHeartbeats(List<Row> rows) {
    List<Heartbeat> all = new ArrayList<>(rows.size());
    for (Row row : rows) {
      Heartbeat next = decodeHeartbeat(row);
      boolean isSame = !all.isEmpty() && all.getLast().session == next.session;
      all.add(isSame ? all.removeLast().with(next) : next);
    }
    return all;
  }

  private Heartbeat decodeHeartbeat(Row row) {
    ByteBuffer value = ByteBuffer.wrap(row.value());
    ByteBuffer ids = Keyspace.afterItem(row.key());
    long session = ids.getLong();
    long versionstamp = versionstamps.get(value);
    int timeoutMillis = value.getInt();
    long zxid = value.getLong();
    long owner = ids.hasRemaining() ? ids.getLong() : SHARED_ROW;
    long received = owner == ImportLock.State.LOADED_EPOCH ? 0 : zxid;
    HeartbeatDate date = value.hasRemaining() ? HeartbeatDate.decode(value) : null;
    var beat = new Beat(owner, versionstamp, Optional.ofNullable(date));
    return new Heartbeat(session, versionstamp, timeoutMillis, received, zxid, List.of(beat));
  }

  private static Key heartbeatKey(long session, long row) {
    return row == SHARED_ROW ? heartbeatKey(session) : Keyspace.withId(heartbeatKey(session), row);
  }

  public static Key heartbeatKey(long session) {
    return Keyspace.withId(SLICE_KEYS.get(Math.floorMod(session, SLICES)), session);
  }

  private static Key evictionKey(long server) {
    return Keyspace.turn("server " + Long.toHexString(server));
  }

  private static Key periodKey(long server, long period) {
    return Keyspace.withId(evictionKey(server), period);
  }

  private static Key tickKey(ServerMember member) {
    return Keyspace.withId(Keyspace.membership(TICK), member.id());
  }
}
