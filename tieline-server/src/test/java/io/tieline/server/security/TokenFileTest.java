package io.tieline.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.runtime.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenFileTest {
  private Path file;
  private String keptToken;
  private String lastToken;
  private String validText;
  private TokenFile tokens;

  @BeforeEach
  void createTokens(@TempDir Path directory) throws IOException {
    file = directory.resolve(TokenFile.DEFAULT_NAME);
    keptToken = TokenFile.addToken(file, "gateway", Role.INGEST);
    lastToken = TokenFile.addToken(file, "visitor", Role.VIEWER);
    validText = Files.readString(file);
    tokens = new TokenFile(file);
  }

  private void reloadText(String text) throws IOException {
    Files.writeString(file, text);
    tokens.reloadTokens();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "# $0"})
  void anInvalidFileRevokesTheTokensThatItLacks(String replacement) throws IOException {
    reloadText(validText.replaceAll(".*visitor.*", replacement) + "  - {name: [");
    tokens.reloadTokens();
    assertThat(tokens.findRole(lastToken)).isNull();
    assertThat(tokens.findRole(keptToken)).isEqualTo(Role.INGEST);
    assertThat(tokens.isValid()).isFalse();
  }

  @Test
  void aCopyInProgressRevokesNoToken() throws IOException {
    for (int addedLength = 0; addedLength < 3; addedLength++) {
      reloadText(validText.substring(0, validText.indexOf("visitor") + addedLength));
      assertThat(tokens.findRole(lastToken)).isEqualTo(Role.VIEWER);
    }
    reloadText(validText);
    assertThat(tokens.isValid()).isTrue();
  }

  @Test
  void anEmptyOrMissingFileRevokesNoToken() throws IOException {
    reloadText("");
    tokens.reloadTokens();
    Files.delete(file);
    tokens.reloadTokens();
    tokens.reloadTokens();
    assertThat(tokens.findRole(lastToken)).isEqualTo(Role.VIEWER);
    assertThat(tokens.isValid()).isFalse();
  }
}
