package io.signalbox.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A page that a test writes, and that is committed so that it can be read without a build. */
final class GeneratedPage {
  private GeneratedPage() {}

  /** Fails if the page is stale. With {@code -Dreference.rewrite}, writes it first. */
  static void check(Path page, String content, String rewriteCommand) throws IOException {
    if (System.getProperty("reference.rewrite") != null) {
      Files.writeString(page, content);
    }
    assertThat(page).as("To write it anew, run: " + rewriteCommand).hasContent(content);
  }
}
