package io.signalbox.store.protocol;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A node's log of sections, as its order log sees it. Both belong to the main loop. */
public interface OwnSections {
  /**
   * A section in the log.
   *
   * @param count it is durable once this process has synced so many
   */
  record Logged(Section section, long count) {}

  /**
   * What a node found of some sections when it started.
   *
   * @param isDamaged whether any that it had synced may be missing
   */
  record Recovered(List<Section> sections, boolean isDamaged) {}

  /** Finds only what has been logged lately. */
  Optional<Logged> find(SectionId id);

  /** How many of the sections that this process has logged are durable. */
  long syncedCount();

  /** Begins to sync them all now, since the entry of this round waits for that. */
  void syncFor(long round);

  /**
   * An early entry has lacked one, so the next bundles will wait to hear that theirs are synced.
   */
  void onLacking();

  /** Keeps the sections of all later entries, whatever the checkpoints cover. */
  void keepAfter(long round);

  /**
   * Calls back on the loop once no damage to the node's other files can stop it, so that an only
   * copy stays as it was found.
   */
  void whenChecked(Runnable done);

  /** Reads those of the sections that are on the disk, and calls back on the loop. */
  void recover(List<SectionId> ids, Consumer<Recovered> done);
}
