package io.signalbox.runtime;

import java.util.Optional;

/**
 * A version of Signalbox, and the formats that it can work in.
 *
 * <p>A <i>format</i> is all that nodes send to each other or store. Each minor version has one,
 * which is named after it: the format 0.2 has the number 2, and 1.0 will have 100. A cluster uses
 * one format at a time, and only an operator raises it. A release reads whatever any of its formats
 * allows, and writes only what the cluster's format does. So it can work beside the release before
 * it, and be replaced by that one again.
 *
 * <p>Data in a format before its oldest is <i>migrated</i>: once no older node runs, it is raised
 * to that oldest format, and its rows stay as they are.
 *
 * <p>Releases send this record to each other, so its components never change.
 */
public record Release(String version, int oldestFormat, int newestFormat) {
  /** What this format added may be written only where it, or a later one, is in use. */
  public static final int FORMAT_0_6 = 6;

  /** CONTRIBUTING.md says how to change a format. */
  public static final Release CURRENT = new Release("0.6.1", 5, 6);

  private static final int MINORS_PER_MAJOR = 100;

  /** A format's name, such as "0.2". */
  public static String nameOf(int format) {
    return format / MINORS_PER_MAJOR + "." + format % MINORS_PER_MAJOR;
  }

  public boolean supports(int format) {
    return oldestFormat <= format && format <= newestFormat;
  }

  /**
   * Why this release must not touch something that is in the format, and what to do about it.
   *
   * @param subject such as "this disk"
   */
  public Optional<String> objectionTo(String subject, int format) {
    if (supports(format)) {
      return Optional.empty();
    }
    String advice =
        format > newestFormat ? "run Signalbox " + nameOf(format) + " instead" : migrationAdvice();
    return Optional.of(
        "%s is in the format of Signalbox %s, which %s cannot use: %s"
            .formatted(subject, nameOf(format), this, advice));
  }

  /**
   * Throws the {@linkplain #objectionTo objection} as a {@link FormatMismatch}, if there is one.
   */
  public void require(String subject, int format) {
    Optional<String> objection = objectionTo(subject, format);
    if (objection.isPresent()) {
      throw new FormatMismatch(objection.get());
    }
  }

  /**
   * For data that cannot be migrated yet.
   *
   * @param obstacle says which older node runs
   */
  public FormatMismatch refusalToMigrate(String subject, int format, String obstacle) {
    return new FormatMismatch(
        "%s is in the format of Signalbox %s, which %s cannot raise while %s: %s"
            .formatted(subject, nameOf(format), this, obstacle, migrationAdvice()));
  }

  private String migrationAdvice() {
    return "stop every older store node and server, and then start them as %s, or first upgrade to %s and confirm that"
        .formatted(version, nameOf(oldestFormat));
  }

  /** Such as "0.2" or "0.2 to 0.3". */
  public String formats() {
    return nameOf(oldestFormat)
        + (oldestFormat == newestFormat ? "" : " to " + nameOf(newestFormat));
  }

  @Override
  public String toString() {
    return "Signalbox " + version;
  }
}
