package io.tieline.transport;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Makes a listening socket accept many connections per cycle of its loop. Netty's epoll transport
 * accepts one. A busy loop is then slower than its clients' redials, and every connection in the
 * queue times out before its turn.
 */
final class AcceptBatchAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int MAX_ACCEPTS_PER_CYCLE = 128;

  @Override
  @SuppressWarnings("deprecation") // Netty declares the return type.
  public Handle newHandle() {
    return new MaxMessageHandle() {
      private int acceptCount;

      @Override
      public int guess() {
        return 0;
      }

      @Override
      public boolean continueReading(UncheckedBooleanSupplier hasMoreData) {
        return ++acceptCount < MAX_ACCEPTS_PER_CYCLE;
      }

      @Override
      public void readComplete() {
        acceptCount = 0;
      }
    };
  }
}
