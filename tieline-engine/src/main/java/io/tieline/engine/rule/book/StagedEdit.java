package io.tieline.engine.rule.book;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A partition's part of a rule file, which it has accepted and which has no effect yet.
 *
 * <p>A file is committed by its {@link RulePolicy}, once every partition has staged it. That policy
 * reaches all partitions from any one, and each applies its part with it. So a file that any
 * partition refuses changes nothing, and one that any partition applies is applied by all.
 */
public final class StagedEdit {
  /** Ends the refusal of a file that has lost a race with another one. */
  public static final String OVERTAKEN_MESSAGE = "another rule file is being applied";

  private @Nullable RuleEdit edit;

  /** That of the last file of which the partition has applied every rule. */
  long completedRevision;

  /** Returns the revision of the staged file's policy; 0 if there is none. */
  public long getRevision() {
    return edit == null ? 0 : edit.policy().revision;
  }

  public long getCompletedRevision() {
    return completedRevision;
  }

  /** Replaces a staged file of a lower revision, so that no two files can commit one revision. */
  void stageEdit(RuleEdit next, RulePolicy presentPolicy) {
    boolean isRetry = edit != null && Arrays.equals(edit.encodeBody(), next.encodeBody());
    if (!isRetry && next.policy().revision <= Math.max(getRevision(), presentPolicy.revision)) {
      throw new IllegalArgumentException(OVERTAKEN_MESSAGE);
    }
    edit = next;
  }

  /** Returns the edit if {@code policy} commits it, and discards one that it has overtaken. */
  @Nullable RuleEdit takeEdit(RulePolicy policy) {
    RuleEdit staged = edit;
    if (staged == null || policy.revision < staged.policy().revision) {
      return null;
    }
    edit = null;
    return policy.revision == staged.policy().revision ? staged : null;
  }

  void writeSnapshot(WireWriter output) {
    output
        .writeVarLong(completedRevision)
        .writeBytes(edit == null ? new byte[0] : edit.encodeBody());
  }

  void restoreSnapshot(WireReader input, int formatVersion) {
    completedRevision = formatVersion >= 5 ? input.readVarLong() : 0;
    byte[] body = formatVersion >= 5 ? input.readBytes() : new byte[0];
    edit = body.length == 0 ? null : RuleEdit.read(new WireReader(body));
  }
}
