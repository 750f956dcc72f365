package io.tieline.protocol.link;

import io.tieline.protocol.cluster.Directory;
import io.tieline.runtime.EventLoop;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The links of a client. */
public final class LinkClient extends LinkCache {
  private static final OwnedTables NO_OWNED_TABLES =
      new OwnedTables() {
        @Override
        public @Nullable RowTable findOwnedTable(int partitionId) {
          return null;
        }

        @Override
        public String getOwnerHint(int partitionId) {
          return "";
        }

        @Override
        public void addOwnershipListener(IntConsumer listener) {}
      };

  /**
   * Creates a client that subscribes only at the nodes of {@code site}, so that a row from another
   * site crosses once for all of them. With a name that is not a site, it subscribes at owners, and
   * at any site's relays while it cannot.
   */
  public LinkClient(EventLoop loop, Directory directory, String site) {
    this(loop, directory, site, loop.getRandom().nextInt());
  }

  /**
   * The same, with the number that selects its entry node: its index, unless the site has dedicated
   * relays.
   */
  public LinkClient(EventLoop loop, Directory directory, String site, int entryNodeHash) {
    super(loop, directory, "", new ClientRoutes(site, entryNodeHash), NO_OWNED_TABLES);
  }
}
