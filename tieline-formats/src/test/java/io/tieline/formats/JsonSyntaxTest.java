package io.tieline.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

class JsonSyntaxTest {
  private static boolean isValidForJackson(String text) {
    try {
      return !JsonMapper.shared().readTree(text).isMissingNode();
    } catch (JacksonException exception) {
      return false;
    }
  }

  @Test
  void agreesWithJacksonOnCorruptedLines() {
    String valid =
        " {\"a\" : [true,false,null,{},[ ]],\"b\\n\\u00e9\":-10.5e+3, \"c\":{\"d\":0}}\t";
    String alphabet = "\"\\,:{}[] \teE+-.01u'/\0é";
    Random random = new Random(1);
    int validCount = 0;
    for (int round = 0; round < 30_000; round++) {
      StringBuilder text = new StringBuilder(valid);
      for (int edit = random.nextInt(2); edit >= 0; edit--) {
        int index = random.nextInt(text.length());
        int source = random.nextInt(alphabet.length());
        text.replace(
            index,
            index + random.nextInt(3),
            alphabet.substring(source, source + random.nextInt(2)));
      }
      boolean expected = isValidForJackson(text.toString());
      assertThat(JsonSyntax.isValid(text.toString())).as("%s", text).isEqualTo(expected);
      validCount += expected ? 1 : 0;
    }
    assertThat(validCount).isBetween(1_000, 29_000);
  }
}
