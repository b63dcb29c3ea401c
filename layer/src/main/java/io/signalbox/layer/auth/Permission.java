package io.signalbox.layer.auth;

/** What an entry of an ACL may allow, in the order of their bits. */
public enum Permission {
  READ,
  WRITE,
  /** To create the node's children. */
  CREATE,
  /** To delete the node's children. */
  DELETE,
  ADMIN;

  public boolean isIn(int bits) {
    return (bits & (1 << ordinal())) != 0;
  }
}
