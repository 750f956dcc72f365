package io.tieline.protocol.link;

/** What fills a {@link CopyTable}: the local owner, or a channel to another node. */
interface Upstream {
  /** Opens the link of a new copy. Must not change the table before it returns. */
  void addCopy(Copy copy);

  /** Adopts a change of {@link Copy#background}. Must not change the table before it returns. */
  void resubscribeCopy(Copy copy);

  void removeCopy(Copy copy);

  void close();
}
