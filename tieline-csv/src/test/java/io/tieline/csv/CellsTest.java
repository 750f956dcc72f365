package io.tieline.csv;

import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CellsTest {
  /** Returns no cells for a malformed record. */
  private static List<String> splitWithFastCsv(String record) {
    try {
      return CsvReader.builder()
          .allowUnclosedQuote(false)
          .trimWhitespacesAroundQuotes(true)
          .ofSingleCsvRecord(record)
          .getFields()
          .stream()
          .map(String::strip)
          .toList();
    } catch (CsvParseException exception) {
      return List.of();
    }
  }

  @Test
  void agreesWithFastCsvOnRandomRecords() {
    String alphabet = "\"\"\",,ab ";
    Random random = new Random(1);
    Cells cells = new Cells(',');
    for (int round = 0; round < 20_000; round++) {
      StringBuilder record = new StringBuilder();
      random
          .ints(1 + random.nextInt(10), 0, alphabet.length())
          .forEach(index -> record.append(alphabet.charAt(index)));
      int count = cells.split(record.toString()) ? cells.getCount() : 0;
      assertThat(IntStream.range(0, count).mapToObj(cells::getText).toList())
          .as("[%s]", record)
          .isEqualTo(splitWithFastCsv(record.toString()));
    }
  }
}
