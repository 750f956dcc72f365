package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;

/** Follows the changes of an {@link ActorGraph} at its owner. It must not change the graph. */
public interface GraphObserver {
  /** The observer of a follower. */
  GraphObserver NONE = new GraphObserver() {};

  /** Returns whether {@link #onSourceChanged} has any effect at present. */
  default boolean observesSources() {
    return false;
  }

  /** The source has a new version. */
  default void onSourceChanged(int handle) {}

  /**
   * The published row of the view or remote input has a new version. {@code changedMask} has a bit
   * for each index in {@code RowLayout} whose value changed.
   */
  default void onViewPublished(int view, long changedMask) {}

  /** Loads what {@link #onViewPublished} reads, and returns any value that depends on it. */
  default int loadView(int view) {
    return 0;
  }

  /** Every published row is up to date. */
  default void onViewsPublished() {}

  /** {@link SourceTable#getFeedId} changed for one of the view's sources. */
  default void onFeedChanged(int view, int oldFeedId, int feedId) {}

  /** An edit in place has given the source a handle, or taken it away. */
  default void onSourceAddedOrRemoved(ActorAddress address) {}

  /** An edit in place has added a view or remote input, or made a remote input local. */
  default void onViewAdded(int view) {}

  /**
   * An edit in place has changed all of {@link ViewTable#streamRelinkedViews}, and is about to
   * recompute and publish their rows.
   */
  default void onViewsRelinked() {}

  /** An edit in place has changed the view's sources, inputs or parameters. */
  default void onViewEdited(int view) {}
}
