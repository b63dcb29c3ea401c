package io.signalbox.server.schema.nodes;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.server.schema.keys.Hashes;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.TransactionBuilder;

/**
 * Keeps transactions that do not see each other from passing a hard limit together, by conflicts
 * alone: nothing is stored (journal/bugs/capacity/bug-concurrent-writers-passed-a-hard-quota.md).
 *
 * <p>The last quarter of the limit is cut into <i>shares</i>. A transaction that finds that quarter
 * free takes a turn at as many shares as its growth needs, from a random one on. So all who overlap
 * add a quarter at most, and they seldom meet. Any other transaction claims all the room, and
 * conflicts with every claim.
 *
 * @param name of what is limited
 * @param used at the transaction's read version
 */
public record RoomClaim(String name, long limit, long used, long growth) {
  private static final int MAX_SHARES = 16_384;
  private static final int MAX_SHARES_OF_A_CLAIM = 32;

  /** Tells whether it has claimed all the room. Transactions should differ in their seeds. */
  public boolean make(long seed, TransactionBuilder into) {
    String prefix = "room " + Long.toHexString(Hashes.of(name)) + " ";
    Key anyClaim = Keyspace.turn(prefix + "any");
    Key wholeClaim = Keyspace.turn(prefix + "all");
    long quarter = limit / 4;
    long shares = Math.min(quarter, MAX_SHARES);
    long needed = shares == 0 ? Long.MAX_VALUE : Math.ceilDiv(growth, quarter / shares);
    into.add(new Mutation.Clear(anyClaim));
    if (used > limit - quarter || needed > Math.min(shares, MAX_SHARES_OF_A_CLAIM)) {
      into.dependOn(anyClaim);
      into.add(new Mutation.Clear(wholeClaim));
      return true;
    }
    into.dependOn(wholeClaim);
    long first = Math.floorMod(Hashes.mix(seed), shares);
    for (long share = first; share < first + needed; share++) {
      into.takeTurn(Keyspace.turn(prefix + share % shares));
    }
    return false;
  }
}
