package io.signalbox.history.check;

import java.util.Locale;

/** The ten promises, what follows from them, and ACLs. Each says what exercises it. */
public enum Promise {
  DURABLE("writes acknowledged before a node fault"),
  ATOMIC("multis refused or left unanswered"),
  ORDERED("replies to pipelined requests, and events"),
  EVENT_FIRST("events followed by a reply"),
  RESUMABLE("events for watches carried over a reconnect"),
  NO_EARLY_EXPIRY("sessions resumed or expired"),
  PROMPT_CLEANUP("ephemerals of silent sessions seen gone in time"),
  FINAL("attempts by expired sessions"),
  SEQUENTIAL("sequential names"),
  FRESH("reads sent during a node fault"),
  LOCK_EXCLUSION("locks that changed hands"),
  RECOVERY("clients served after the faults"),
  SERVICE("requests answered in a run with faults"),
  ACCESS("requests that an ACL had to refuse");

  private final String cases;

  Promise(String cases) {
    this.cases = cases;
  }

  /** What has to happen in a run for the promise to be put to the test. */
  public String cases() {
    return cases;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
