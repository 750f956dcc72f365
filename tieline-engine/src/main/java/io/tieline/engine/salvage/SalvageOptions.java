package io.tieline.engine.salvage;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * The operator's choices for one salvage.
 *
 * @param includesReaddedSources whether a source that was added again counts as the same device
 * @param releasesIncomplete whether a deposed history is deleted although some readings were
 *     rejected or unreadable
 */
public record SalvageOptions(boolean includesReaddedSources, boolean releasesIncomplete) {
  public static final SalvageOptions DEFAULT = new SalvageOptions(false, false);

  static SalvageOptions read(WireReader input) {
    return new SalvageOptions(input.readBoolean(), input.readBoolean());
  }

  WireWriter write(WireWriter output) {
    return output.writeBoolean(includesReaddedSources).writeBoolean(releasesIncomplete);
  }
}
