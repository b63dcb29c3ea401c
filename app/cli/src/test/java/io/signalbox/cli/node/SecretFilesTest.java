package io.signalbox.cli.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.SecuritySettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In the files, each character stands for one byte. */
class SecretFilesTest {
  @TempDir Path directory;

  @Test
  void commentsAndOtherSectionsDoNoHarm() throws IOException {
    Configuration given =
        withFile(
            "// f\u00fcr uns\r\nQuorumServer { M required user_ann=\"x\"; };\r\nServer { M required"
                + " /* user_ann=\"old\" */ user_ann=\"a//}\" user_bob=\"user_ann\"; };");

    assertThat(SecretFiles.load(given).saslPasswords())
        .isEqualTo(Map.of("ann", "a//}", "bob", "user_ann"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          user_ann="hunter2";                           | line 3: user_ann is given twice
          user_bob="hunter2\u00fc";                     | line 3: it is not in UTF-8
          user_bob=\u00e2\u0080\u009chunter2\u00e2\u0080\u009d; | line 3: it has curly quotes
          user_bob="hunter2"                            | at or before line 4
          """)
  void aMistakeIsNamedWithItsLineAndWithoutThePassword(String line, String cause)
      throws IOException {
    Configuration given = withFile("Server { M required\n user_ann=\"a\"\n" + line + "\n};\n");

    assertThatThrownBy(() -> SecretFiles.load(given))
        .hasMessageContaining(cause)
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void aByteOrderMarkIsNamed() throws IOException {
    Configuration given = withFile("\u00ef\u00bb\u00bfServer { M required user_ann=\"a\"; };");

    assertThatThrownBy(() -> SecretFiles.load(given)).hasMessageContaining("byte order mark");
  }

  @Test
  void settingsForLoginsThatNobodyCanMakeAreRefused() throws IOException {
    Configuration noKerberos =
        withFile("Server { M required user_ann=\"a\"; };")
            .with(SecuritySettings.AUTH_KERBEROS_REMOVE_HOST, true);

    assertThatThrownBy(() -> SecretFiles.load(noKerberos)).hasMessageContaining("Krb5LoginModule");
  }

  private Configuration withFile(String bytes) throws IOException {
    Path file = Files.writeString(directory.resolve("jaas.conf"), bytes, ISO_8859_1);
    return new Configuration(Map.of("auth.jaas-file", file.toString()));
  }
}
