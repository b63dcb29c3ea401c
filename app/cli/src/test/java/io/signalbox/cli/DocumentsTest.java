package io.signalbox.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.commonmark.node.Code;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Node;
import org.commonmark.node.Text;
import org.commonmark.parser.Parser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Keeps the guides and the journal from pointing at things that have moved or gone. */
class DocumentsTest {
  private static final Path ROOT = Path.of("../..");
  private static final Path DOCS = ROOT.resolve("docs");
  private static final Path JOURNAL = ROOT.resolve("journal");

  private static final Pattern WORD = Pattern.compile("\\w+");

  private static final Pattern PAGE_NAME =
      Pattern.compile("\\b((?:docs|journal)/[\\w/.-]+\\.md)(?:#([\\w-]+))?");

  /** A class of two words or more, or a method of five. Shorter names are seldom ours. */
  private static final Pattern JAVA_NAME =
      Pattern.compile("\\b([A-Z][a-z]+([A-Z][a-z]*)+|[a-z]+([A-Z][a-z]*){4,})\\b");

  @Test
  void everyRelativeLinkLeadsToAFileAndItsHeading() throws IOException {
    List<String> broken = new ArrayList<>();
    for (Path page : Stream.concat(guides().stream(), pagesBelow(JOURNAL).stream()).toList()) {
      brokenLinks(page).forEach(link -> broken.add(page + ": " + link));
    }
    assertThat(broken).isEmpty();
  }

  /** The journal is exempt, since an entry describes the code as it was on its date. */
  @Test
  void everyClassAndTestThatAGuideNamesIsInTheSources() throws IOException {
    Set<String> known = wordsOfTheSources();
    List<String> unknown = new ArrayList<>();
    for (Path page : guides()) {
      unknownNames(page, known).forEach(name -> unknown.add(page + ": " + name));
    }
    assertThat(unknown).isEmpty();
  }

  @Test
  void everyPageOfTheManualIsInItsContents() throws IOException {
    Path contents = DOCS.resolve("README.md");
    List<Path> listed = links(contents).map(link -> DOCS.resolve(link.split("#", -1)[0])).toList();

    assertThat(pagesBelow(DOCS)).filteredOn(page -> !page.equals(contents)).isSubsetOf(listed);
  }

  @Test
  void everyAlertHasARunbook() throws IOException {
    List<String> alerts =
        Pattern.compile("- alert: (\\w+)")
            .matcher(Files.readString(ROOT.resolve("packaging/monitoring/alerts.yml")))
            .results()
            .map(alert -> alert.group(1).toLowerCase(Locale.ROOT))
            .toList();

    assertThat(anchors(DOCS.resolve("recover/runbooks.md")))
        .filteredOn(heading -> heading.startsWith("signalbox"))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(alerts);
  }

  @Test
  void everyPageThatASourceOrAPackagedFileNamesExists() throws IOException {
    List<Path> files = new ArrayList<>(sources());
    files.addAll(filesBelow(ROOT.resolve("packaging")));
    files.addAll(filesBelow(ROOT.resolve("bin")));
    for (Path file : files) {
      for (MatchResult name : PAGE_NAME.matcher(Files.readString(file)).results().toList()) {
        Path page = ROOT.resolve(name.group(1));
        assertThat(page).as("named by %s", file).exists();
        if (name.group(2) != null) {
          assertThat(anchors(page)).as("named by %s", file).contains(name.group(2));
        }
      }
    }
  }

  @Test
  void theChecksCatchAPageThatIsWrong(@TempDir Path folder) throws IOException {
    Path page = folder.resolve("page.md");
    Files.writeString(
        page,
        """
        # A `Store`'s title

        [Good](page.md#a-stores-title), [bad](#title), ![bad](gone.svg) and [`GoneClass`].

        [`GoneClass`]: GoneClass.java
        """);

    assertThat(brokenLinks(page)).containsExactly("#title", "gone.svg", "GoneClass.java");
    assertThat(unknownNames(page, Set.of("Store"))).containsExactly("GoneClass");
  }

  private static List<String> brokenLinks(Path page) throws IOException {
    List<String> broken = new ArrayList<>();
    for (String link : links(page).filter(it -> !it.contains("://")).toList()) {
      String[] parts = link.split("#", -1);
      Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
      if (!Files.exists(target) || (parts.length > 1 && !anchors(target).contains(parts[1]))) {
        broken.add(link);
      }
    }
    return broken;
  }

  private static List<String> unknownNames(Path page, Set<String> known) throws IOException {
    return parse(page)
        .filter(Code.class::isInstance)
        .flatMap(code -> JAVA_NAME.matcher(literal(code)).results())
        .map(MatchResult::group)
        .filter(name -> !known.contains(name))
        .toList();
  }

  private static Stream<String> links(Path page) throws IOException {
    return parse(page)
        .flatMap(
            node ->
                switch (node) {
                  case Link link -> Stream.of(link.getDestination());
                  case Image image -> Stream.of(image.getDestination());
                  default -> Stream.empty();
                });
  }

  /** The names that GitHub gives to a page's headings. */
  private static List<String> anchors(Path page) throws IOException {
    return parse(page)
        .filter(Heading.class::isInstance)
        .map(heading -> String.join("", withDescendants(heading).map(it -> literal(it)).toList()))
        .map(title -> title.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static String literal(Node node) {
    return switch (node) {
      case Text text -> text.getLiteral();
      case Code code -> code.getLiteral();
      default -> "";
    };
  }

  private static Stream<Node> parse(Path page) throws IOException {
    return withDescendants(Parser.builder().build().parse(Files.readString(page)));
  }

  private static Stream<Node> withDescendants(Node node) {
    Stream<Node> children = Stream.iterate(node.getFirstChild(), it -> it != null, Node::getNext);
    return Stream.concat(Stream.of(node), children.flatMap(DocumentsTest::withDescendants));
  }

  private static List<Path> pagesIn(Path... folders) throws IOException {
    List<Path> pages = new ArrayList<>();
    for (Path folder : folders) {
      try (Stream<Path> files = Files.list(folder)) {
        files.filter(file -> file.toString().endsWith(".md")).sorted().forEach(pages::add);
      }
    }
    return pages;
  }

  /** The manual, and the pages that lie beside the code which they describe. */
  private static List<Path> guides() throws IOException {
    List<Path> pages = new ArrayList<>(pagesBelow(DOCS));
    pages.addAll(pagesIn(ROOT, ROOT.resolve("server"), ROOT.resolve("testing")));
    for (String module : modules()) {
      pages.addAll(pagesIn(ROOT.resolve(module)));
    }
    return pages;
  }

  private static List<Path> pagesBelow(Path folder) throws IOException {
    return filesBelow(folder).stream().filter(file -> file.toString().endsWith(".md")).toList();
  }

  private static List<Path> filesBelow(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }

  /** Only the folders of sources are walked, since other tests make and delete files meanwhile. */
  private static List<Path> sources() throws IOException {
    List<Path> files = new ArrayList<>();
    for (String module : modules()) {
      files.addAll(filesBelow(ROOT.resolve(module).resolve("src")));
    }
    return files.stream().filter(file -> file.toString().endsWith(".java")).toList();
  }

  private static Set<String> wordsOfTheSources() throws IOException {
    Set<String> words = new HashSet<>();
    for (Path file : sources()) {
      WORD.matcher(Files.readString(file)).results().forEach(it -> words.add(it.group()));
    }
    return words;
  }

  private static List<String> modules() throws IOException {
    return Pattern.compile("<module>(.+)</module>")
        .matcher(Files.readString(ROOT.resolve("pom.xml")))
        .results()
        .map(it -> it.group(1))
        .toList();
  }
}
