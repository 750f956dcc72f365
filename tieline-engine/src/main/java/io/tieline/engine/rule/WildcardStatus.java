package io.tieline.engine.rule;

import io.tieline.engine.rule.RuleFilter.Selection;
import io.tieline.engine.rule.book.Rule;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * A wildcard rule, without its webhook, and the number of its views in each {@link Selection}.
 *
 * @param counts by ordinal
 */
public record WildcardStatus(Rule rule, List<Integer> counts) {
  public int getCount(Selection selection) {
    return counts.get(selection.ordinal());
  }

  WildcardStatus addCounts(WildcardStatus other) {
    return new WildcardStatus(
        rule,
        Stream.of(Selection.values()).map(each -> getCount(each) + other.getCount(each)).toList());
  }

  void write(WireWriter output) {
    rule.write(output);
    output.writeList(counts, (writer, count) -> writer.writeVarLong(count));
  }

  static WildcardStatus read(WireReader input) {
    return new WildcardStatus(
        Rule.read(input, Rule.FORMAT_VERSION), input.readList(WireReader::readVarInt));
  }
}
