package io.signalbox.store.protocol;

/**
 * Calls that came in one frame and are answered together.
 *
 * @param cost what answering them settles: see {@link Caller#answer}
 */
public record Ticket(Caller caller, long[] ids, int cost) {
  /** Gives every call the same answer, one that carries nothing. */
  public void answerAll(byte answer) {
    Writer out = Calls.answers(ids.length * (Long.BYTES + 1));
    for (long id : ids) {
      out.putLong(id).putByte(answer);
    }
    caller.answer(out.finish(), cost);
  }
}
