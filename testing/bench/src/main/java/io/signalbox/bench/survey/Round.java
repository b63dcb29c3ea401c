package io.signalbox.bench.survey;

/** A closed loop: each client begins a round as soon as its last one is answered. */
interface Round extends Load {
  /** Gives the number of operations. A client's rounds are counted from zero. */
  int run(Client client, int round) throws Exception;

  @Override
  default void drive(Client client, long endNanos, Answers answers) throws Exception {
    for (long now = System.nanoTime(); now - endNanos < 0; now = System.nanoTime()) {
      answers.add(run(client, client.nextRound()), now);
    }
  }
}
