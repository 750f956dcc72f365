package io.tieline.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.util.concurrent.ThreadAwareExecutor;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionAcceptor;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.ControlCharacters;
import io.tieline.runtime.EpochCheck;
import io.tieline.runtime.EventLog;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.HeapBudget;
import io.tieline.runtime.Service;
import io.tieline.runtime.SleepDetector;
import io.tieline.runtime.Timer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An {@link EventLoop} on one Netty thread. A cycle reads the sockets, runs the due timers and then
 * flushes each connection once.
 *
 * <p>Any thread may call {@link #execute}, {@link #submit}, {@link #bind}, {@link #close} and the
 * static methods. Everything else, including the construction of components, belongs on the loop.
 */
public final class NettyLoop implements EventLoop, EventLog, Executor, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyLoop.class);

  private static final long TIMER_RESOLUTION_NS = 500_000;

  private final HeapBudget heapBudget = new HeapBudget(getMaxHeapBytes());
  private final TransportOptions options;
  private final EventLoopGroup group;
  private final io.netty.channel.EventLoop thread;
  private final SocketFactory socketFactory;
  private final HandshakePolicy handshakePolicy;
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final TimerQueue timers = new TimerQueue();
  private final Map<Service, ConnectionAcceptor> acceptors = new EnumMap<>(Service.class);
  private final ArrayDeque<SocketConnection> unflushedConnections = new ArrayDeque<>();
  private final Set<SocketConnection> openConnections = new HashSet<>();
  private volatile @Nullable Endpoint ownEndpoint;
  private volatile boolean stopped;
  private final ClientConnections clientConnections = new ClientConnections(this);
  private long nowNs = readClockNs();
  private final TimeSlice timerSlice = new TimeSlice();
  private @Nullable TaskTimer taskTimer;
  private final long[] sentFrameCounts = new long[Service.values().length];
  private final FrameBufferPool frameBuffers = new FrameBufferPool();

  @SuppressWarnings("NullAway.Init") // The constructor of the group calls createIoHandler.
  private DeferredSockets deferredSockets;

  @SuppressWarnings("NullAway.Init")
  private LoopIoHandler ioHandler;

  public NettyLoop(TransportOptions options) {
    this.options = options;
    group = new LoopThread(this::createIoHandler);
    thread = group.next();
    group.terminationFuture().addListener(result -> frameBuffers.close());
    socketFactory = new SocketFactory(this, group, timers);
    handshakePolicy = new HandshakePolicy(options, clientConnections);
  }

  /** Reads the clock of {@link #getNowNs}, which all loops in a process share. */
  public static long readClockNs() {
    return SystemClocks.readAlignedNs();
  }

  /**
   * Accepts connections on {@code address}. Connections from this loop to {@code advertised} stay
   * in memory. Must not be called on the loop.
   */
  public void bind(Endpoint address, Endpoint advertised) throws IOException {
    bind(address, advertised, ClientAdmission.OPEN);
  }

  /**
   * Like {@link #bind(Endpoint, Endpoint)}, for the clients that {@code clientAdmission} accepts.
   */
  public void bind(Endpoint address, Endpoint advertised, ClientAdmission clientAdmission)
      throws IOException {
    clientConnections.setAdmission(clientAdmission);
    ownEndpoint = advertised;
    socketFactory.bindAddress(address);
  }

  @Override
  public void setEpochCheck(EpochCheck check) {
    handshakePolicy.setEpochCheck(check);
  }

  /**
   * Closes the connections with other clusters, which calls their listeners, and refuses new ones.
   */
  public void setClusterId(long clusterId) {
    if (handshakePolicy.getClusterId() != clusterId) {
      handshakePolicy.setClusterId(clusterId);
      List.copyOf(openConnections).forEach(connection -> connection.checkCluster(clusterId));
    }
  }

  /**
   * A dial fails if {@code resolver} gives another address for the node that answers; null means
   * unknown.
   */
  public void setAddressResolver(Function<String, @Nullable Endpoint> resolver) {
    handshakePolicy.setAddressResolver(resolver);
  }

  /**
   * {@code listener} gets the node's name and the cause whenever a node refuses this loop's token.
   */
  public void setTokenRefusalListener(BiConsumer<String, String> listener) {
    handshakePolicy.setTokenRefusalListener(listener);
  }

  /** From the next task on, {@code listener} gets the results of a {@link TaskTimer}. */
  public void setTaskListener(LongConsumer listener) {
    taskTimer = new TaskTimer(listener);
  }

  /** Runs {@code task} on the loop, later. After a close or failure the task is dropped. */
  @Override
  public void execute(Runnable task) {
    try {
      thread.execute(() -> runCallback(task));
    } catch (RejectedExecutionException exception) {
      LOGGER.debug("dropped a task of a closed loop", exception);
    }
  }

  /** Runs {@code task} on the loop. Its exception fails the future and not the loop. */
  public <T> CompletableFuture<T> submit(Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    try {
      thread.execute(() -> {
        runCallback(() -> {
          try {
            result.complete(task.call());
          } catch (Throwable failure) {
            result.completeExceptionally(failure);
          }
        });
        if (!result.isDone()) {
          result.completeExceptionally(new IllegalStateException("the event loop has stopped"));
        }
      });
    } catch (RejectedExecutionException exception) {
      result.completeExceptionally(
          new IllegalStateException("the event loop has stopped", exception));
    }
    return result;
  }

  public boolean isLoopThread() {
    return thread.inEventLoop();
  }

  @Override
  public void close() {
    stopped = true;
    socketFactory.close();
    io.netty.util.concurrent.Future<?> termination =
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    if (!thread.inEventLoop()) {
      termination.awaitUninterruptibly(2, TimeUnit.SECONDS);
    }
  }

  @Override
  public long getNowNs() {
    return nowNs;
  }

  @Override
  public long getWallClockMs() {
    return System.currentTimeMillis();
  }

  @Override
  public SleepDetector getSleepDetector() {
    return SystemClocks.SLEEP_DETECTOR;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public long getCpuNs() {
    return Math.max(0, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
  }

  @Override
  public long getBusyNs() {
    return ioHandler.getBusyNs();
  }

  @Override
  public int getParallelism() {
    return WorkerPool.PARALLELISM;
  }

  @Override
  public void runInParallel(List<Runnable> tasks) {
    WorkerPool.runTasks(tasks);
  }

  @Override
  public void runInBackground(Runnable task, Runnable callback) {
    WorkerPool.runInBackground(task, callback, this);
  }

  @Override
  public HeapBudget getHeapBudget() {
    return heapBudget;
  }

  @Override
  public long getMaxHeapBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  @Override
  public EventLog getLog() {
    return this;
  }

  @Override
  public void logInfo(String message) {
    LOGGER.info("{}", ControlCharacters.replaceAll(message));
  }

  @Override
  public void logWarning(String message) {
    LOGGER.warn("{}", ControlCharacters.replaceAll(message));
  }

  @Override
  public Timer createTimer(Runnable task) {
    return timers.createTimer(task);
  }

  @Override
  public Connection connect(Endpoint target, Service service, ConnectionListener listener) {
    if (target.equals(ownEndpoint)) {
      return MemoryConnection.dial(this, service, listener);
    }
    SocketConnection connection = SocketConnection.createOutbound(this, target, service, listener);
    socketFactory.dialTarget(target, service, connection);
    return connection;
  }

  @Override
  public void listen(Service service, ConnectionAcceptor acceptor) {
    acceptors.put(service, acceptor);
  }

  Set<SocketConnection> getOpenConnections() {
    return openConnections;
  }

  SocketFactory getSocketFactory() {
    return socketFactory;
  }

  @Nullable ConnectionAcceptor findAcceptor(Service service) {
    return acceptors.get(service);
  }

  HandshakePolicy getHandshakePolicy() {
    return handshakePolicy;
  }

  /** Returns the number of open connections from clients. */
  public int getClientConnectionCount() {
    return clientConnections.getCount();
  }

  /** Returns the number of frames of {@code service} that were sent on sockets. */
  public long getSentFrameCount(Service service) {
    return sentFrameCounts[service.ordinal()];
  }

  void countSentFrame(Service service) {
    sentFrameCounts[service.ordinal()]++;
  }

  ClientConnections getClientConnections() {
    return clientConnections;
  }

  TransportOptions getOptions() {
    return options;
  }

  DeferredSockets getDeferredSockets() {
    return deferredSockets;
  }

  FrameBufferPool getFrameBuffers() {
    return frameBuffers;
  }

  void requestFlush(SocketConnection connection) {
    unflushedConnections.add(connection);
  }

  /**
   * Runs a callback with a new clock reading. State may be inconsistent after an exception, so none
   * runs after one.
   */
  void runCallback(Runnable callback) {
    if (stopped) {
      return;
    }
    nowNs = readClockNs();
    TaskTimer timer = taskTimer;
    try {
      if (timer == null) {
        callback.run();
      } else {
        timer.startTask(nowNs);
        callback.run();
        timer.finishTask(readClockNs());
      }
    } catch (Throwable failure) {
      stopped = true;
      options.failureHandler().accept(failure);
    }
  }

  private IoHandler createIoHandler(ThreadAwareExecutor executor) {
    IoHandlerFactory factory = NettyTransport.createHandlerFactory();
    IoHandler sockets = factory.newHandler(executor);
    deferredSockets =
        new DeferredSockets(sockets, Epoll.isAvailable() ? factory.newHandler(executor) : null);
    ioHandler = new LoopIoHandler(sockets, deferredSockets, this::runCycle);
    return ioHandler;
  }

  /** Returns when the next cycle is due. */
  private long runCycle() {
    deferredSockets.pollSockets(readClockNs());
    long startNs = readClockNs();
    nowNs = startNs;
    long endNs = timerSlice.computeEndNs(startNs);
    Runnable task;
    while (!stopped && nowNs < endNs && (task = timers.pollDueTask(nowNs)) != null) {
      runCallback(task);
    }
    timerSlice.recordEnd(readClockNs(), timers.getFirstDeadlineNs() <= startNs);
    while (!stopped && !unflushedConnections.isEmpty()) {
      unflushedConnections.remove().flush();
    }
    long deadlineNs = Math.min(timers.getFirstDeadlineNs(), deferredSockets.getNextPollNs());
    if (stopped || deadlineNs > Long.MAX_VALUE / 2) {
      return Long.MAX_VALUE;
    }
    return deadlineNs <= nowNs
        ? nowNs
        : deadlineNs + Math.floorMod(-deadlineNs, TIMER_RESOLUTION_NS);
  }
}
