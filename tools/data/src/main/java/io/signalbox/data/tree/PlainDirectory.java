package io.signalbox.data.tree;

import io.signalbox.data.item.Item;
import io.signalbox.data.tree.TreeSource.ChildrenOf;
import io.signalbox.data.tree.TreeSource.Found;
import io.signalbox.data.tree.TreeSource.Names;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.SequentialName;
import java.util.BitSet;
import java.util.List;

/**
 * Tells whether a directory has never given out a sequential name: it has all the children that it
 * has counted, and none has a number below its counter, but by chance. Its copy needs no counter in
 * advance, and so skips no names while its children come.
 */
public final class PlainDirectory {
  /** A smaller one mostly comes in one transaction, and otherwise skips few names. */
  private static final int MIN_CHILDREN = 100;

  /** All that ten digits can be. */
  private static final double NUMBERS = 1e10;

  /** So many times as many ids as are likely may end in a low number, and so many more. */
  private static final int LEEWAY = 3;

  private final long counter;
  private long children;
  private boolean hasJobs;

  /**
   * Ids end in over ten digits. These count them, by whether the last ten are below the counter.
   */
  private long lowIds;

  private long highIds;
  private final BitSet lowLengths = new BitSet(0);
  private final BitSet highLengths = new BitSet(0);

  public PlainDirectory(long counter) {
    this.counter = counter;
  }

  /** The node with the counter that its copy must have from the start. */
  public static Item.Node toCopy(TreeSource source, Found found) {
    return isPlain(source, found) ? found.node().withChildrenCreated(0) : found.withCounter();
  }

  /** Takes the path of a child. */
  public void add(String child) {
    children++;
    if (!Paths.looksNumbered(child)) {
      return;
    }
    boolean isLow = SequentialName.isBelow(child, counter);
    if (!Character.isDigit(child.charAt(child.length() - Paths.SUFFIX_DIGITS - 1))) {
      hasJobs |= isLow;
    } else if (isLow) {
      lowIds++;
      lowLengths.set(child.length());
    } else {
      highIds++;
      highLengths.set(child.length());
    }
  }

  /** Ask once it has every child. */
  public boolean isPlain() {
    return !hasJobs
        && children == counter
        && children >= MIN_CHILDREN
        && lowIds <= LEEWAY * (1 + highIds * (counter / NUMBERS))
        && lowLengths.stream().allMatch(highLengths::get);
  }

  private static boolean isPlain(TreeSource source, Found found) {
    long counter = found.nextName();
    if (counter < MIN_CHILDREN || counter != found.node().children()) {
      return false;
    }
    String path = found.node().path();
    PlainDirectory directory = new PlainDirectory(counter);
    for (String after = ""; ; ) {
      var answer = source.await(source.ask(List.of(new ChildrenOf(path, after)))).getFirst();
      if (!(answer instanceof Names page)) {
        return false;
      }
      page.names().forEach(it -> directory.add(Paths.child(path, it)));
      if (directory.hasJobs || !page.hasMore()) {
        return directory.isPlain();
      }
      after = page.names().getLast();
    }
  }
}
