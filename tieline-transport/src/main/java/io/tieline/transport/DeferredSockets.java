package io.tieline.transport;

import static io.tieline.runtime.EventLoop.ROUND_PERIOD_NS;

import io.netty.channel.Channel;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A second epoll set, on which the loop never waits. It is polled once per round, so its sockets
 * cost one read per round and no wake-up, however many frames arrive.
 *
 * <p>Polling starts when the sockets that allow it wake the loop more often than rounds would, and
 * stops when most polls find nothing. A socket in the middle of a frame is never deferred, because
 * its sender may be waiting for room in the receive buffer.
 */
final class DeferredSockets {
  /** The rounds over which the rate of reads is measured. */
  private static final int WINDOW_ROUND_COUNT = 20;

  private static final int START_READ_COUNT = WINDOW_ROUND_COUNT * 3 / 2;
  private static final int STOP_READ_COUNT = WINDOW_ROUND_COUNT / 2;

  private final IoHandler awaitedSet;

  /** Null without epoll: NIO cannot register a socket again until its next selection. */
  private final @Nullable IoHandler polledSet;

  private final IdentityHashMap<Object, Registration> registrations = new IdentityHashMap<>();
  private long nextPollNs = Long.MAX_VALUE;
  private long windowEndNs;
  private int readCount;

  DeferredSockets(IoHandler awaitedSet, @Nullable IoHandler polledSet) {
    this.awaitedSet = awaitedSet;
    this.polledSet = polledSet;
  }

  IoRegistration registerHandle(IoHandle handle) throws Exception {
    if (polledSet == null) {
      return awaitedSet.register(handle);
    }
    Registration registration = new Registration(handle, awaitedSet.register(handle));
    registrations.put(handle, registration);
    return registration;
  }

  /** Returns {@link Long#MAX_VALUE} while no socket is deferred. */
  long getNextPollNs() {
    return nextPollNs;
  }

  /** Call this after reading from a socket that allows deferred reads. */
  void recordRead(Channel socket, boolean hasIncompleteFrame, long nowNs) {
    Registration registration = registrations.get(socket.unsafe());
    if (registration == null || polledSet == null) {
      return;
    }
    readCount++;
    if (nextPollNs != Long.MAX_VALUE) {
      registration.moveToSet(hasIncompleteFrame ? awaitedSet : polledSet);
    } else if (nowNs >= windowEndNs) {
      startWindow(nowNs);
    } else if (readCount >= START_READ_COUNT) {
      schedulePoll(nowNs);
    }
  }

  /** Reads the deferred sockets, if that is due. */
  void pollSockets(long nowNs) {
    if (nowNs < nextPollNs || polledSet == null) {
      return;
    }
    schedulePoll(nowNs);
    polledSet.run(new NoWait());
    if (nowNs >= windowEndNs) {
      if (readCount < STOP_READ_COUNT) {
        stopPolling();
      }
      startWindow(nowNs);
    }
  }

  void stopPolling() {
    nextPollNs = Long.MAX_VALUE;
    registrations.values().forEach(registration -> registration.moveToSet(awaitedSet));
  }

  void close() {
    if (polledSet != null) {
      polledSet.destroy();
    }
  }

  private void schedulePoll(long nowNs) {
    nextPollNs = (nowNs / ROUND_PERIOD_NS + 1) * ROUND_PERIOD_NS;
  }

  private void startWindow(long nowNs) {
    windowEndNs = nowNs + WINDOW_ROUND_COUNT * ROUND_PERIOD_NS;
    readCount = 0;
  }

  private record NoWait() implements IoHandlerContext {
    @Override
    public boolean canBlock() {
      return false;
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
      return 0;
    }

    @Override
    public long deadlineNanos() {
      return -1;
    }
  }

  /** What a socket holds, so that it does not notice when it moves to the other set. */
  private final class Registration implements IoRegistration {
    private final IoHandle handle;
    private IoHandler currentSet = awaitedSet;
    private IoRegistration current;
    private @Nullable IoOps interest;

    Registration(IoHandle handle, IoRegistration current) {
      this.handle = handle;
      this.current = current;
    }

    void moveToSet(IoHandler set) {
      if (set == currentSet || interest == null) {
        return;
      }
      current.cancel();
      try {
        current = set.register(handle);
      } catch (Exception exception) {
        throw new IllegalStateException("cannot move a socket to another epoll set", exception);
      }
      currentSet = set;
      current.submit(interest);
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // Netty declares the method.
    public <T> T attachment() {
      return current.attachment();
    }

    @Override
    public long submit(IoOps operations) {
      interest = operations;
      return current.submit(operations);
    }

    @Override
    public boolean isValid() {
      return current.isValid();
    }

    @Override
    public boolean cancel() {
      registrations.remove(handle);
      return current.cancel();
    }
  }
}
