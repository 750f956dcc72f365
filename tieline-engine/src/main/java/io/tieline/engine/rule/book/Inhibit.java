package io.tieline.engine.rule.book;

import io.tieline.api.ActorAddress;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An operator's order that some rules decide nothing. A release names the ids that its operator has
 * seen, so it never ends an inhibit that was made on the other side of a network partition.
 *
 * @param id random
 * @param rule empty for all rules
 * @param view null for all views of the rule
 * @param operator the name of the operator's token; empty without tokens
 * @param unixMs the time of the inhibit, or of its release
 */
public record Inhibit(
    long id,
    String rule,
    @Nullable ActorAddress view,
    String operator,
    String reason,
    long unixMs,
    boolean released) {
  /** What an inhibit applies to. */
  public record Target(String rule, @Nullable ActorAddress view) {}

  /** An inhibit names its rule, so a new name would end it without a release. */
  public static void refuseRenaming(
      List<Inhibit> inhibits, List<Rule> formerRules, List<Rule> newRules) {
    Set<String> inhibitedNames =
        inhibits.stream().map(Inhibit::rule).collect(Collectors.toCollection(HashSet::new));
    newRules.forEach(rule -> inhibitedNames.remove(rule.name()));
    Set<String> formerNames = formerRules.stream().map(Rule::name).collect(Collectors.toSet());
    for (Rule former : formerRules) {
      for (Rule rule : inhibitedNames.contains(former.name()) ? newRules : List.<Rule>of()) {
        if (!formerNames.contains(rule.name())
            && rule.view().type().equals(former.view().type())
            && (rule.isWildcard() || former.isWildcard() || rule.view().equals(former.view()))) {
          throw new IllegalArgumentException(
              "rule %s would replace rule %s, which is inhibited; keep the name, or release it first"
                  .formatted(rule.name(), former.name()));
        }
      }
    }
  }

  public static String formatId(long id) {
    return HexFormat.of().toHexDigits(id);
  }

  /** Throws {@link IllegalArgumentException} unless {@code text} is a {@link #formatId}. */
  public static long parseId(String text) {
    if (!text.matches("[0-9a-f]{16}")) {
      throw new IllegalArgumentException(
          "the id of an inhibit has 16 hexadecimal digits; 'tieline rules list' shows the ids");
    }
    return HexFormat.fromHexDigitsToLong(text);
  }

  public Target getTarget() {
    return new Target(rule, view);
  }

  Inhibit selectNewer(Inhibit other) {
    return (released == other.released ? unixMs >= other.unixMs : released) ? this : other;
  }

  public void write(WireWriter output) {
    RuleKey.writeOptionalView(output.writeLong(id).writeString(rule), view);
    output.writeString(operator).writeString(reason).writeVarLong(unixMs).writeBoolean(released);
  }

  public static Inhibit read(WireReader input) {
    return new Inhibit(
        input.readLong(),
        input.readString(),
        RuleKey.readOptionalView(input),
        input.readString(),
        input.readString(),
        input.readVarLong(),
        input.readBoolean());
  }
}
