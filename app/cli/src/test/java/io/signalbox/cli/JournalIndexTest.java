package io.signalbox.cli;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Writes the journal's index from the head of each entry, and checks that it matches. */
class JournalIndexTest {
  private static final String REWRITE =
      "bin/test -pl app/cli -am -Dtest=JournalIndexTest -Dreference.rewrite";

  private static final Path JOURNAL = Path.of("../../journal");

  /** The output of runs, whose pages are not entries. */
  private static final Path RESULTS = JOURNAL.resolve("measurements/results");

  private static final List<String> FRONT_PAGES =
      List.of("README.md", "read-first.md", "index.md", "history.md", "words.md");

  private static final List<Area> AREAS =
      List.of(
          new Area("architecture", "The goals, the store contract, the keys and the modules"),
          new Area("store", "Raft, replication, disks and FoundationDB"),
          new Area("requests", "The read and write paths, contention and their speed"),
          new Area("sessions", "Handshakes, heartbeats, expiry, ephemerals and locks"),
          new Area("watches", "Subscriptions, events and catching up after a reconnect"),
          new Area("clients", "The wire protocol and the client libraries"),
          new Area("capacity", "Overload, memory, quotas and a full store"),
          new Area("security", "ACLs, authentication, TLS and the audit log"),
          new Area("recovery", "Backup, restore, the archive and the standby"),
          new Area("migration", "Import, export and planned moves"),
          new Area("operations", "Installing, upgrading, monitoring and the commands"),
          new Area("testing", "The simulator, the checkers and the benchmark"));

  private static final Pattern HEAD =
      Pattern.compile("# (.+)\\n\\n(\\d{4}-\\d\\d-\\d\\d) · ((?:current|replaced).*)");

  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^):#]*)(?=[#)])");

  private static final String INDEX =
      """
      # Index of the journal

      <!-- A test writes this page: %s -->

      Each folder's entries are listed oldest first. An entry is current unless its line says otherwise.
      If you are new here, begin with [the twenty to read first](read-first.md).

      | Area | What it covers | Decisions | Bugs |
      |---|---|---|---|
      %s
      The [measurements](#measurements) and the [experiments](#experiments) are not divided by area.
      %s\
      """;

  private record Area(String name, String covers) {}

  private record Entry(Path file, String title, String date, String status) {}

  @Test
  void theIndexIsCurrent() throws IOException {
    StringBuilder areas = new StringBuilder();
    for (Area area : AREAS) {
      areas.append(
          "| %s | %s | %s | %s |\n"
              .formatted(
                  area.name(),
                  area.covers(),
                  count("decisions/" + area.name()),
                  count("bugs/" + area.name())));
    }
    StringBuilder sections = new StringBuilder();
    for (String folder : folders()) {
      sections.append(section(folder));
    }

    GeneratedPage.check(
        JOURNAL.resolve("index.md"), INDEX.formatted(REWRITE, areas, sections), REWRITE);
  }

  @Test
  void everyEntryIsInAFolderThatTheIndexLists() throws IOException {
    List<Path> folders = folders().stream().map(JOURNAL::resolve).toList();
    List<Path> frontPages = FRONT_PAGES.stream().map(JOURNAL::resolve).toList();

    try (Stream<Path> files = Files.walk(JOURNAL)) {
      assertThat(files.filter(JournalIndexTest::isPage))
          .filteredOn(page -> !frontPages.contains(page) && !page.startsWith(RESULTS))
          .isNotEmpty()
          .filteredOn(page -> !folders.contains(page.getParent()))
          .as("CONTRIBUTING.md says where an entry goes")
          .isEmpty();
    }
  }

  /** The folder {@code bugs} itself has the lists that span all areas. */
  private static List<String> folders() {
    List<String> folders = new ArrayList<>();
    AREAS.forEach(area -> folders.add("decisions/" + area.name()));
    folders.add("bugs");
    AREAS.forEach(area -> folders.add("bugs/" + area.name()));
    folders.addAll(List.of("measurements", "experiments"));
    return folders;
  }

  private static String count(String folder) throws IOException {
    int count = entries(folder).size();
    return count == 0 ? "" : "[%d](#%s)".formatted(count, folder.replace('/', '-'));
  }

  private static String section(String folder) throws IOException {
    String lines = entries(folder).stream().map(JournalIndexTest::line).collect(joining());
    String heading =
        folder.substring(0, 1).toUpperCase(Locale.ROOT) + folder.substring(1).replace("/", ": ");
    return lines.isEmpty() ? "" : "\n## %s\n\n%s".formatted(heading, lines);
  }

  private static String line(Entry entry) {
    String status =
        RELATIVE_LINK
            .matcher(entry.status())
            .replaceAll(link -> "](" + fromIndex(target(entry.file(), link.group(1))));
    return "- %s [%s](%s)%s\n"
        .formatted(
            entry.date(),
            entry.title(),
            fromIndex(entry.file()),
            status.equals("current") ? "" : " · " + status);
  }

  /** A link that has only an anchor leads to its own page. */
  private static Path target(Path page, String link) {
    return link.isEmpty() ? page : page.resolveSibling(link);
  }

  private static Path fromIndex(Path file) {
    return JOURNAL.toAbsolutePath().normalize().relativize(file.toAbsolutePath().normalize());
  }

  private static List<Entry> entries(String folder) throws IOException {
    List<Entry> entries = new ArrayList<>();
    if (Files.isDirectory(JOURNAL.resolve(folder))) {
      try (Stream<Path> files = Files.list(JOURNAL.resolve(folder))) {
        for (Path file : files.filter(JournalIndexTest::isPage).toList()) {
          entries.add(entry(file));
        }
      }
    }
    entries.sort(comparing(Entry::date).thenComparing(Entry::title).thenComparing(Entry::file));
    return entries;
  }

  private static Entry entry(Path file) throws IOException {
    Matcher head = HEAD.matcher(Files.readString(file));
    assertThat(head.lookingAt())
        .as("%s begins with a title, an empty line, and its date and status", file)
        .isTrue();
    return new Entry(file, head.group(1), head.group(2), head.group(3));
  }

  private static boolean isPage(Path file) {
    return file.toString().endsWith(".md");
  }
}
