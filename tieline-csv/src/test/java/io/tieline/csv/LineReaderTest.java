package io.tieline.csv;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LineReaderTest {
  @Test
  void agreesWithTheJdkOnRandomTextInRandomChunks() throws IOException {
    List<String> pieces = List.of("\n", "\r", "\r\n", "a", "\t", "b".repeat(3000));
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      StringBuilder text = new StringBuilder();
      random
          .ints(random.nextInt(20), 0, pieces.size())
          .forEach(index -> text.append(pieces.get(index)));
      int maxChunkLength = random.nextBoolean() ? 3 : 10_000;
      LineReader reader =
          new LineReader(
              new StringReader(text.toString()) {
                @Override
                public int read(char[] buffer, int offset, int length) throws IOException {
                  return super.read(
                      buffer, offset, Math.min(length, 1 + random.nextInt(maxChunkLength)));
                }
              });
      List<String> lines = new ArrayList<>();
      while (reader.readLine()) {
        lines.add(reader.copyLine());
        if (random.nextBoolean() && reader.peekLine(0) != null) {
          reader.peekLine(1);
        }
      }
      assertThat(lines).as("round %d", round).isEqualTo(text.toString().lines().toList());
      assertThat(reader.lineCount).isEqualTo(lines.size());
    }
  }
}
