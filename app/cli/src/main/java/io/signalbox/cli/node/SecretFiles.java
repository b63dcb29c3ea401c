package io.signalbox.cli.node;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.IdleSettings;
import io.signalbox.cli.config.SecuritySettings;
import io.signalbox.server.auth.Secrets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import javax.security.auth.login.AppConfigurationEntry;

/** Reads what a server checks its clients against, in the forms in which ZooKeeper keeps it. */
final class SecretFiles {
  private SecretFiles() {}

  static Secrets load(Configuration configuration) {
    Optional<Path> jaasFile = configuration.get(SecuritySettings.AUTH_JAAS_FILE).map(Path::of);
    List<AppConfigurationEntry> modules = jaasFile.map(JaasFile::serverSection).orElse(List.of());
    Secrets secrets =
        new Secrets(
            configuration.get(SecuritySettings.AUTH_SUPER_DIGEST),
            Set.copyOf(configuration.get(SecuritySettings.AUTH_SUPER_USERS)),
            saslPasswords(modules),
            modules.stream()
                .filter(module -> module.getLoginModuleName().endsWith("Krb5LoginModule"))
                .findFirst()
                .map(module -> kerberos(module, configuration)),
            configuration.get(SecuritySettings.AUTH_REQUIRE_LOGIN));
    if (jaasFile.isPresent() && secrets.saslPasswords().isEmpty() && secrets.kerberos().isEmpty()) {
      throw new CommandFailure(
          jaasFile.get()
              + " has no user_NAME=\"PASSWORD\" and no Krb5LoginModule in a section named Server");
    }
    if (secrets.kerberos().isEmpty()) {
      IdleSettings.refuse(
          configuration,
          List.of(
              SecuritySettings.AUTH_KERBEROS_REMOVE_HOST,
              SecuritySettings.AUTH_KERBEROS_REMOVE_REALM),
          "without a Krb5LoginModule in auth.jaas-file");
    }
    return secrets;
  }

  private static Map<String, String> saslPasswords(List<AppConfigurationEntry> modules) {
    Map<String, String> passwords = new HashMap<>();
    for (AppConfigurationEntry module : modules) {
      module
          .getOptions()
          .forEach(
              (key, password) -> {
                if (key.startsWith(JaasFile.USER_PREFIX)) {
                  passwords.put(key.substring(JaasFile.USER_PREFIX.length()), password.toString());
                }
              });
    }
    return passwords;
  }

  private static Kerberos kerberos(AppConfigurationEntry module, Configuration configuration) {
    if (!(module.getOptions().get("principal") instanceof String principal
        && module.getOptions().get("keyTab") instanceof String keytab)) {
      throw new CommandFailure("the Krb5LoginModule in auth.jaas-file needs principal and keyTab");
    }
    return new Kerberos(
        principal,
        Path.of(keytab),
        new PrincipalNames(
            configuration.get(SecuritySettings.AUTH_KERBEROS_REMOVE_HOST),
            configuration.get(SecuritySettings.AUTH_KERBEROS_REMOVE_REALM)));
  }
}
