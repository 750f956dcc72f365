package io.tieline.server;

import com.sun.management.GarbageCollectionNotificationInfo;
import io.tieline.runtime.HeapBudget;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import javax.management.ListenerNotFoundException;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.NotificationListener;
import javax.management.openmbean.CompositeData;

/** Reports the heap's occupancy after each garbage collection to a {@link HeapBudget}. */
final class HeapMonitor implements AutoCloseable {
  private final HeapBudget budget;
  private final NotificationListener listener =
      (notification, ignored) -> recordCollection(notification);
  private final List<String> heapPoolNames =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP)
          .map(MemoryPoolMXBean::getName)
          .toList();
  private final List<NotificationEmitter> collectors =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(NotificationEmitter.class::isInstance)
          .map(NotificationEmitter.class::cast)
          .toList();

  HeapMonitor(HeapBudget budget) {
    this.budget = budget;
    collectors.forEach(collector -> collector.addNotificationListener(listener, null, null));
  }

  private void recordCollection(Notification notification) {
    if (notification
        .getType()
        .equals(GarbageCollectionNotificationInfo.GARBAGE_COLLECTION_NOTIFICATION)) {
      GarbageCollectionNotificationInfo collection =
          GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData());
      budget.recordOccupancy(
          collection.getGcInfo().getMemoryUsageAfterGc().entrySet().stream()
              .filter(pool -> heapPoolNames.contains(pool.getKey()))
              .mapToLong(pool -> pool.getValue().getUsed())
              .sum());
    }
  }

  @Override
  public void close() {
    for (NotificationEmitter collector : collectors) {
      try {
        collector.removeNotificationListener(listener);
      } catch (ListenerNotFoundException ignored) {
        // The monitor is already closed.
      }
    }
  }
}
