package io.tieline.protocol.link;

import java.util.Arrays;

/** The listeners of a {@link RowTable}. A listener may add or remove listeners during a call. */
public abstract class ObservableRowTable implements RowTable {
  /** Copied on write. */
  private Listener[] listeners = {};

  @Override
  public final void addListener(Listener listener) {
    listeners = Arrays.copyOf(listeners, listeners.length + 1);
    listeners[listeners.length - 1] = listener;
  }

  @Override
  public final void removeListener(Listener listener) {
    listeners =
        Arrays.stream(listeners).filter(other -> other != listener).toArray(Listener[]::new);
  }

  /** Calls {@link Listener#onSlotChanged} of every listener. */
  protected final void notifySlotChanged(int slot) {
    for (Listener listener : listeners) {
      listener.onSlotChanged(slot);
    }
  }

  /** Calls {@link Listener#onValuesChanged} of every listener. */
  protected final void notifyValuesChanged(int slot, long changedMask) {
    for (Listener listener : listeners) {
      listener.onValuesChanged(slot, changedMask);
    }
  }

  /** Calls {@link Listener#onUpdate} of every listener. */
  public final void notifyUpdate() {
    for (Listener listener : listeners) {
      listener.onUpdate();
    }
  }
}
