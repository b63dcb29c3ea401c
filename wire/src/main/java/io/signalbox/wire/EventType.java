package io.signalbox.wire;

/** What a watch event reports. */
public enum EventType {
  CREATED,
  DELETED,
  DATA_CHANGED,
  CHILDREN_CHANGED;

  /** The number on the wire. */
  public int code() {
    return ordinal() + 1;
  }

  public static EventType ofCode(int code) {
    return values()[code - 1];
  }
}
