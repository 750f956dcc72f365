package io.tieline.protocol.admin;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * A site that serves nothing, because none of its processes kept running and nobody has confirmed
 * its epoch since. See docs/recovery.md.
 *
 * @param awaitedSites the sites whose answers would end the wait; none if the site has no standby
 * @param command what ends the wait without them
 */
public record ConfirmationWait(String site, List<String> awaitedSites, String command) {
  public ConfirmationWait(String site, List<String> awaitedSites) {
    this(site, awaitedSites, "tieline cluster confirm-site " + site);
  }

  /** Returns the cause and the remedy, for an operator. */
  public String describeWait() {
    return "site "
        + site
        + (awaitedSites.isEmpty()
            ? " has restarted, and serves nothing because no standby can"
            : " has restarted, and serves nothing until the sites " + awaitedSites)
        + " confirm that it was not taken over, moved or force-recovered; if you know that it was not, run '"
        + command
        + "'";
  }

  static ConfirmationWait read(WireReader input) {
    return new ConfirmationWait(input.readString(), input.readList(WireReader::readString));
  }

  WireWriter write(WireWriter output) {
    return output.writeString(site).writeList(awaitedSites, WireWriter::writeString);
  }
}
