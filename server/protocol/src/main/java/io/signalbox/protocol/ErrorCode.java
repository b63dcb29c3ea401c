package io.signalbox.protocol;

/** ZooKeeper's error codes, as far as Signalbox uses them. */
public enum ErrorCode {
  OK(0),
  /** Also says that there is no room, since every client has a name for it. */
  SYSTEM_ERROR(-1),
  RUNTIME_INCONSISTENCY(-2),
  CONNECTION_LOSS(-4),
  MARSHALLING_ERROR(-5),
  UNIMPLEMENTED(-6),
  /**
   * A limit has refused it. Unlike a lost call it has surely had no effect, and clients retry it.
   */
  OPERATION_TIMEOUT(-7),
  BAD_ARGUMENTS(-8),
  NO_NODE(-101),
  NO_AUTH(-102),
  BAD_VERSION(-103),
  NO_CHILDREN_FOR_EPHEMERALS(-108),
  NODE_EXISTS(-110),
  NOT_EMPTY(-111),
  SESSION_EXPIRED(-112),
  INVALID_ACL(-114),
  AUTH_FAILED(-115),
  NO_WATCHER(-121),
  RECONFIG_DISABLED(-123),
  /** ZooKeeper's SESSIONCLOSEDREQUIRESASLAUTH. Only the connection is closed, there as here. */
  LOGIN_REQUIRED(-124),
  /** Only for a hard quota: some clients from before ZooKeeper 3.7 stop for good at it. */
  QUOTA_EXCEEDED(-125);

  private final int code;

  ErrorCode(int code) {
    this.code = code;
  }

  /** The number on the wire. */
  public int code() {
    return code;
  }

  /**
   * The nearest for a library that knows only the errors of ZooKeeper 3.4. The two that answer only
   * newer requests stay, since a library that makes those knows them. Each new error must be
   * listed.
   */
  public ErrorCode older() {
    return switch (this) {
      case LOGIN_REQUIRED -> NO_AUTH;
      case QUOTA_EXCEEDED -> SYSTEM_ERROR;
      case NO_WATCHER, RECONFIG_DISABLED -> this;
      case OK,
          SYSTEM_ERROR,
          RUNTIME_INCONSISTENCY,
          CONNECTION_LOSS,
          MARSHALLING_ERROR,
          UNIMPLEMENTED,
          OPERATION_TIMEOUT,
          BAD_ARGUMENTS,
          NO_NODE,
          NO_AUTH,
          BAD_VERSION,
          NO_CHILDREN_FOR_EPHEMERALS,
          NODE_EXISTS,
          NOT_EMPTY,
          SESSION_EXPIRED,
          INVALID_ACL,
          AUTH_FAILED ->
          this;
    };
  }

  public static ErrorCode ofCode(int code) {
    for (ErrorCode error : values()) {
      if (error.code == code) {
        return error;
      }
    }
    throw new IllegalArgumentException("no error has the code " + code);
  }
}
