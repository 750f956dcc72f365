package io.tieline.csv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTableTest {
  private static List<String> readRows(byte[] bytes) throws IOException {
    CsvTable table =
        new CsvTable(new ByteArrayInputStream(bytes), List.of("id", "power_w"), List.of("rating"));
    List<String> rows = new ArrayList<>();
    while (table.readRow()) {
      try {
        rows.add(table.getText(0) + "=" + table.getInteger(1));
      } catch (CsvException exception) {
        rows.add("line " + table.getLineNumber() + ": " + exception.getMessage());
      }
    }
    return rows;
  }

  private static List<String> readRows(String text) throws IOException {
    return readRows(text.getBytes(UTF_8));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,power_w\na,1921\nb,-7",
        "Id,Power (W)\na,1921\nb,-7",
        "ID;\"Power\r\n[W]\"\r\n\"a\r\n\";\"\n1921\"\r\nb;-7",
        "Report,Grid,North\nExported,2027-01-08,12:00\n\"Note\nend\",,\n\nid,powerW\na,1921\nb,-7",
        "id,power_w,note\na,1921,\"1 Elm St, Leeds, UK\nring, wait, knock\"\nb,-7,",
        "note,id,power_w\n\"one, two\nthree\",a,1921\n,b,-7",
        "\ufeff\"ID\",Power W\r\n\r\na,1921.0\r\n,\r\nb,-7\r\n",
        "sep=;\npower_w;id;note\r1921,00;a;x,y\r-7;b;\r",
        "Export\t\n\nid\tpower_w\t\na\t+1921\t\nb\t-7\t\n",
        " id , power_w \n \"a\" , \"1921\" \n b ,\u00a0-7,\n",
        "id,note,power_w\na,\"two\r\nlines\",1921\nid,note,power_w\nb,5\" pipe,-7\n"
      })
  void readsEveryDialectAlike(String text) throws IOException {
    assertThat(readRows(text)).containsExactly("a=1921", "b=-7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "\r\n"})
  void aTitleChangesNoRowWhereverTheBufferEnds(String lastLineBreak) throws IOException {
    for (int rowCount : List.of(1, 2, 150)) {
      for (int noteLength = 0; noteLength < 80; noteLength++) {
        StringBuilder text = new StringBuilder("id,power_w,note");
        List<String> expectedRows = new ArrayList<>();
        for (int index = 1; index <= rowCount; index++) {
          text.append("\nM%d,-%d,%s".formatted(index, index, "x".repeat(noteLength)));
          expectedRows.add("M%d=-%d".formatted(index, index));
        }
        assertThat(readRows("Meter export\n" + text + lastLineBreak)).isEqualTo(expectedRows);
      }
    }
  }

  @Test
  void unbalancedQuotesAffectOnlyTheirOwnRows() throws IOException {
    assertThat(readRows("id,power_w,note\na,1,\"x\nb,2,y\nc,3,z\"\n\"d,4,\ne,5,\n"))
        .containsExactly(
            "line 2: the row has an unbalanced or misplaced quote",
            "b=2",
            "c=3",
            "line 5: the row has an unbalanced or misplaced quote",
            "e=5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1,234|unquoted separator", "\"1,234\"|ambiguous", "1.000|ambiguous", "1.4665E+12|exponent",
        "12.5|not an integer", "9223372036854775808|64 bits", "-|not a number", "12 W|not a number"
      })
  void refusesUncertainNumbers(String cell, String expectedCause) throws IOException {
    assertThat(readRows("id,power_w,rating\na," + cell + ",\n"))
        .singleElement()
        .asString()
        .startsWith("line 2")
        .contains(expectedCause);
  }

  @Test
  void namesEveryIgnoredColumn() throws IOException {
    List<String> ignored = new ArrayList<>();
    CsvTable table =
        new CsvTable(
            new ByteArrayInputStream("Note,id,Rating (kVA),Share (%)\nx,a,250,7".getBytes(UTF_8)),
            List.of("id"),
            List.of("rating_kva", "share"),
            ignored::add);
    assertThat(ignored).containsExactly("Note", "Share (%)");
    assertThat(table.readRow()).isTrue();
    assertThat(table.getInteger(1)).isEqualTo(250);
    assertThat(table.isEmpty(2)).isTrue();
  }

  @Test
  void twoStrayQuotesInAnExtraColumnDoNotMergeRows() throws IOException {
    assertThat(readRows("id,note,power_w\na,\"x,1\nb,y\",2\n"))
        .containsExactly("line 2: the row has an unbalanced or misplaced quote", "b=2");
  }

  @Test
  void namesTheCauseOfABadHeader() {
    assertThatThrownBy(() -> readRows("id,watts\na,1")).hasMessageContaining("lacks power_w");
    assertThatThrownBy(() -> readRows("a,1\nid,power_w\nb,2")).hasMessageContaining("line 1");
    assertThatThrownBy(() -> readRows("id,power_w,ID\n")).hasMessageContaining("id twice");
    assertThatThrownBy(() -> readRows("")).hasMessageContaining("empty");
    assertThatThrownBy(() -> readRows("id,power_w\n".getBytes(UTF_16LE)))
        .hasMessageContaining("UTF-8");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Power+ (W),Power- (W)",
        "x,Power-(W)",
        "x,-Power W",
        "x,Power (W) -",
        "Power + W,Power - W"
      })
  void aSignedColumnIsAnotherColumn(String names) {
    assertThatThrownBy(() -> readRows("id," + names + "\na,1,2"))
        .hasMessageContaining("lacks power_w");
  }

  @Test
  void rejectsAShortRowWhoseLastColumnIsAnExtraOne() throws IOException {
    assertThat(readRows("id,power_w,rating,quality\na,250,1\nb,2,250,1"))
        .containsExactly("line 2: the row has 3 cells, but the header has 4 columns", "b=2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,rating,power_w\nb,250,-7",
        "\"id\",\"power_w\",\"rating\"\nb,-7,250",
        "\ufeffPower-W;ID\n-7;b",
        "\"Power\n(W)\",Id\n-7,b"
      })
  void readsEachOfTwoConcatenatedFilesByItsOwnHeader(String secondFile) throws IOException {
    assertThat(readRows("id,power_w,rating\na,1921,250\n" + secondFile))
        .containsExactly("a=1921", "b=-7");
  }

  @Test
  void namesTheEncodingOfAHeaderThatLacksAColumn() {
    byte[] bytes = "Zähler,power_w\na,1\n".getBytes(ISO_8859_1);
    assertThatThrownBy(
            () -> new CsvTable(new ByteArrayInputStream(bytes), List.of("Zähler"), List.of()))
        .hasMessageContaining("is not UTF-8 text");
  }

  @Test
  void rejectsTheRowsBelowALaterHeaderThatLacksAColumn() throws IOException {
    assertThat(readRows("id,power_w,rating\na,1,\nid,power_kw,rating\nb,2,\nid,power_w\nc,3"))
        .containsExactly(
            "a=1",
            "line 3: the header in line 3 lacks power_w",
            "line 4: the header in line 3 lacks power_w",
            "c=3");
  }

  @Test
  void rejectsTheRowsBelowALaterHeaderWithOneKnownName() throws IOException {
    assertThat(readRows("id,power_w,rating\na,1,\nid,kVA,kW\nb,400,2\nid,power_w\nc,3"))
        .containsExactly(
            "a=1",
            "line 3: the header in line 3 lacks power_w",
            "line 4: the header in line 3 lacks power_w",
            "c=3");
  }

  @Test
  void recognizesAHeaderWithOneKnownNameAfterAFileWithoutRows() throws IOException {
    assertThat(readRows("id,power_w,rating\nid,kVA,kW\nb,400,2"))
        .containsExactly(
            "line 2: the header in line 2 lacks power_w",
            "line 3: the header in line 2 lacks power_w");
  }

  @Test
  void anIdThatEqualsAColumnNameStartsNoHeader() throws IOException {
    assertThat(readRows("id,power_w\na,1\nid,2\nb,3")).containsExactly("a=1", "id=2", "b=3");
  }

  @Test
  void acceptsTheMaximumNumberOfTitles() throws IOException {
    assertThat(readRows("title\n".repeat(200) + "id,power_w\na,1")).containsExactly("a=1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,1,234", "a,none"})
  void aBadFirstRowBelowATitleAffectsNoOtherRow(String firstRow) throws IOException {
    assertThat(readRows("Exported Friday, January 8\nid,power_w\n" + firstRow + "\nb,2"))
        .hasSize(2)
        .endsWith("b=2");
  }

  @Test
  void aRowThatEndsInsideAQuoteTakesNoValueOfTheNext() throws IOException {
    assertThat(readRows("id,note,power_w\na,\"x\nb,y\",2\n"))
        .containsExactly("line 2: the row has an unbalanced or misplaced quote", "b=2");
  }

  @Test
  void reportsARowThatEndsInTheNextFilesHeader() throws IOException {
    assertThat(readRows("id,power_w,rating\na,1,id,power_w,rating\nb,2,"))
        .satisfiesExactly(
            row -> assertThat(row).startsWith("line 2: the row has 5 cells"),
            row -> assertThat(row).isEqualTo("b=2"));
    assertThat(readRows("id,power_w,rating\na,1,250id,rating,power_w\nb,250,2"))
        .hasSize(2)
        .allMatch(row -> row.contains("line break"));
  }

  @Test
  void readsAQuotedLineBreakInAnExtraColumnAtEveryPosition() throws IOException {
    for (int index = 0; index <= 4; index++) {
      List<String> names = new ArrayList<>(List.of("id", "power_w", "rating", "other"));
      List<String> cells = new ArrayList<>(List.of("a", "1", "250", "7"));
      names.add(index, "note");
      cells.add(index, "\"first\nsecond\"");
      assertThat(readRows(String.join(",", names) + "\n" + String.join(",", cells) + "\n"))
          .as("%s", names)
          .singleElement()
          .asString()
          .startsWith("a=1");
    }
  }

  @Test
  void columnNamesInExtraCellsMakeNoHeader() throws IOException {
    assertThat(readRows("id,power_w,first,second\na,1,power_w,rating\nb,2,,"))
        .containsExactly("a=1", "b=2");
  }
}
