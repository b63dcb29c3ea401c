package io.signalbox.server.limits;

import static java.util.Objects.requireNonNull;

import io.signalbox.runtime.Loop;
import io.signalbox.server.config.ServerTuning;
import io.signalbox.server.limits.SizeQueues.SizeClass;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.WeighedResult;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the work that one loop's clients have under way, so that a small request never waits for a
 * large one, and heartbeats and events find the loop and its links free.
 *
 * <p>Pipelines are not queued but shortened: the more is under way, the fewer calls a session may
 * have served together. A request that is large by itself waits for its turn in the whole server.
 */
public final class ClientWork {
  /** Smaller replies are queued without asking for room. */
  private static final long MIN_GRANTED_BYTES = 32 * 1024;

  /** A batch of one call is large past this weight. */
  private static final long MAX_SMALL_WRITE_BYTES = 32 * 1024;

  /** How long a large write may keep its turn after its connection has closed. */
  private static final Duration MAX_ORPHANED_TURN = Duration.ofSeconds(2);

  /** Each is room for eight of the deepest pipelines. */
  private static final int READ_POOL_CALLS = 4096;

  private static final long WRITE_POOL_BYTES = 16 << 20;

  /** A session may take this fraction of what is free, and at least a few calls. */
  private static final int POOL_DIVISOR = 8;

  private static final int MIN_READ_CALLS = 4;
  private static final long MIN_WRITE_BYTES = 16 * 1024;

  /**
   * A read that is made for a client.
   *
   * @param question is equal only for reads whose large replies are one object, or is null
   * @param look may run on another loop, so it may use only what is immutable
   * @param replyBytes of what is then queued for the client, all of which must be
   */
  public record Read<T>(
      @Nullable Object question,
      int calls,
      Function<ReadView, T> look,
      ToLongFunction<T> replyBytes) {}

  private final Loop loop;
  private final BufferBudget buffers;
  private final ServerLimits server;
  private final ServerTuning tuning;
  private int readCalls;
  private long writeBytes;

  public ClientWork(StoreContext context, BufferBudget buffers, ServerLimits server) {
    this.loop = context.loop();
    this.tuning = context.settings().tuning();
    this.buffers = buffers;
    this.server = server;
  }

  static SizeQueues queuesForLargeWrites(Loop loop, Backpressure backpressure) {
    return new SizeQueues(
        loop,
        backpressure,
        List.of(
            new SizeClass(256 * 1024, 128),
            new SizeClass(2 << 20, 8),
            new SizeClass(Long.MAX_VALUE, 1)));
  }

  /** How many reads a session may have served together now. */
  public int maxReadCalls() {
    return Math.max(MIN_READ_CALLS, (READ_POOL_CALLS - readCalls) / POOL_DIVISOR);
  }

  /** What a batch of several writes may weigh now. */
  public long maxWriteBytes() {
    return Math.max(MIN_WRITE_BYTES, (WRITE_POOL_BYTES - writeBytes) / POOL_DIVISOR);
  }

  /**
   * Tries a read on this loop, and has it done again by the {@link BulkReader} if it is too heavy
   * or there is no room for its replies. Then its version is a later one.
   *
   * @param reader runs a look on this loop, and gives its result unless the connection has closed
   * @param done gets a result that is overweight only if the read is too large for this server
   */
  public <T> void read(
      ClientAccount account,
      Read<T> read,
      BiConsumer<Function<ReadView, WeighedResult<T>>, Consumer<WeighedResult<T>>> reader,
      Consumer<WeighedResult<T>> done) {
    int calls = read.calls > MIN_READ_CALLS ? read.calls : 0;
    readCalls += calls;
    Runnable finish = calls == 0 ? () -> {} : claim(account, () -> readCalls -= calls);
    long allowance = tuning.lightReadBytes() + (read.calls - 1L) * tuning.usualNodeBytes();
    reader.accept(
        view -> view.weigh(allowance, read.look),
        seen -> {
          finish.run();
          long bytes = grantedBytes(read, seen);
          if (seen.isOverweight() || (bytes > 0 && !buffers.hasRoomForReply(bytes))) {
            new BulkRead<>(account, read, done).start(seen.bytes());
          } else {
            account.reserve(bytes);
            done.accept(seen);
          }
        });
  }

  /**
   * Starts a batch of writes, inside this call unless it is one large request.
   *
   * @param start is given a task to run when the batch is over
   */
  public void write(ClientAccount account, int calls, long weightBytes, Consumer<Runnable> start) {
    if (weightBytes <= MIN_WRITE_BYTES) {
      start.accept(() -> {});
    } else if (calls > 1 || weightBytes <= MAX_SMALL_WRITE_BYTES) {
      writeBytes += weightBytes;
      start.accept(claim(account, () -> writeBytes -= weightBytes));
    } else {
      new LargeWrite(account, start).join(weightBytes);
    }
  }

  private static <T> long grantedBytes(Read<T> read, WeighedResult<T> seen) {
    long bytes = seen.isOverweight() ? 0 : read.replyBytes.applyAsLong(seen.result());
    return bytes < MIN_GRANTED_BYTES ? 0 : bytes;
  }

  /** Returns a task that runs the given one, unless the connection's closing has done that. */
  private static Runnable claim(ClientAccount account, Runnable release) {
    account.addClaim(release);
    return () -> {
      if (account.dropClaim(release)) {
        release.run();
      }
    };
  }

  private final class BulkRead<T> {
    private final ClientAccount account;
    private final Read<T> read;
    private final Consumer<WeighedResult<T>> done;
    private @Nullable Runnable finish;

    BulkRead(ClientAccount account, Read<T> read, Consumer<WeighedResult<T>> done) {
      this.account = account;
      this.read = read;
      this.done = done;
    }

    void start(long weightBytes) {
      Runnable endTurn =
          server
              .bulkReader()
              .read(read.question, weightBytes, read.look, seen -> loop.execute(() -> take(seen)));
      finish =
          claim(
              account,
              () -> {
                buffers.stopWaiting(this);
                endTurn.run();
              });
    }

    private void take(WeighedResult<T> seen) {
      if (account.isClosed()) {
        return;
      }
      long bytes = grantedBytes(read, seen);
      buffers.whenRoomForReply(
          this,
          bytes,
          () -> {
            requireNonNull(finish).run();
            account.reserve(bytes);
            done.accept(seen);
          });
    }
  }

  /** Its turn is taken and ended on the queues' loop, and the batch is started on this one. */
  private final class LargeWrite implements SizeQueues.Turn {
    private final SizeQueues queues = server.largeWrites();
    private final ClientAccount account;
    private final Consumer<Runnable> start;
    private final Runnable giveUp = this::leave;

    /** Null unless it is having its turn. */
    private @Nullable Runnable endTurn;

    LargeWrite(ClientAccount account, Consumer<Runnable> start) {
      this.account = account;
      this.start = start;
    }

    void join(long weightBytes) {
      queues.loop().execute(() -> queues.join(weightBytes, this));
      account.addClaim(giveUp);
    }

    @Override
    public void begin(long maxBytes, Runnable end) {
      loop.execute(() -> run(end));
    }

    private void leave() {
      queues.loop().execute(() -> queues.leave(this));
    }

    private void run(Runnable end) {
      endTurn = end;
      account.dropClaim(giveUp);
      if (account.isClosed()) {
        finish();
      } else {
        // A batch goes on without its client, and may then end without a word.
        Runnable finishSoon = () -> loop.schedule(MAX_ORPHANED_TURN, this::finish);
        account.addClaim(finishSoon);
        start.accept(
            () -> {
              account.dropClaim(finishSoon);
              finish();
            });
      }
    }

    private void finish() {
      if (endTurn != null) {
        queues.loop().execute(endTurn);
        endTurn = null;
      }
    }
  }
}
