package io.signalbox.cli.node;

import io.signalbox.cli.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.Settings;
import io.signalbox.layer.auth.Secrets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.security.URIParameter;
import java.util.HashMap;
import java.util.Map;
import javax.security.auth.login.AppConfigurationEntry;

/** Reads what a server checks its clients against, in the forms in which ZooKeeper keeps it. */
final class SecretFiles {
  private static final String USER_PREFIX = "user_";

  private SecretFiles() {}

  static Secrets load(Configuration configuration) {
    return new Secrets(
        configuration.get(Settings.AUTH_SUPER_DIGEST),
        configuration
            .get(Settings.AUTH_JAAS_FILE)
            .map(Path::of)
            .map(SecretFiles::saslPasswords)
            .orElse(Map.of()));
  }

  private static Map<String, String> saslPasswords(Path file) {
    Map<String, String> passwords = new HashMap<>();
    for (AppConfigurationEntry entry : serverSection(file)) {
      entry
          .getOptions()
          .forEach(
              (key, password) -> {
                if (key.startsWith(USER_PREFIX)) {
                  passwords.put(key.substring(USER_PREFIX.length()), password.toString());
                }
              });
    }
    if (passwords.isEmpty()) {
      throw new CommandFailure(file + " has no user_NAME=\"PASSWORD\" in a section named Server");
    }
    return passwords;
  }

  private static AppConfigurationEntry[] serverSection(Path file) {
    if (!Files.isReadable(file)) {
      throw new CommandFailure("cannot read " + file + ", which auth.jaas-file names");
    }
    try {
      AppConfigurationEntry[] section =
          javax.security.auth.login.Configuration.getInstance(
                  "JavaLoginConfig", new URIParameter(file.toUri()))
              .getAppConfigurationEntry("Server");
      return section == null ? new AppConfigurationEntry[0] : section;
    } catch (NoSuchAlgorithmException | SecurityException _) {
      // The parser's own complaint quotes the file, and so perhaps a password.
      throw new CommandFailure(file + " is not in the syntax of a JAAS file");
    }
  }
}
