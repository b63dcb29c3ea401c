package io.signalbox.server.standby;

/** Why a promotion must not go ahead, however often it tried, in words for the operator. */
final class Refusal extends Exception {
  private static final long serialVersionUID = 1;

  Refusal(String reason) {
    super(reason);
  }
}
