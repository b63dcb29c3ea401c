package io.signalbox.protocol;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongBinaryOperator;
import org.apache.jute.Record;

/**
 * The answer to a request, less its header. A write's answer is decided before its zxid is known,
 * so it remembers where its Stats lie, and can have their zxids filled in afterwards.
 */
public record Reply(ErrorCode error, byte[] body, int[] statOffsets) {
  private static final int[] NO_STATS = {};
  private static final int[] ONLY_A_STAT = {0};
  public static final int STAT_BYTES = 68;

  /** Where czxid, mzxid and pzxid lie in a Stat. */
  private static final int[] ZXID_OFFSETS = {0, 8, 60};

  private static final int VERSION_OFFSET = 32;

  private static final int STEP_HEADER_BYTES = 9;

  public static final Reply EMPTY = refusal(ErrorCode.OK);

  public static Reply refusal(ErrorCode error) {
    return new Reply(error, new byte[0], NO_STATS);
  }

  /** A response that has no Stat. */
  public static Reply of(Record response) {
    return of(Jute.bytes(response));
  }

  public static Reply of(byte[] body) {
    return new Reply(ErrorCode.OK, body, NO_STATS);
  }

  /** A response that ends with a Stat, as all do that have one. */
  public static Reply withStat(Record response) {
    return withStat(Jute.bytes(response));
  }

  public static Reply withStat(byte[] body) {
    int offset = body.length - STAT_BYTES;
    return new Reply(ErrorCode.OK, body, offset == 0 ? ONLY_A_STAT : new int[] {offset});
  }

  /**
   * The answer to a multi whose steps all succeeded, or {@linkplain Request.Step#tolerates may seem
   * to}.
   */
  public static Reply ofMulti(List<Request.Step> steps, List<Reply> results) {
    int bodyBytes = 0;
    for (Reply result : results) {
      bodyBytes += result.body.length;
    }
    ByteBuffer body = ByteBuffer.allocate((steps.size() + 1) * STEP_HEADER_BYTES + bodyBytes);
    int[] offsets = new int[steps.size()];
    int stats = 0;
    for (int i = 0; i < steps.size(); i++) {
      putStepHeader(body, steps.get(i).opCode(), results.get(i).error);
      for (int offset : results.get(i).statOffsets) {
        offsets[stats++] = body.position() + offset;
      }
      body.put(results.get(i).body);
    }
    return new Reply(ErrorCode.OK, endMulti(body), Arrays.copyOf(offsets, stats));
  }

  /** The answer to a read-only multi. Its zxids are all known, so it keeps no offsets. */
  public static Reply ofMultiRead(Request.MultiRead request, List<Reply> results) {
    List<Request.Read> steps = request.steps();
    int failureBytes = request.isKeepers() ? 0 : Integer.BYTES;
    int bodyBytes =
        results.stream()
            .mapToInt(result -> result.isOk() ? result.body.length : failureBytes)
            .sum();
    ByteBuffer body = ByteBuffer.allocate((steps.size() + 1) * STEP_HEADER_BYTES + bodyBytes);
    for (int i = 0; i < steps.size(); i++) {
      Reply result = results.get(i);
      if (result.isOk() || request.isKeepers()) {
        putStepHeader(body, typeOf(steps.get(i)), result.error).put(result.body);
      } else {
        putFailedStep(body, result.error);
      }
    }
    return new Reply(ErrorCode.OK, endMulti(body), NO_STATS);
  }

  private static int typeOf(Request.Read step) {
    return switch (step) {
      case Request.Exists _ -> OpCode.EXISTS;
      case Request.GetData _ -> OpCode.GET_DATA;
      case Request.GetChildren get when !get.withStat() -> OpCode.GET_CHILDREN;
      case Request.FilteredList list when list.hasDetails() -> OpCode.LIST_WITH_STATS_AND_DATA;
      case Request.ListRecursive _ -> OpCode.LIST_RECURSIVE;
      default -> OpCode.GET_CHILDREN2;
    };
  }

  /** The answer to a multi that failed. Its header says OK: the errors are in the body. */
  public static Reply ofFailedMulti(int steps, int failedStep, ErrorCode error) {
    ByteBuffer body = ByteBuffer.allocate((steps + 1) * STEP_HEADER_BYTES + steps * Integer.BYTES);
    for (int i = 0; i < steps; i++) {
      ErrorCode result =
          i < failedStep ? ErrorCode.OK : i == failedStep ? error : ErrorCode.RUNTIME_INCONSISTENCY;
      putFailedStep(body, result);
    }
    return new Reply(ErrorCode.OK, endMulti(body), NO_STATS);
  }

  private static void putFailedStep(ByteBuffer body, ErrorCode error) {
    putStepHeader(body, OpCode.ERROR, error).putInt(error.code());
  }

  /** The byte between the two numbers says that this is not the end. */
  private static ByteBuffer putStepHeader(ByteBuffer body, int type, ErrorCode error) {
    return body.putInt(type).put((byte) 0).putInt(error.code());
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each caller allocates the buffer to fit.
  private static byte[] endMulti(ByteBuffer body) {
    return body.putInt(OpCode.ERROR).put((byte) 1).putInt(-1).array();
  }

  public boolean isOk() {
    return error == ErrorCode.OK;
  }

  /** Whether this answer to a multi has an error for every step, or has no step. */
  public boolean isFailedMulti() {
    return !isOk() || ByteBuffer.wrap(body).getInt() == OpCode.ERROR;
  }

  /** Whether the request got this error, or one of its steps did if it is a multi. */
  public boolean refuses(Request request, ErrorCode with) {
    if (!(request instanceof Request.Multi) || !isOk() || !isFailedMulti()) {
      return error == with;
    }
    ByteBuffer steps = ByteBuffer.wrap(body);
    while (steps.remaining() > STEP_HEADER_BYTES) {
      if (steps.position(steps.position() + STEP_HEADER_BYTES).getInt() == with.code()) {
        return true;
      }
    }
    return false;
  }

  /**
   * This answer to a multi that failed, with its steps' {@linkplain ErrorCode#older older} errors.
   */
  public Reply withOlderErrors() {
    ByteBuffer steps = ByteBuffer.allocate(body.length);
    while (steps.remaining() > STEP_HEADER_BYTES) {
      int code = ByteBuffer.wrap(body).getInt(steps.position() + STEP_HEADER_BYTES);
      putFailedStep(steps, ErrorCode.ofCode(code).older());
    }
    return new Reply(error, endMulti(steps), NO_STATS);
  }

  /** As its client sees it: without the refusals that the request tolerates. */
  public Reply shownFor(Request request) {
    if (!isOk()) {
      return request instanceof Request.Step step && step.tolerates(error)
          ? headedBy(ErrorCode.OK)
          : this;
    }
    if (!(request instanceof Request.Multi multi) || !multi.hasKeepersStep() || isFailedMulti()) {
      return this;
    }
    byte[] shown = body.clone();
    for (StepResult step : StepResult.allIn(this)) {
      Bytes.putInt(shown, step.bodyOffset() - Integer.BYTES, ErrorCode.OK.code());
    }
    return new Reply(error, shown, statOffsets);
  }

  /** The same body, with this error in its header. */
  public Reply headedBy(ErrorCode header) {
    return new Reply(header, body, statOffsets);
  }

  /** The czxid in the Stat with this index. */
  public long czxid(int stat) {
    return Bytes.getLong(body, statOffsets[stat]);
  }

  /** Replaces each zxid of each Stat, in place, by a function of it and the operand. */
  public void resolveZxids(LongBinaryOperator function, long operand) {
    for (int offset : statOffsets) {
      for (int field : ZXID_OFFSETS) {
        Bytes.putLong(
            body,
            offset + field,
            function.applyAsLong(Bytes.getLong(body, offset + field), operand));
      }
    }
  }

  /** Raises, in place, the version in the Stat with this index. */
  public void raiseVersion(int stat, int by) {
    int at = statOffsets[stat] + VERSION_OFFSET;
    Bytes.putInt(body, at, Bytes.getInt(body, at) + by);
  }

  /** How much {@link #writeTo} writes. */
  public int writtenBytes() {
    return (3 + statOffsets.length) * Integer.BYTES + body.length;
  }

  /** Writes all of this reply, for another server and not for a client. */
  public void writeTo(ByteBuffer out) {
    out.putInt(error.code()).putInt(body.length).putInt(statOffsets.length).put(body);
    for (int offset : statOffsets) {
      out.putInt(offset);
    }
  }

  /** Reads what {@link #writeTo} wrote, or throws {@link BufferUnderflowException}. */
  public static Reply readFrom(ByteBuffer in) {
    ErrorCode error = ErrorCode.ofCode(in.getInt());
    int bodyBytes = in.getInt();
    int stats = in.getInt();
    if (bodyBytes < 0 || stats < 0 || bodyBytes + (long) stats * Integer.BYTES > in.remaining()) {
      throw new BufferUnderflowException();
    }
    Reply reply = new Reply(error, new byte[bodyBytes], new int[stats]);
    in.get(reply.body);
    Arrays.setAll(reply.statOffsets, _ -> in.getInt());
    return reply;
  }
}
