package io.tieline.cli.view;

import io.tieline.runtime.ControlCharacters;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Left-aligned text under a header line, built column by column. */
final class TextTable {
  private final List<StringBuilder> lines = new ArrayList<>();

  static String formatCell(JsonNode value) {
    return value.isNull() || value.isMissingNode()
        ? "-"
        : ControlCharacters.replaceAll(value.asString());
  }

  /** Every column must have the same number of {@code cells}. */
  void appendColumn(String header, List<String> cells) {
    int width = cells.stream().mapToInt(String::length).reduce(header.length(), Math::max);
    while (lines.size() <= cells.size()) {
      lines.add(new StringBuilder());
    }
    for (int index = 0; index < lines.size(); index++) {
      String cell = index == 0 ? header : cells.get(index - 1);
      lines.get(index).append(cell).repeat(' ', width + 2 - cell.length());
    }
  }

  String formatLines() {
    return String.join(
        "", lines.stream().map(line -> line.toString().stripTrailing() + "\n").toList());
  }
}
