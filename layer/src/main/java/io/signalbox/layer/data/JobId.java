package io.signalbox.layer.data;

/**
 * Names one batch of a session's writes, however often it is attempted.
 *
 * @param sequence counts the jobs of one epoch, from one
 */
public record JobId(long session, long epoch, long sequence) {}
