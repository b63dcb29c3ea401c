package io.signalbox.server.serve;

/** What a {@link Connection} needs of its {@link Session}. */
public interface CallHandler {
  /** Takes the next step, if one is due and may begin, given that the connection is serving. */
  void advance();

  /** Whether events through the version are waiting for this server. */
  boolean delaysEventsThrough(long version);

  long undeliveredBytes();

  /** Whether its client may yet list a watch of an earlier connection, and events wait for that. */
  boolean awaitsList();

  /** The connection has gained credentials. */
  void noteCredentials();

  /** One that shows this connection attached, and every write that it has answered. */
  long version();
}
