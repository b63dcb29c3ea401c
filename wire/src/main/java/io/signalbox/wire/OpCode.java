package io.signalbox.wire;

/** The numbers by which ZooKeeper's protocol names its requests. */
public final class OpCode {
  public static final int CREATE = 1;
  public static final int DELETE = 2;
  public static final int EXISTS = 3;
  public static final int GET_DATA = 4;
  public static final int SET_DATA = 5;
  public static final int GET_ACL = 6;
  public static final int SET_ACL = 7;
  public static final int GET_CHILDREN = 8;
  public static final int SYNC = 9;
  public static final int PING = 11;
  public static final int GET_CHILDREN2 = 12;
  public static final int CHECK = 13;
  public static final int MULTI = 14;
  public static final int CREATE2 = 15;
  public static final int CREATE_CONTAINER = 19;
  public static final int CREATE_TTL = 21;
  public static final int AUTH = 100;
  public static final int SET_WATCHES = 101;
  public static final int SASL = 102;
  public static final int WHO_AM_I = 107;
  public static final int CLOSE_SESSION = -11;

  /** The type of each result of a failed multi, and of the header that ends any multi. */
  public static final int ERROR = -1;

  private OpCode() {}

  /**
   * Whether ZooKeeper serves this request and Signalbox does not: reconfig, checking and removing
   * watches, containers, TTLs and the read-only multi (16 to 22), and getEphemerals to whoAmI (103
   * to 107). Refusing one must not cost the connection, because Curator removes its watches just
   * before it closes its session, and a lost close leaves its locks held until they expire.
   */
  static boolean isUnserved(int opCode) {
    return (opCode >= 16 && opCode <= 22) || (opCode >= 103 && opCode <= 107);
  }
}
