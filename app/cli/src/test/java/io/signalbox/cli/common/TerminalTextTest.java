package io.signalbox.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TerminalTextTest {
  private static final String NAME = "a\033[2J\u009b2J\u202e\u00e9";

  record User(String name) {}

  @Test
  void aClientsNameSendsATerminalNoCommand() {
    String json = Json.of(new User(NAME));

    assertThat(Table.cell(NAME)).isEqualTo("a?[2J?2J?\u00e9");
    assertThat(json).doesNotContainPattern(Table.CONTROL);
    assertThat(Json.parse(json, User.class).name()).isEqualTo(NAME);
  }
}
