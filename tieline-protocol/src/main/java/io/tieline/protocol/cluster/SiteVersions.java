package io.tieline.protocol.cluster;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** A topology version for each site index; 0 beyond the end of the list. */
public record SiteVersions(List<Long> versions) {
  public static final SiteVersions EMPTY = new SiteVersions(List.of());

  public static SiteVersions create(int siteCount, IntToLongFunction versionFinder) {
    return new SiteVersions(
        IntStream.range(0, siteCount).mapToLong(versionFinder).boxed().toList());
  }

  public long getVersion(int siteIndex) {
    return siteIndex < versions.size() ? versions.get(siteIndex) : 0;
  }

  /** Returns the higher version of each site. */
  public SiteVersions mergeWith(SiteVersions other) {
    return create(
        Math.max(versions.size(), other.versions.size()),
        index -> Math.max(getVersion(index), other.getVersion(index)));
  }

  public WireWriter write(WireWriter output) {
    return output.writeList(versions, WireWriter::writeVarLong);
  }

  public static SiteVersions read(WireReader input) {
    return new SiteVersions(input.readList(WireReader::readVarLong));
  }
}
