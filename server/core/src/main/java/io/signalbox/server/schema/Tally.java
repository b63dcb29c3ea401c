package io.signalbox.server.schema;

/**
 * What a connection knew of its client's watches, which tells the next one how long a list to
 * expect. It is of use only if the client comes back with the same zxid.
 *
 * @param isFinal the connection had ended, and so fired no watch afterwards
 * @param answeredZxid that of the last reply
 * @param held how many watches had not fired
 * @param mostChars the length of their paths, and of those whose events no reply had followed
 */
public record Tally(long epoch, boolean isFinal, long answeredZxid, int held, long mostChars) {}
