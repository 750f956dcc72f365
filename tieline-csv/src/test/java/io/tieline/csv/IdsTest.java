package io.tieline.csv;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class IdsTest {
  @ParameterizedTest
  @CsvSource({
    "TSI1, T\u0405\u04061",
    "J7, \u04087",
    "s1, \u04551",
    "\u03931, \u04131",
    "ABEKMHOPCTXaeopcyxABEZHIKMNOPTYXo, АВЕКМНОРСТХаеорсухΑΒΕΖΗΙΚΜΝΟΡΤΥΧο"
  })
  void refusesLettersOfDifferentScriptsWithOneShape(String first, String second) {
    assertThatThrownBy(() -> Ids.checkColumn("id", Set.of(first, second)))
        .hasMessageContaining("look the same");
  }

  @ParameterizedTest
  @CsvSource({"M10, MlO", "\u041f-16, \u041f-1\u0431", "Köln, Koln"})
  void acceptsIdsThatAreOnlySimilar(String first, String second) {
    assertThatCode(() -> Ids.checkColumn("id", Set.of(first, second))).doesNotThrowAnyException();
  }
}
