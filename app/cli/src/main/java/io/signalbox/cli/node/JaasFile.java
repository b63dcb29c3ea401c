package io.signalbox.cli.node;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.TypedFile;
import java.io.IOException;
import java.io.StreamTokenizer;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.security.URIParameter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.Configuration;

/**
 * The section Server of a JAAS file. Java's own parser reads it, as it does for ZooKeeper. This
 * refuses what that would misread in silence. No message quotes a password.
 */
final class JaasFile {
  static final String USER_PREFIX = "user_";

  private static final String SECTION = "Server";
  private static final Pattern LINE_IN_COMPLAINT = Pattern.compile("Line (\\d+)");

  private JaasFile() {}

  static List<AppConfigurationEntry> serverSection(Path file) {
    String text = TypedFile.read(file);
    if (text.startsWith("\uFEFF") || text.contains("\0")) {
      throw TypedFile.mistake(file, 1, "save it as UTF-8 without a byte order mark");
    }
    try {
      checkWords(file, text);
      AppConfigurationEntry[] section =
          Configuration.getInstance("JavaLoginConfig", new URIParameter(file.toUri()))
              .getAppConfigurationEntry(SECTION);
      return section == null ? List.of() : List.of(section);
    } catch (NoSuchAlgorithmException | SecurityException complaint) {
      Matcher line = LINE_IN_COMPLAINT.matcher(String.valueOf(complaint.getCause()));
      throw new CommandFailure(
          "%s is not in the syntax of a JAAS file%s: each value takes double quotes, each module and section ends with a semicolon, and a comment begins with //"
              .formatted(file, line.find() ? ", at or before line " + line.group(1) : ""));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  private static void checkWords(Path file, String text) throws IOException {
    StreamTokenizer words = new StreamTokenizer(new StringReader(text));
    words.wordChars('_', '_');
    words.slashSlashComments(true);
    words.slashStarComments(true);
    Set<String> users = new HashSet<>();
    String section = "";
    String last = "";
    while (words.nextToken() != StreamTokenizer.TT_EOF) {
      if (words.ttype == '{') {
        section = last;
      } else if (words.ttype == '}') {
        section = "";
      } else if (section.equals(SECTION) && words.ttype == '=') {
        if (last.startsWith(USER_PREFIX) && !users.add(last)) {
          throw TypedFile.mistake(file, words.lineno(), last + " is given twice");
        }
      } else if (words.sval != null) {
        last = words.sval;
        if (section.equals(SECTION) && last.contains("\uFFFD")) {
          throw TypedFile.mistake(
              file, words.lineno(), "it is not in UTF-8: save the file as that");
        }
        if (section.equals(SECTION)
            && words.ttype == StreamTokenizer.TT_WORD
            && last.matches(".*[\\p{Pi}\\p{Pf}\\p{Z}].*")) {
          throw TypedFile.mistake(
              file, words.lineno(), "it has curly quotes or a no-break space: type it again");
        }
      }
    }
  }
}
